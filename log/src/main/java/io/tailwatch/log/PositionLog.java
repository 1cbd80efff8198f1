package io.tailwatch.log;

import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.runtime.Priority;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The whole cluster's log, from any server. Futures may complete on a network thread.
 *
 * <p>A {@code shard} is one of the tick's {@link Layout}. A {@code slice} is the vehicles that one of the founding shards had,
 * wherever they are now.
 */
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

    /**
     * The code of a position whose number is held by another name. It is a kind of {@code Outcome.INVALID}, whose detail is
     * {@link #NAME_TAKEN_CAUSE}.
     */
    byte NAME_TAKEN = PositionTable.NAME_TAKEN;

    String NAME_TAKEN_CAUSE = "another vehicle's name has the same number as this one; give this vehicle another name";

    /** The codes of a fix that would move its vehicle back. Each is a kind of {@code Outcome.LATE}. */
    byte OLDER_THAN_EARLIER = PositionTable.OLDER_THAN_EARLIER;

    byte NEWER_THAN_LATER = PositionTable.NEWER_THAN_LATER;

    /** In place of the tick since which a reader has been given names: it wants none. */
    long WITHOUT_NAMES = Long.MAX_VALUE;

    /** A saved position. */
    record Saved(long tick, long point) {}

    /**
     * Positions of one tick, in no particular order.
     *
     * @param leapt whether the shard was not running at the tick's close, and sealed it later along with others
     * @param names by position, those that the reader lacks
     * @param stamps those that copy the fixes' times, or none at all
     */
    record TickPositions(long[] vehicles, long[] points, boolean leapt, VehicleNames names, long[] stamps) {
        public TickPositions(long[] vehicles, long[] points) {
            this(vehicles, points, false, VehicleNames.NONE);
        }

        public TickPositions(long[] vehicles, long[] points, boolean leapt, VehicleNames names) {
            this(vehicles, points, leapt, names, Stamp.NO_STAMPS);
        }

        /** Of several shards. It is leapt only if none was running. */
        public static TickPositions joined(List<TickPositions> pieces) {
            int count = pieces.stream().mapToInt(piece -> piece.points.length).sum();
            long[] vehicles = new long[count];
            long[] points = new long[count];
            long[] stamps = new long[pieces.stream().anyMatch(piece -> piece.stamps.length > 0) ? count : 0];
            var names = new VehicleNames.Builder();
            int at = 0;
            for (TickPositions piece : pieces) {
                System.arraycopy(piece.vehicles, 0, vehicles, at, piece.points.length);
                System.arraycopy(piece.points, 0, points, at, piece.points.length);
                if (piece.stamps.length > 0) {
                    System.arraycopy(piece.stamps, 0, stamps, at, piece.points.length);
                }
                for (int i = 0; i < piece.names.size(); i++) {
                    names.set(at + i, piece.names, i);
                }
                at += piece.points.length;
            }
            return new TickPositions(
                    vehicles, points, pieces.stream().allMatch(TickPositions::leapt), names.build(), stamps);
        }

        public TickPositions within(Slice slice) {
            if (slice.equals(Slice.ALL)) {
                return this;
            }
            int[] kept = IntStream.range(0, vehicles.length)
                    .filter(i -> slice.holds(vehicles[i]))
                    .toArray();
            return new TickPositions(
                    Arrays.stream(kept).mapToLong(i -> vehicles[i]).toArray(),
                    Arrays.stream(kept).mapToLong(i -> points[i]).toArray(),
                    leapt,
                    names.select(kept),
                    Stamp.select(stamps, kept));
        }
    }

    /**
     * The names that hold some numbers. Each is right for any result from {@code fromTick} through its own {@code
     * throughTicks}, within the {@link #generationStart generation} that gave it. Those ticks include the one that was
     * asked about. That a number has no name is known only through that tick.
     */
    record HeldNames(VehicleNames names, long fromTick, long[] throughTicks) {}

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

    /** The tick has turned out to be another layout's. */
    final class MovedException extends RuntimeException {
        public MovedException(String message) {
            super(message);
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
     * Saves up to 65,536 positions, in order, and gives each one's {@code Outcome} or {@link Overload} code, or one of those above. Entries whose
     * point is {@code Point.NONE} are skipped and come back as invalid. Fails only with {@link OverloadedException} or
     * {@link TimeInDoubtException}.
     *
     * @param sender whose ration its conflicts come out of; the same on every server
     * @param names by position. The caller has checked that each vehicle is its name's number.
     * @param stamps a {@link Stamp} for each position, or none at all
     */
    CompletableFuture<byte[]> save(
            long sender, long tick, long[] vehicles, long[] points, VehicleNames names, long[] stamps);

    /** The same without stamps. */
    default CompletableFuture<byte[]> save(long sender, long tick, long[] vehicles, long[] points, VehicleNames names) {
        return save(sender, tick, vehicles, points, names, Stamp.NO_STAMPS);
    }

    /** The same without names. */
    default CompletableFuture<byte[]> save(long sender, long tick, long[] vehicles, long[] points) {
        return save(sender, tick, vehicles, points, VehicleNames.NONE);
    }

    /** The same for a {@link #TRUSTED} sender. */
    default CompletableFuture<byte[]> save(long tick, long[] vehicles, long[] points) {
        return save(TRUSTED, tick, vehicles, points);
    }

    /** By this server's view. Cheap. */
    default Layout layoutAt(long tick, int foundingShards) {
        return Layout.founding(foundingShards);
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

    /** A server that is up, and is known to lead the newest generation of a shard that now has some of the slice. */
    default OptionalInt leaderOf(int slice) {
        return OptionalInt.empty();
    }

    /**
     * A vehicle's saved positions in the window, oldest first, with every one acknowledged before the call.
     *
     * @param name that it was asked for by. It has no positions while another name holds its number.
     */
    CompletableFuture<List<Saved>> recent(long vehicle, @Nullable String name);

    default CompletableFuture<List<Saved>> recent(long vehicle) {
        return recent(vehicle, null);
    }

    /**
     * The names of some of a shard's vehicles, for a tick's results. It is live work, waits like {@link #readPaths}, and
     * fails with {@link ExpiredException} unless the tick's whole window is in the log.
     */
    CompletableFuture<HeldNames> names(int shard, long tick, long[] vehicles);

    /** The first tick of the shard's generation that has this tick, or -1 if that has been forgotten. A whole copy is no new start. Cheap. */
    default long generationStart(int shard, long tick) {
        return 0;
    }

    /**
     * Answers a region's request for paths from any replica that has sealed the tick, waiting for the seal and moving
     * between replicas and generations until the future is cancelled. Fails only with {@link ExpiredException} or
     * {@link MovedException}.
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
     * Exactly a slice's saved positions of a tick. It waits and expires like {@link #readPaths}, but needs only
     * that tick to be in the log, and yields to live work. It fails with {@link AwayException} rather than wait for a
     * generation that has been succeeded, unless a survivor's files prove the tick whole.
     *
     * @param namedSince the reader has read every tick from this one on with names, and still knows them. The tick itself
     *     gets every name, and {@link #WITHOUT_NAMES} none.
     */
    CompletableFuture<TickPositions> readTick(int slice, long tick, long namedSince);

    default CompletableFuture<TickPositions> readTick(int slice, long tick) {
        return readTick(slice, tick, WITHOUT_NAMES);
    }

    /** Like {@link #readTick}, but fails with {@link AwayException} rather than wait for a closed tick of an absent shard. */
    default CompletableFuture<TickPositions> readTickUnlessAway(int slice, long tick, long namedSince) {
        return readTick(slice, tick, namedSince);
    }

    default CompletableFuture<TickPositions> readTickUnlessAway(int slice, long tick) {
        return readTickUnlessAway(slice, tick, WITHOUT_NAMES);
    }

    /**
     * What the servers that are up hold of a tick whose generation has been succeeded, with every name. It may lack acknowledged positions, and
     * have some that were never acknowledged. It fails with {@link AwayException}, through the last tick of which they hold none.
     */
    default CompletableFuture<TickPositions> readPart(int slice, long tick) {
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
