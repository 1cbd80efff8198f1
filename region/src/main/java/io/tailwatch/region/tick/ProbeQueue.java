package io.tailwatch.region.tick;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.region.ProbeBatch;
import io.tailwatch.region.Region;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The probes that other regions have sent to a run. Each waits until the region is in its asker's stage, or past it. */
final class ProbeQueue {
    static final int ANSWERED = 0;
    static final int TOO_LATE = 1;
    static final int ASK_AGAIN = 2;

    private record Probes(
            RegionVersion stage, int cost, byte[] request, long sinceNanos, CompletableFuture<byte[]> reply) {}

    private final Jobs jobs;

    /** In order of arrival. */
    private final List<Probes> waiting = new ArrayList<>();

    private RegionVersion stage = RegionVersion.FIRST;
    private @Nullable Region region;

    ProbeQueue(Jobs jobs) {
        this.jobs = jobs;
    }

    static byte[] verdict(int code) {
        return new ByteWriter(1).unsigned(code).toArray();
    }

    void add(ByteReader in, long nowNanos, CompletableFuture<byte[]> reply) {
        RegionVersion asker = RegionVersion.read(in);
        byte[] request = in.block();
        waiting.add(new Probes(asker, ProbeBatch.costOf(request), request, nowNanos, reply));
    }

    void open(RegionVersion held, Region holder) {
        stage = held;
        region = holder;
    }

    /** Answers nothing for now, and will never answer for a stage before this one. */
    void closeUntil(RegionVersion earliest) {
        stage = earliest;
        region = null;
    }

    /** Leaves the open stage, if there is one, for good. */
    void close() {
        if (region != null) {
            closeUntil(stage.next());
        }
    }

    /** Turns away the probes that cannot be answered any more, and those that have waited long for their stage. */
    void sweep(long nowNanos) {
        waiting.removeIf(probes -> {
            boolean late = probes.stage.compareTo(stage) < 0;
            boolean old = !isDue(probes) && nowNanos - probes.sinceNanos > Timing.HOLD.toNanos();
            if (late || old) {
                probes.reply.complete(verdict(late ? TOO_LATE : ASK_AGAIN));
            }
            return late || old;
        });
    }

    /** The cost of the cheapest probes that can be answered now, or {@link SlicedSearch#NO_WORK}. */
    int nextCost() {
        return waiting.stream().filter(this::isDue).mapToInt(Probes::cost).min().orElse(SlicedSearch.NO_WORK);
    }

    /** Answers all of the cheapest probes in one job. */
    void answerNext() {
        int cost = nextCost();
        List<Probes> cheapest = waiting.stream()
                .filter(probes -> isDue(probes) && probes.cost == cost)
                .toList();
        waiting.removeAll(cheapest);
        Region holder = Objects.requireNonNull(region);
        jobs.start(
                stop -> {
                    cheapest.forEach(probes -> answer(holder, probes, stop));
                    return true;
                },
                _ -> {});
    }

    private void answer(Region holder, Probes probes, BooleanSupplier stop) {
        try {
            byte[] matches = holder.answer(probes.request, jobs.workers(), stop);
            if (!stop.getAsBoolean()) {
                probes.reply.complete(new ByteWriter(matches.length + 8)
                        .unsigned(ANSWERED)
                        .block(matches)
                        .toArray());
            }
        } finally {
            probes.reply.complete(verdict(TOO_LATE));
        }
    }

    private boolean isDue(Probes probes) {
        return region != null && probes.stage.equals(stage);
    }
}
