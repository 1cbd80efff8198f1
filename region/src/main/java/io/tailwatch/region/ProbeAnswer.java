package io.tailwatch.region;

import io.tailwatch.engine.Matches;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.CompletableFuture;

/** The answer to another region's {@link ProbeBatch}, as several threads put it together. */
public final class ProbeAnswer {
    /** Most costly probes are dismissed in microseconds, and a step of its own would cost each as much again. */
    private static final long STEP_NANOS = 500_000;

    /** Probes of one rank that are answered together, by their places in the batch. */
    private static final class Step {
        final IntArrayList places = new IntArrayList();
        long nanos;
    }

    /** Whether the region has every shard, and then for each probe that was answered: its place in the batch, what it took beyond an ordinary one, and its matches. */
    public final CompletableFuture<byte[]> reply = new CompletableFuture<>();

    private final Watches watches;
    private final long tick;
    private final byte[] request;

    /** By place, where its probe starts in the request. */
    private final IntArrayList starts = new IntArrayList();

    private final ByteWriter found = new ByteWriter(256);
    private int answered;

    ProbeAnswer(Watches watches, long tick, boolean hasEveryShard, byte[] request, WorkQueue workQueue) {
        found.unsigned(hasEveryShard ? 1 : 0);
        this.watches = watches;
        this.tick = tick;
        this.request = request;
        for (ByteReader in = new ByteReader(request); in.hasMore(); ) {
            starts.add(in.skip(in.unsignedInt()));
        }
        Int2ObjectMap<Step> openByRank = new Int2ObjectArrayMap<>();
        for (int place = 0; place < starts.size(); place++) {
            Probe.Head head = Probe.Head.read(new ByteReader(request, starts.getInt(place)));
            long nanos = head.extraNanos() == 0
                    ? Math.ceilDiv(STEP_NANOS, WorkQueue.runLength(0))
                    : watches.probeNanos(head.query());
            int rank = WorkQueue.inTier(
                    head.tier(), head.extraNanos() == 0 ? 0 : WorkQueue.costlyRank(head.extraNanos(), nanos));
            Step step = openByRank.computeIfAbsent(rank, _ -> new Step());
            step.places.add(place);
            step.nanos += nanos;
            if (step.nanos >= STEP_NANOS) {
                schedule(rank, openByRank.remove(rank), workQueue);
            }
        }
        openByRank.forEach((rank, step) -> schedule(rank, step, workQueue));
    }

    private void schedule(int rank, Step step, WorkQueue workQueue) {
        workQueue.addAnswer(rank, () -> {
            if (workQueue.sheds(rank)) {
                // A batch is all of one tier.
                cutShort();
            } else {
                search(step.places, workQueue);
            }
        });
    }

    /** Replies with what there is so far. */
    public synchronized void cutShort() {
        reply.complete(found.toArray());
    }

    private void search(IntArrayList places, WorkQueue workQueue) {
        ByteWriter out = new ByteWriter(8 * places.size());
        for (int i = 0; i < places.size() && !reply.isDone(); i++) {
            int place = places.getInt(i);
            Probe probe = Probe.read(new ByteReader(request, starts.getInt(place)));
            watches.visit(probe, tick, entry -> {
                Matches matches = entry.answer(probe, tick, workQueue::isBrokenOff);
                if (matches != null) {
                    matches.write(out.unsigned(place).unsigned(entry.lastNanos()));
                }
            });
        }
        keep(out, places.size());
    }

    private synchronized void keep(ByteWriter matches, int count) {
        found.raw(matches.array(), 0, matches.size());
        answered += count;
        if (answered == starts.size()) {
            cutShort();
        }
    }
}
