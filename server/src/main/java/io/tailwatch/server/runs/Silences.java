package io.tailwatch.server.runs;

import io.tailwatch.model.Schedule;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Finds stretches of closed ticks in which no vehicle is live, so that a close of the manual clock far ahead costs
 * nothing. Every result in one is {@code no_path}, whatever the queries and regions are, so each region may cross it
 * on its own.
 */
final class Silences {
    /** A run that is less far behind steps through the ticks. */
    private static final int LEAST_TICKS = Schedule.KEPT_TICKS;

    private final RunParts parts;
    private long crossedUntil;
    private long liveUntil;

    Silences(RunParts parts) {
        this.parts = parts;
    }

    /** No earlier tick needs the live run any more. */
    long crossedUntil() {
        return crossedUntil;
    }

    /** True if a silence starts at this tick. Its results are then stored, but for the newest closed tick's. */
    boolean cross(long tick, BooleanSupplier stop) throws InterruptedException {
        long closed = parts.control().closed();
        if (!parts.config().schedule().manual() || closed - tick < LEAST_TICKS || tick < liveUntil) {
            return false;
        }
        int window = parts.window().size();
        ShardReads<Long> asked = new ShardReads<>(
                IntStream.range(0, parts.config().shards()),
                shard -> parts.log().firstNotSilent(shard, Math.max(0, tick - window + 1), closed));
        if (!asked.await(stop)) {
            asked.cancel();
            return false;
        }
        // No tick from this one up to that has a position in its window.
        long until = asked.replies().stream().reduce(closed, Math::min);
        if (until <= tick) {
            liveUntil = until + window;
            return false;
        }
        parts.results().addSilence(tick, until);
        crossedUntil = until;
        return true;
    }
}
