package io.tailwatch.region;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Probes for another region. Give its {@link Region#answer} back to {@link TickSearch#accept}. */
public final class ProbeBatch {
    private final int server;
    private final ByteWriter request = new ByteWriter(1024);
    final List<PendingMerge> inquiries = new ArrayList<>();

    ProbeBatch(int server, int cost) {
        this.server = server;
        request.unsigned(cost);
    }

    void add(PendingMerge inquiry) {
        inquiries.add(inquiry);
        request.block(inquiry.probe);
    }

    public int size() {
        return inquiries.size();
    }

    public int server() {
        return server;
    }

    /** The {@link TickSearch#nextCost rank} of the queries that a request is for. Lower ones should be answered first. */
    public static int costOf(byte[] request) {
        return new ByteReader(request).unsignedInt();
    }

    public byte[] request() {
        return request.toArray();
    }
}
