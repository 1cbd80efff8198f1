package io.tailwatch.log;

import io.tailwatch.runtime.Priority;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The whole cluster's log, from any server. Futures may complete on a network thread. */
public interface PositionLog {
    /** Stands for every sender that may read vehicles' places anyway, as all may in a cluster without tokens. */
    long TRUSTED = 0;

    /** A standby's own servers. They alone save in the ticks that are not their cluster's. Tokens get odd numbers. */
    long COPIER = 2;

    /**
     * Added to a sender that floods, or is too new to tell. Its positions share no batch with others', and its new vehicles
     * get in gradually and leave others' room.
     */
    long APART = 4;

    /** A saved position. */
    record Saved(long tick, long point) {}

    /**
     * Positions of one tick, in no particular order.
     *
     * @param leapt whether the shard was not running at the tick's close, and sealed it later along with others
     */
    record TickPositions(long[] vehicles, long[] points, boolean leapt) {
        public TickPositions(long[] vehicles, long[] points) {
            this(vehicles, points, false);
        }
    }

    /** Too much is waiting to be saved, or the disk is full. Nothing of the request was saved. */
    final class OverloadedException extends RuntimeException {
        private final @Nullable Overload limit;

        public OverloadedException(String message) {
            super(message);
            limit = null;
        }

        public OverloadedException(Overload limit) {
            super(limit.cause());
            this.limit = limit;
        }

        /** The one at which the leaders refused it, if they did. */
        public @Nullable Overload limit() {
            return limit;
        }
    }

    /** Nothing was saved, since the server lost its majority before it could tell whether the tick is early. */
    final class TimeInDoubtException extends RuntimeException {
        public TimeInDoubtException() {
            super("this server cannot reach a majority to learn the time");
        }
    }

    /** The positions that a tick's paths are made from have left the log. */
    final class ExpiredException extends RuntimeException {
        private final long keptFrom;

        public ExpiredException(String message, long keptFrom) {
            super(message);
            this.keptFrom = keptFrom;
        }

        /** The shard has no tick from the one that was asked for until before this one. */
        public long keptFrom() {
            return keptFrom;
        }
    }

    /** The generation that has the tick cannot be read now. It may come back. */
    final class AwayException extends RuntimeException {
        private final long throughTick;

        public AwayException(String message, long throughTick) {
            super(message);
            this.throughTick = throughTick;
        }

        /** That generation's last tick that has closed. */
        public long throughTick() {
            return throughTick;
        }
    }

    /**
     * Saves up to 65,536 positions, in order, and gives each one's {@code Outcome} or {@link Overload} code. Entries whose
     * point is {@code Point.NONE} are skipped and come back as invalid. Fails only with {@link OverloadedException} or
     * {@link TimeInDoubtException}.
     *
     * @param sender whose ration its conflicts come out of; the same on every server
     */
    CompletableFuture<byte[]> save(long sender, long tick, long[] vehicles, long[] points);

    /** The same for a {@link #TRUSTED} sender. */
    default CompletableFuture<byte[]> save(long tick, long[] vehicles, long[] points) {
        return save(TRUSTED, tick, vehicles, points);
    }

    /** Whether no shard has had a leader since this server started, as while all replay their logs. Nothing can be saved yet. */
    default boolean isStarting() {
        return false;
    }

    /**
     * Whether the generation that has the shard's tick has been without a leader for longer than an election takes, or is
     * forgotten. Never on the manual clock. Cheap.
     */
    default boolean isAbsent(int shard, long tick) {
        return false;
    }

    /** The server that leads the shard's newest generation, if one that is up is known to. */
    default OptionalInt leaderOf(int shard) {
        return OptionalInt.empty();
    }

    /** A vehicle's saved positions in the window, oldest first, with every one acknowledged before the call. */
    CompletableFuture<List<Saved>> recent(long vehicle);

    /**
     * Answers a region's request for paths from any replica that has sealed the tick, waiting for the seal and moving
     * between replicas and generations until the future is cancelled. Fails only with {@link ExpiredException}.
     */
    CompletableFuture<byte[]> readPaths(int shard, long tick, byte[] request);

    /** Answers a region's request for some of a shard's riders' trails. It waits and fails like {@link #readPaths}. */
    CompletableFuture<byte[]> readTrails(int shard, long tick, byte[] request);

    /**
     * The first tick, from the given one on, for which a shard has or may have a position. Like {@link #readPaths}, it
     * waits for a replica that has sealed the closed tick.
     */
    CompletableFuture<Long> firstNotSilent(int shard, long from, long closed);

    /**
     * Exactly the saved positions that a shard has for a tick. It waits and fails like {@link #readPaths}, but needs only
     * that tick to be in the log, and yields to live work. It fails with {@link AwayException} rather than wait for a
     * generation that has been succeeded.
     */
    CompletableFuture<TickPositions> readTick(int shard, long tick);

    /** Like {@link #readTick}, but fails with {@link AwayException} rather than wait for a closed tick of an absent shard. */
    default CompletableFuture<TickPositions> readTickUnlessAway(int shard, long tick) {
        return readTick(shard, tick);
    }

    /**
     * What the servers that are up hold of a tick whose generation has been succeeded. It may lack acknowledged positions, and
     * have some that were never acknowledged. It fails with {@link AwayException}, through the last tick of which they hold none.
     */
    default CompletableFuture<TickPositions> readPart(int shard, long tick) {
        return CompletableFuture.failedFuture(new AwayException("nothing is left of tick " + tick, Long.MAX_VALUE));
    }

    /** Of {@link #readTickUnlessAway}. A standby waits for the newest ticks, and there are few of those. Catching up yields. */
    default Priority priorityOfReading(long tick) {
        return Priority.BACKGROUND;
    }

    /** CPU nanoseconds that this server has spent answering {@link #readPaths}. */
    long readCpuNanos();

    /** This server's searches of the tick have ended, so that work for later ticks may have its cores. */
    default void searched(long tick) {}
}
