package io.tailwatch.region.tick;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.region.ProbeBatch;
import io.tailwatch.region.TickSearch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The search for a region's own queries in one stage: its slices, and its probes there and back, one job at a time. */
final class SlicedSearch {
    static final int NO_WORK = Integer.MAX_VALUE;

    /** Merging replies finishes queries that are paid for already, so it ranks before any slice or probe. */
    private static final int MERGING = -1;

    /** What all of a run's searches use. {@code onNews} is run when a reply has come. */
    record Means(long run, Peers peers, Loop loop, Jobs jobs, Duration slice, Runnable onNews) {}

    private record Reply(ProbeBatch batch, byte[] matches) {}

    private final Means means;
    private final RegionVersion stage;
    private final Supplier<TickSearch> begin;
    private final List<ProbeBatch> awaited = new ArrayList<>();
    private final List<Reply> replies = new ArrayList<>();
    private volatile @Nullable TickSearch search;
    private Loop.@Nullable Timer overdue;
    private boolean busy;
    private boolean finishing;
    private boolean closed;

    /** The first job calls {@code begin}. */
    SlicedSearch(Means means, RegionVersion stage, Supplier<TickSearch> begin) {
        this.means = means;
        this.stage = stage;
        this.begin = begin;
    }

    /** Null before the first job. */
    @Nullable
    TickSearch begun() {
        return search;
    }

    /** For a job, while no other of this search's is running. */
    private TickSearch get() {
        TickSearch begun = search;
        if (begun == null) {
            begun = begin.get();
            search = begun;
        }
        return begun;
    }

    /** For any thread. */
    List<Result> results() {
        TickSearch begun = search;
        return begun == null ? List.of() : begun.results();
    }

    boolean busy() {
        return busy;
    }

    /** Whether there is nothing left to do or to wait for. Probes that came too late leave results missing even so. */
    boolean ended() {
        return !busy && nextCost() == NO_WORK && awaited.isEmpty();
    }

    /** Whether it has queries that it has not begun. Not while it is busy. */
    boolean hasUnsearched() {
        TickSearch begun = search;
        return begun == null || begun.hasUnsearched();
    }

    void beginNoMore() {
        finishing = true;
    }

    int nextCost() {
        return busy || closed ? NO_WORK : replies.isEmpty() ? sliceCost() : MERGING;
    }

    private int sliceCost() {
        TickSearch begun = search;
        if (finishing || !hasUnsearched()) {
            return NO_WORK;
        }
        return begun == null ? 0 : begun.nextCost();
    }

    /** Merges the replies that have come, and in the same job searches the next slice if it costs less than this. */
    void work(int rivalCost) {
        List<Reply> merged = List.copyOf(replies);
        replies.clear();
        boolean slices = sliceCost() < rivalCost;
        busy = true;
        Jobs jobs = means.jobs;
        jobs.start(
                stop -> {
                    List<ProbeBatch> batches = new ArrayList<>();
                    merged.forEach(reply -> batches.addAll(get().accept(reply.batch, reply.matches, jobs.workers())));
                    if (slices) {
                        batches.addAll(get().advance(jobs.workers(), jobs.orAfter(stop, means.slice)));
                    }
                    return batches;
                },
                batches -> {
                    busy = false;
                    awaited.addAll(batches);
                    batches.forEach(this::send);
                    watch();
                });
    }

    void close() {
        closed = true;
        watch();
    }

    private void send(ProbeBatch batch) {
        if (closed) {
            return;
        }
        byte[] probes = batch.request();
        byte[] request = stage.write(new ByteWriter(probes.length + 40).unsigned(means.run))
                .block(probes)
                .toArray();
        var asked = means.peers
                .callRepeatable(batch.server(), Topic.PROBE, request, Timing.CALL)
                .exceptionally(_ -> ProbeQueue.verdict(ProbeQueue.ASK_AGAIN));
        means.loop.then(asked, reply -> hear(batch, new ByteReader(reply)));
    }

    private void hear(ProbeBatch batch, ByteReader reply) {
        int verdict = reply.unsignedInt();
        if (verdict == ProbeQueue.ASK_AGAIN) {
            means.loop.after(Timing.RECHECK, () -> send(batch));
            return;
        }
        awaited.remove(batch);
        if (verdict == ProbeQueue.ANSWERED) {
            replies.add(new Reply(batch, reply.block()));
        }
        watch();
        means.onNews.run();
    }

    /** Has the ways to the awaited regions checked when nothing has happened for a while. */
    private void watch() {
        if (overdue != null) {
            overdue.cancel();
        }
        overdue = closed || awaited.isEmpty()
                ? null
                : means.loop.every(Timing.OVERDUE, () -> {
                    if (means.jobs.idle()) {
                        awaited.forEach(batch -> means.peers.suspect(batch.server()));
                    }
                });
    }
}
