package io.tailwatch.region.tick;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The probes that other regions have sent. Each waits until the region has its asker's version, or is past it. */
final class ProbeQueue {
    static final int ANSWERED = 0;
    static final int TOO_LATE = 1;
    static final int ASK_AGAIN = 2;

    private record Probes(RegionVersion version, byte[] request, long sinceNanos, CompletableFuture<byte[]> reply) {}

    private final List<Probes> waiting = new ArrayList<>();
    private final List<Probes> begun = new ArrayList<>();
    private RegionVersion version = RegionVersion.FIRST;
    private @Nullable Function<byte[], CompletableFuture<byte[]>> answerer;

    static byte[] verdict(int code) {
        return new ByteWriter(1).unsigned(code).toArray();
    }

    void add(ByteReader in, long nowNanos, CompletableFuture<byte[]> reply) {
        waiting.add(new Probes(RegionVersion.read(in), in.block(), nowNanos, reply));
    }

    void open(RegionVersion held, Function<byte[], CompletableFuture<byte[]>> answers) {
        version = held;
        answerer = answers;
    }

    /** Answers nothing for now, and will never answer for a version before this one. */
    void closeUntil(RegionVersion earliest) {
        version = earliest;
        answerer = null;
        begun.forEach(probes -> probes.reply.complete(verdict(TOO_LATE)));
        begun.clear();
    }

    /** Leaves the open version, if there is one, for good. */
    void close() {
        if (answerer != null) {
            closeUntil(version.next());
        }
    }

    /** Begins the probes that are due. Turns away those that never will be, and those that have waited long. */
    void review(long nowNanos) {
        waiting.removeIf(probes -> {
            if (answerer != null && probes.version.equals(version)) {
                begun.add(probes);
                Futures.ifSucceeds(
                        answerer.apply(probes.request),
                        matches -> probes.reply.complete(new ByteWriter(matches.length + 8)
                                .unsigned(ANSWERED)
                                .block(matches)
                                .toArray()));
            } else if (probes.version.compareTo(version) < 0) {
                probes.reply.complete(verdict(TOO_LATE));
            } else if (nowNanos - probes.sinceNanos > Timing.HOLD.toNanos()) {
                probes.reply.complete(verdict(ASK_AGAIN));
            } else {
                return false;
            }
            return true;
        });
    }
}
