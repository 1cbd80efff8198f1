package io.tailwatch.region;

import io.tailwatch.engine.Matches;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The answer to another region's {@link ProbeBatch}, as several threads put it together. */
final class ProbeAnswer {
    private final Watches watches;
    private final long tick;
    private final int rank;
    private final List<byte[]> probes = new ArrayList<>();
    private final CompletableFuture<byte[]> whole = new CompletableFuture<>();
    private final byte[][] parts;
    private int missing;

    ProbeAnswer(Watches watches, long tick, byte[] request) {
        this.watches = watches;
        this.tick = tick;
        ByteReader in = new ByteReader(request);
        rank = in.unsignedInt();
        while (in.hasMore()) {
            probes.add(in.block());
        }
        missing = Math.ceilDiv(probes.size(), Agenda.runLength(rank));
        parts = new byte[missing][];
    }

    CompletableFuture<byte[]> schedule(Agenda agenda) {
        IntStream.range(0, parts.length).forEach(part -> agenda.addAnswer(rank, () -> keep(part, search(part))));
        return whole;
    }

    private byte[] search(int part) {
        int run = Agenda.runLength(rank);
        ByteWriter out = new ByteWriter(16 * run);
        for (byte[] encoded : probes.subList(part * run, Math.min(probes.size(), (part + 1) * run))) {
            Probe probe = Probe.decode(encoded);
            Watches.Entry entry = watches.of(probe.query(), probe.k(), probe.leftOut(), tick);
            synchronized (entry) {
                entry.probedDm = probe.limitDm();
                Matches matches = entry.at(tick).search(probe.riderPoints(), probe.limitDm());
                matches.write(out.unsigned(entry.watch().extraNanos()));
            }
        }
        return out.toArray();
    }

    private synchronized void keep(int part, byte[] matches) {
        parts[part] = matches;
        if (--missing == 0) {
            ByteWriter out = ByteWriter.ofSize(
                    Arrays.stream(parts).mapToInt(each -> each.length).sum());
            Arrays.stream(parts).forEach(each -> out.raw(each, 0, each.length));
            whole.complete(out.toArray());
        }
    }
}
