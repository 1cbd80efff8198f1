package io.tailwatch.region;

import io.tailwatch.model.wire.ByteWriter;
import java.util.List;

/** Probes for another region. Give its {@link ProbeAnswer#reply} back to {@link TickSearch#accept}. */
public record ProbeBatch(int server, List<PendingMerge> merges) {
    public byte[] request() {
        ByteWriter out = new ByteWriter(bytes());
        merges.forEach(pending -> out.block(pending.probe));
        return out.toArray();
    }

    /** At least those of its request. */
    int bytes() {
        return merges.stream().mapToInt(pending -> pending.probe.length + 4).sum();
    }

    /** Whether its queries are cheap, and in the first tier. They are all alike in that. */
    boolean isOrdinary() {
        return merges.getFirst().tier == 0 && !merges.getFirst().costly;
    }
}
