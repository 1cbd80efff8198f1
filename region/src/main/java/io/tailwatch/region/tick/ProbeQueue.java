package io.tailwatch.region.tick;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.region.ProbeAnswer;
import io.tailwatch.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The probes that other regions have sent. Each waits until the region has its asker's version, or is past it. */
final class ProbeQueue {
    private static final byte[] NO_ANSWERS = {};

    private record Probes(RegionVersion version, byte[] request, CompletableFuture<byte[]> reply) {}

    private final List<Probes> waiting = new ArrayList<>();
    private final List<ProbeAnswer> begun = new ArrayList<>();
    private RegionVersion version = RegionVersion.FIRST;
    private @Nullable Function<byte[], ProbeAnswer> answerer;

    void add(ByteReader in, CompletableFuture<byte[]> reply) {
        waiting.add(new Probes(RegionVersion.read(in), in.block(), reply));
    }

    void open(RegionVersion held, Function<byte[], ProbeAnswer> answers) {
        version = held;
        answerer = answers;
    }

    /** Gives out the answers so far, answers nothing for now, and will never answer for a version before this one. */
    void closeUntil(RegionVersion earliest) {
        version = earliest;
        answerer = null;
        begun.forEach(ProbeAnswer::cutShort);
        begun.clear();
    }

    /** Leaves the open version, if there is one, for good. */
    void close() {
        if (answerer != null) {
            closeUntil(version.next());
        }
    }

    /** Whether some wait only to be begun. */
    boolean areDue() {
        return answerer != null && waiting.stream().anyMatch(probes -> probes.version.equals(version));
    }

    /** Begins the probes that are due, if the region may be read, and turns away those that never will be. When a tick's time is up, it closes. */
    void review(LongPredicate isOver, boolean mayRead) {
        if (answerer != null && isOver.test(version.tick())) {
            close();
        }
        waiting.removeIf(probes -> {
            if (mayRead && answerer != null && probes.version.equals(version)) {
                begun.add(answerer.apply(probes.request));
                Futures.ifSucceeds(begun.getLast().reply, probes.reply::complete);
                return true;
            }
            boolean late = probes.version.compareTo(version) < 0 || isOver.test(probes.version.tick());
            return late && probes.reply.complete(NO_ANSWERS);
        });
    }
}
