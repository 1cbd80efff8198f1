package io.tailwatch.model;

import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a vehicle's place in each tick is compared with. Ordinals are part of the stored formats. */
public enum Measure {
    /** The rider's place in the same tick. */
    SAME_TICK(1),
    /** The nearest of the rider's places in that tick and the W before it. */
    TRAIL(2);

    /** For messages. */
    public static final String CHOICES = "same_tick or trail";

    private static final long TRAIL_LIMIT_DM_A_TICK = 1000;

    private final int riderWindows;
    private final String label = name().toLowerCase(Locale.ROOT);

    Measure(int riderWindows) {
        this.riderWindows = riderWindows;
    }

    /** The measure with that {@link #label}. No label stands for the default. */
    public static Optional<Measure> named(@Nullable String label) {
        return label == null || label.isEmpty()
                ? Optional.of(SAME_TICK)
                : Arrays.stream(values())
                        .filter(each -> each.label.equals(label))
                        .findFirst();
    }

    /** The one that looks furthest back, of those that these queries have. */
    public static Measure longestOf(Collection<Query> queries) {
        return queries.stream().anyMatch(query -> query.measure() == TRAIL) ? TRAIL : SAME_TICK;
    }

    /** The highest score that a trail query lists. */
    public static long trailLimitDm(int window) {
        return TRAIL_LIMIT_DM_A_TICK * window;
    }

    /** Its name in the API and in files. */
    public String label() {
        return label;
    }

    /** Null for the default, which a query's JSON leaves out. */
    public @Nullable String stated() {
        return this == SAME_TICK ? null : label;
    }

    /** How many ticks' positions a result can need, its own tick included. The rider's oldest place can be W - 1 ticks stale. */
    public long ticksNeeded(int window) {
        return (riderWindows + 1L) * window - 1;
    }

    /** The first of the {@link #ticksNeeded}. It may be negative. */
    public long oldestNeededBy(long tick, int window) {
        return tick - ticksNeeded(window) + 1;
    }
}
