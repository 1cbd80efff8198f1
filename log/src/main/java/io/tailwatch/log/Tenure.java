package io.tailwatch.log;

import org.jspecify.annotations.Nullable;

/**
 * Which ticks are this cluster's own. It takes clients' positions and queries only for those. Immutable.
 *
 * @param firstTick the first that it owns, or {@link TickClock#NEVER} while it follows
 * @param knownFrom it has every position that was acknowledged for this tick or a later one, whoever took it; 0 if no
 *     cluster came before it
 * @param limit where another cluster is to take over, or has
 */
public record Tenure(
        Role role, long firstTick, long knownFrom, @Nullable Limit limit) {
    /** FOLLOWING goes to OWNING, that to HANDED_OVER, and that to FOLLOWING again. */
    public enum Role {
        /** It is being given another cluster's queries, from a backup or as a standby. */
        FOLLOWING,
        OWNING,
        /** Its limit is final, and its queries no longer change. */
        HANDED_OVER
    }

    /**
     * @param tick the first that is not this cluster's
     * @param successor the id of the cluster that gets it
     */
    public record Limit(long tick, String successor) {}

    public static final Tenure FOUNDER = new Tenure(Role.OWNING, 0, 0, null);
    public static final Tenure SUCCESSOR = new Tenure(Role.FOLLOWING, TickClock.NEVER, TickClock.NEVER, null);

    public long lastTick() {
        return limit == null ? TickClock.NEVER : limit.tick() - 1;
    }

    public boolean owns(long tick) {
        return tick >= firstTick && tick <= lastTick();
    }
}
