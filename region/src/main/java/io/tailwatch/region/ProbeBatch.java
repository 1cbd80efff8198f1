package io.tailwatch.region;

import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Probes for another region. Give its {@link Region#answer} back to {@link TickSearch#accept}. */
public final class ProbeBatch {
    private final int server;
    private final int rank;
    private final ByteWriter request = new ByteWriter(1024);
    final List<PendingMerge> merges = new ArrayList<>();

    ProbeBatch(int server, int rank) {
        this.server = server;
        this.rank = rank;
        request.unsigned(rank);
    }

    void add(PendingMerge pending) {
        merges.add(pending);
        request.block(pending.probe);
    }

    public int size() {
        return merges.size();
    }

    public int server() {
        return server;
    }

    /** 0 if its queries are ordinary, and higher the more they cost. */
    public int rank() {
        return rank;
    }

    public byte[] request() {
        return request.toArray();
    }
}
