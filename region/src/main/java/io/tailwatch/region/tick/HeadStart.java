package io.tailwatch.region.tick;

/** How much of one tick's pause a region has done early, while it waited for other regions. For the loop. */
final class HeadStart {
    /** Each includes the one before. */
    enum Reach {
        NOTHING,
        /** The coming paths and the engine's plan. A search that only waits for answers can go on after those. */
        PLAN,
        /** Also the queries of the next tick, which take the place of this one's. */
        QUERIES
    }

    private static final long NEVER = Long.MAX_VALUE;

    private final TickParts parts;
    private long fromMillis = NEVER;
    private Reach done = Reach.NOTHING;

    HeadStart(TickParts parts) {
        this.parts = parts;
    }

    /** When a region that has nothing to do should work that far ahead. The manual clock's pauses are as long as they need to be. */
    long dueMillis(Reach reach) {
        if (parts.clock().manual() || done.compareTo(reach) >= 0) {
            return NEVER;
        }
        fromMillis = Math.min(
                fromMillis, parts.liveness().nowMillis() + parts.timing().patienceMillis());
        return fromMillis;
    }

    void reached(Reach reach) {
        done = reach;
    }
}
