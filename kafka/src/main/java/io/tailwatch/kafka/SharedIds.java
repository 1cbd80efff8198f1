package io.tailwatch.kafka;

import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.model.Outcome;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ids that many devices report under, and what was saved for each in the log's ticks. The cluster tells only 20 conflicts a second for
 * one id, and has the others sent again. But once one position is saved, the others' outcomes follow. Not thread-safe.
 */
final class SharedIds {
    private static final long PERIOD_MILLIS = 10_000;

    private static final int TOLD_A_SECOND = 20;

    /** Half of what the cluster tells in a period. */
    static final int LEAST_CONFLICTS = 100;

    static final String TOO_MANY =
            "so many records have this device and tick that the cluster cannot tell which is saved;"
                    + " give each device an id of its own";

    /** More than the log keeps by default. */
    private static final int TICKS = 256;

    private static final class Saved {
        final long[] ticks = new long[TICKS];
        final long[] places = new long[TICKS];

        Saved() {
            Arrays.fill(ticks, Long.MIN_VALUE);
        }
    }

    /** In this period. */
    private final Map<Long, Integer> conflicts = new HashMap<>();

    private final Map<Long, Saved> shared = new HashMap<>();
    private final boolean sendsTimes;
    private long periodBeganMillis;

    SharedIds(boolean sendsTimes) {
        this.sendsTimes = sendsTimes;
    }

    /** The ids that have more of a tick's positions than the cluster tells conflicts in a second. */
    static Set<Long> crowdsAmong(Stream<Position> ofATick) {
        Map<Long, Long> counts = ofATick.collect(Collectors.groupingBy(Position::vehicle, Collectors.counting()));
        counts.values().removeIf(count -> count <= TOLD_A_SECOND);
        return counts.keySet();
    }

    void conflicted(Position position) {
        if (conflicts.merge(position.vehicle(), 1, Integer::sum) == LEAST_CONFLICTS) {
            shared.computeIfAbsent(position.vehicle(), vehicle -> new Saved());
        }
    }

    void accepted(long tick, Position position) {
        Saved saved = shared.isEmpty() ? null : shared.get(position.vehicle());
        if (saved != null) {
            saved.ticks[Math.floorMod(tick, TICKS)] = tick;
            saved.places[Math.floorMod(tick, TICKS)] = fingerprint(position);
        }
    }

    /** Null if only the cluster can tell. */
    @Nullable
    Outcome outcomeOf(long tick, Position position) {
        Saved saved = shared.get(position.vehicle());
        int slot = Math.floorMod(tick, TICKS);
        if (saved == null || saved.ticks[slot] != tick) {
            return null;
        }
        return saved.places[slot] == fingerprint(position) ? Outcome.ACCEPTED : Outcome.CONFLICT;
    }

    boolean isEmpty() {
        return shared.isEmpty();
    }

    void forgetQuiet(long nowMillis) {
        if (Math.abs(nowMillis - periodBeganMillis) >= PERIOD_MILLIS) {
            periodBeganMillis = nowMillis;
            shared.keySet().removeIf(vehicle -> conflicts.getOrDefault(vehicle, 0) < LEAST_CONFLICTS);
            conflicts.clear();
        }
    }

    /** Of all that decides whether the cluster takes it for a repeat. */
    private long fingerprint(Position position) {
        long hash = mix(mix(mix(1, Objects.hashCode(position.name())), position.edge()), position.offsetDm());
        Fix fix = position.coordinates();
        if (fix != null) {
            for (double part : new double[] {fix.lat(), fix.lon(), fix.bearing(), fix.speed()}) {
                hash = mix(hash, Double.doubleToLongBits(part));
            }
        }
        return sendsTimes ? mix(hash, position.millis()) : hash;
    }

    private static long mix(long hash, long value) {
        return Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 32);
    }
}
