package io.tailwatch.server.steering;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Decides when silent servers count as lost. One that others miss too, in a calm cluster, does at once. Several, or one soon
 * after another, are more likely overloaded than dead, and heaping their regions on the rest would silence those too.
 * Overload never closes a port, so servers whose processes have ended always count at once.
 */
final class Losses {
    static final long CALM_AFTER_NANOS = Duration.ofSeconds(10).toNanos();
    static final long PATIENCE_NANOS = Duration.ofMillis(1500).toNanos();

    private final IntPredicate hasEnded;
    private final Map<Integer, Long> silentSince = new HashMap<>();
    private Set<Integer> lastLost = Set.of();
    private long lastLossNanos;

    Losses(IntPredicate hasEnded) {
        this.hasEnded = hasEnded;
    }

    /** Whether to share out the regions of these servers now. They are all that have a region and are silent. */
    boolean confirms(Set<Integer> silent, IntPredicate missedByOthers, long nowNanos) {
        silentSince.keySet().retainAll(silent);
        silent.forEach(server -> silentSince.putIfAbsent(server, nowNanos));
        boolean calm = lastLost.isEmpty() || nowNanos - lastLossNanos > CALM_AFTER_NANOS;
        boolean lost = !silent.isEmpty()
                && ((calm
                                ? silent.size() == 1
                                        && missedByOthers.test(silent.iterator().next())
                                : lastLost.containsAll(silent))
                        || silent.stream().allMatch(hasEnded::test)
                        || silentSince.values().stream().anyMatch(since -> nowNanos - since > PATIENCE_NANOS));
        if (lost) {
            lastLost = Set.copyOf(silent);
            lastLossNanos = nowNanos;
        }
        return lost;
    }
}
