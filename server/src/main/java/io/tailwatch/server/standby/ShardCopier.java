package io.tailwatch.server.standby;

import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Priority;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Saves one shard of the other cluster in this one's log, tick by tick. Any number may do the same work. On its loop. */
final class ShardCopier {
    /** Each tick in the range is saved here, but for some up to {@code lostThrough}. Of those, {@code offMapTick} is the newest to have a road that this graph lacks. */
    record Progress(String source, int shard, long from, long through, long lostThrough, long offMapTick) {}

    private record Batch(long[] vehicles, long[] points, VehicleNames names, long[] stamps, boolean leavesTheMap) {}

    /** Outlasts an election or a restart. A tick that is given up costs two windows of results. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final Duration RETRY = Duration.ofMillis(100);

    /** Open ticks take heap, and must lie within the lease. */
    private static final int MOST_TICKS_AHEAD = 8;

    private final Follower.Parts parts;
    private final Loop loop;
    private final Supplier<SourceCluster> source;
    private final Runnable onProgress;
    private final Consumer<long[]> onPlaced;
    private Progress progress;
    private OtherCluster.@Nullable Feed feed;
    private @Nullable Long failingSinceNanos;
    private long offMapTick = -1;
    private boolean closed;

    ShardCopier(
            Follower.Parts parts,
            Loop loop,
            Supplier<SourceCluster> source,
            int shard,
            long from,
            Runnable onProgress,
            Consumer<long[]> onPlaced) {
        this.parts = parts;
        this.loop = loop;
        this.source = source;
        this.onProgress = onProgress;
        this.onPlaced = onPlaced;
        progress = new Progress(source.get().id(), shard, from, from - 1, -1, -1);
        later(Duration.ZERO, this::read);
    }

    Progress progress() {
        return progress;
    }

    void close() {
        closed = true;
        closeFeed();
    }

    private void read() {
        long tick = progress.through() + 1;
        if (tick > parts.tenure().lastToClose() + MOST_TICKS_AHEAD
                || tick >= parts.tenure().firstTick()) {
            later(Follower.PERIOD, this::read);
            return;
        }
        if (feed == null) {
            feed = source.get().calls().read(source.get().description(), progress.shard(), tick);
        }
        when(feed.next(), this::take, this::readAgain);
    }

    private void readAgain() {
        closeFeed();
        later(RETRY, this::read);
    }

    private void take(ShardTick read) {
        if (read.mark().isWhole()) {
            List<CompletableFuture<Batch>> placed = IntStream.range(
                            0, read.batches().size())
                    .mapToObj(index -> CompletableFuture.supplyAsync(
                            () -> place(read, index), parts.platform().workers(Priority.SAVING)))
                    .toList();
            loop.then(Futures.all(placed), batches -> {
                Tenure.Copy copy = parts.tenure().copy();
                if (batches.stream().anyMatch(Batch::leavesTheMap) && (copy == null || !copy.dropsOffMap())) {
                    offMapTick = read.tick();
                }
                save(read.tick(), batches);
            });
        } else if (read.mark() == ShardTick.Mark.GONE || mayGiveUp(read.tick())) {
            advance(read.tick(), read.tick());
        } else {
            readAgain();
        }
    }

    /** On a worker. A position past the end of an edge that has got shorter is put at that end. */
    private Batch place(ShardTick read, int index) {
        PositionBatch batch = read.batches().get(index);
        RoadGraph graph = parts.graph();
        long[] points = graph.points(batch.edgeIds(), batch.offsetsDm());
        boolean leavesTheMap = false;
        for (int i = 0; i < points.length; i++) {
            if (points[i] == Point.NONE) {
                int edge = graph.edgeIndex(batch.edgeIds()[i]);
                points[i] = edge < 0 ? Point.NONE : Point.of(edge, graph.lengthDm(edge));
                leavesTheMap |= edge < 0;
            }
        }
        onPlaced.accept(points);
        long[] stamps = read.times().isEmpty()
                ? Stamp.NO_STAMPS
                : Stamp.ofCopies(read.times().get(index));
        return new Batch(batch.vehicles(), points, VehicleNames.of(batch.names()), stamps, leavesTheMap);
    }

    private void save(long tick, List<Batch> batches) {
        if (batches.isEmpty()) {
            failingSinceNanos = null;
            advance(tick, progress.lostThrough());
            return;
        }
        Consumer<List<List<Batch>>> settle = unsaved -> {
            List<Batch> left = unsaved.stream().flatMap(List::stream).toList();
            if (left.isEmpty()) {
                save(tick, left);
            } else if (mayGiveUp(tick)) {
                advance(tick, tick);
            } else {
                later(RETRY, () -> save(tick, left));
            }
        };
        when(Futures.all(batches.stream().map(batch -> save(tick, batch)).toList()), settle, () -> {});
    }

    /** Gives what is left to save, if anything is. It never fails. */
    private CompletableFuture<List<Batch>> save(long tick, Batch batch) {
        return parts.log()
                .save(PositionLog.COPIER, tick, batch.vehicles(), batch.points(), batch.names(), batch.stamps())
                .thenApplyAsync(
                        outcomes -> unsaved(batch, outcomes), parts.platform().workers(Priority.SAVING))
                .exceptionally(_ -> List.of(batch));
    }

    private static List<Batch> unsaved(Batch batch, byte[] outcomes) {
        long[] left = null;
        for (int i = 0; i < outcomes.length; i++) {
            if (outcomes[i] != Outcome.ACCEPTED.code() && batch.points()[i] != Point.NONE) {
                if (left == null) {
                    left = new long[outcomes.length];
                    Arrays.fill(left, Point.NONE);
                }
                left[i] = batch.points()[i];
            }
        }
        return left == null
                ? List.of()
                : List.of(new Batch(batch.vehicles(), left, batch.names(), batch.stamps(), batch.leavesTheMap()));
    }

    /** A standby that gives a tick up only puts the switch off. A successor would lose it, so it waits while it has a place for it. */
    private boolean mayGiveUp(long tick) {
        Lease lease = parts.control().view().clusterState().lease();
        boolean succeeds = lease.tenure().role() != Tenure.Role.FOLLOWING
                || source.get().hasLimitFor(parts.config().clusterId());
        return isOutOfPatience() && (!succeeds || tick < Follower.wholeFrom(lease));
    }

    /** Once it is, every tick that fails is given up at once, until one succeeds. */
    private boolean isOutOfPatience() {
        long now = parts.platform().nanos();
        if (failingSinceNanos == null) {
            failingSinceNanos = now;
        }
        return now - failingSinceNanos > PATIENCE.toNanos();
    }

    private void advance(long through, long lostThrough) {
        progress = new Progress(
                progress.source(),
                progress.shard(),
                progress.from(),
                through,
                Math.max(lostThrough, offMapTick),
                offMapTick);
        onProgress.run();
        later(Duration.ZERO, this::read);
    }

    private void closeFeed() {
        if (feed != null) {
            feed.close();
            feed = null;
        }
    }

    private <T> void when(CompletableFuture<T> step, Consumer<T> next, Runnable otherwise) {
        loop.when(step, (result, failure) -> {
            if (closed) {
                return;
            }
            if (failure == null) {
                next.accept(result);
            } else {
                otherwise.run();
            }
        });
    }

    private void later(Duration pause, Runnable step) {
        loop.after(pause, () -> {
            if (!closed) {
                step.run();
            }
        });
    }
}
