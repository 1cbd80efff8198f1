package io.tailwatch.region;

import io.tailwatch.engine.Matches;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The answer to another region's {@link ProbeBatch}, as several threads put it together. */
public final class ProbeAnswer {
    /** For each probe that was answered: its place in the batch, what it took beyond an ordinary one, and its matches. */
    public final CompletableFuture<byte[]> reply = new CompletableFuture<>();

    private final Watches watches;
    private final long tick;
    private final List<byte[]> probes = new ArrayList<>();
    private final ByteWriter found = new ByteWriter(256);
    private int answered;

    ProbeAnswer(Watches watches, long tick, byte[] request, Agenda agenda) {
        this.watches = watches;
        this.tick = tick;
        for (ByteReader in = new ByteReader(request); in.hasMore(); ) {
            probes.add(in.block());
        }
        // A batch's probes are all ordinary or all costly.
        int run = Agenda.runLength(Probe.rank(probes.getFirst(), watches));
        for (int next = 0; next < probes.size(); next += run) {
            int from = next;
            agenda.addAnswer(
                    Probe.rank(probes.get(from), watches), () -> search(from, Math.min(probes.size(), from + run)));
        }
    }

    /** Replies with what there is so far. */
    public synchronized void cutShort() {
        reply.complete(found.toArray());
    }

    private void search(int from, int to) {
        ByteWriter out = new ByteWriter(8 * (to - from));
        for (int place = from; place < to && !reply.isDone(); place++) {
            Probe probe = Probe.decode(probes.get(place));
            Watches.Entry entry = watches.of(probe.query(), probe.k(), probe.leftOut(), tick);
            synchronized (entry) {
                entry.probedBy(probe);
                Matches matches = entry.at(tick).search(probe.riderPoints(), probe.limitDm());
                matches.write(out.unsigned(place).unsigned(entry.watch.extraNanos()));
            }
        }
        keep(out, to - from);
    }

    private synchronized void keep(ByteWriter matches, int count) {
        found.raw(matches.array(), 0, matches.size());
        answered += count;
        if (answered == probes.size()) {
            cutShort();
        }
    }
}
