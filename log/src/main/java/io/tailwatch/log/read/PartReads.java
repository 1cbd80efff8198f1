package io.tailwatch.log.read;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.LogPlace;
import io.tailwatch.log.PositionLog.AwayException;
import io.tailwatch.log.PositionLog.TickPositions;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.replica.LostGenerationFiles;
import io.tailwatch.log.replica.LostGenerationFiles.Part;
import io.tailwatch.log.replica.LostGenerationFiles.Proof;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Topic;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Both sides of reading {@link LostGenerationFiles}. Every server is asked, since only a leader knows who has files. */
public final class PartReads {
    private static final Logger LOG = LoggerFactory.getLogger(PartReads.class);

    /** Under the time for which a stream's reader waits, so that one hung disk hides no other. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private static final int MOST_WAITING = 64;
    private static final Proof[] PROOFS = Proof.values();

    /** The earliest tick, from the replica that is furthest. */
    private static final Comparator<Part> BEST_FIRST =
            Comparator.comparingLong(Part::tick).thenComparing(Part::readThrough, Comparator.reverseOrder());

    private final LogParts parts;
    private final Semaphore places = new Semaphore(MOST_WAITING);

    /** Without a data folder, as in a simulation, no server has any. */
    private volatile boolean hasFiles;

    public PartReads(LogParts parts) {
        this.parts = parts;
    }

    public void serve(LostGenerationFiles lostFiles) {
        hasFiles = true;
        Executor disk = parts.platform().newDiskLoop("log-remains");
        parts.peers().serve(Topic.READ_REMAINS, (_, request) -> {
            var in = new ByteReader(request);
            int group = in.unsignedInt();
            long tick = in.signed();
            long deadline = parts.nanos() + TIMEOUT.toNanos();
            if (!places.tryAcquire()) {
                return CompletableFuture.completedFuture(write(Part.NONE));
            }
            return CompletableFuture.supplyAsync(
                    () -> {
                        places.release();
                        return write(parts.nanos() - deadline > 0 ? Part.NONE : readHere(lostFiles, group, tick));
                    },
                    disk);
        });
    }

    private Part readHere(LostGenerationFiles lostFiles, int group, long tick) {
        try {
            return lostFiles.read(group, tick, parts.shards().generations());
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot read tick {} in the files of {}: {}", tick, Groups.name(group), e.toString());
            return Part.NONE;
        }
    }

    /** What is left of the tick. */
    public CompletableFuture<TickPositions> read(int shard, long tick) {
        return ask(shard, tick, all -> positionsOf(all.stream().min(BEST_FIRST).orElse(Part.NONE), tick));
    }

    /** Exactly the tick's saved positions, if a server has seen its seal committed. Otherwise it is still away. */
    CompletableFuture<TickPositions> readWhole(int shard, long tick, AwayException away) {
        return ask(
                shard,
                tick,
                all -> all.stream()
                        .filter(part -> part.proof() != Proof.NONE)
                        .findFirst()
                        .map(part -> PathQuestion.joined(part.batches(), part.proof() == Proof.LEAPT))
                        .orElseThrow(() -> untilKept(all, tick, away)));
    }

    /** A server that has dropped the tick may prove later ones. */
    private static AwayException untilKept(List<Part> all, long tick, AwayException away) {
        long through = all.stream()
                .mapToLong(part -> part.keptFrom() - 1)
                .filter(last -> last >= tick)
                .reduce(away.throughTick(), Math::min);
        return through == away.throughTick()
                ? away
                : new AwayException("no server that answers has ticks %d to %d".formatted(tick, through), through);
    }

    private CompletableFuture<TickPositions> ask(int shard, long tick, Function<List<Part>, TickPositions> choose) {
        int group = parts.shards().groupAt(shard, tick);
        boolean isSucceeded =
                group != Shards.FORGOTTEN && parts.shards().generations().hasSuccessor(group);
        byte[] request =
                new ByteWriter(16).unsigned(Math.max(0, group)).signed(tick).toArray();
        List<CompletableFuture<Part>> answers = parts.liveness().members().stream()
                .filter(member -> hasFiles && isSucceeded && parts.liveness().isUp(member.id()))
                .map(member -> parts.peers()
                        .callRepeatable(member.id(), Topic.READ_REMAINS, request, TIMEOUT)
                        .handle((reply, failure) -> failure == null ? partIn(reply) : Part.NONE))
                .toList();
        return Futures.all(answers).thenApplyAsync(choose, parts.platform().workers(Priority.BACKGROUND));
    }

    private static TickPositions positionsOf(Part part, long tick) {
        if (part.tick() != tick) {
            throw new AwayException("no server that answers has positions of tick " + tick, part.tick() - 1);
        }
        return PathQuestion.joined(part.batches(), false);
    }

    @SuppressWarnings("EnumOrdinal")
    private static byte[] write(Part part) {
        ByteWriter out = part.readThrough().write(new ByteWriter(48).signed(part.tick()));
        out.unsigned(part.proof().ordinal()).signed(part.keptFrom());
        part.batches().forEach(batch -> batch.write(out));
        return out.toArray();
    }

    private static Part partIn(byte[] reply) {
        var in = new ByteReader(reply);
        return new Part(
                in.signed(), LogPlace.read(in), PROOFS[in.unsignedInt()], in.signed(), PackedPositions.readAll(in));
    }
}
