package io.tailwatch.region;

import io.tailwatch.model.wire.ByteWriter;
import java.util.List;

/** Probes for another region. Give its {@link ProbeAnswer#reply} back to {@link TickSearch#accept}. */
public record ProbeBatch(int server, List<PendingMerge> merges) {
    public byte[] request() {
        ByteWriter out = new ByteWriter(
                merges.stream().mapToInt(pending -> pending.probe.length + 4).sum());
        merges.forEach(pending -> out.block(pending.probe));
        return out.toArray();
    }
}
