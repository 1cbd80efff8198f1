package io.tailwatch.log.lease;

import io.tailwatch.model.wire.LogDescription;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Which ticks are this cluster's own. It takes clients' positions and queries only for those. Immutable, and every step
 * has no effect if it is repeated or out of date.
 *
 * <pre>
 * FOLLOWING   -> OWNING        it has read that its predecessor has handed over, or is told that none is left
 * OWNING      -> HANDED_OVER   it comes to its limit, and the successor has confirmed that; else the limit is dropped
 * OWNING      -> HANDED_OVER   it hears that a successor has taken over by force; that limit is never confirmed
 * HANDED_OVER -> FOLLOWING     it is told to become its successor's standby, and the limit was confirmed
 * </pre>
 *
 * @param firstTick the first that it owns, or {@link TickClock#NEVER} while it follows
 * @param knownFrom it has every position that was acknowledged for this tick or a later one, whoever took it; 0 if no
 *     cluster came before it
 * @param limit where another cluster is to take over, or has
 * @param copy what it has from the cluster that it follows or last followed; null unless it has been a standby
 */
public record Tenure(
        Role role,
        long firstTick,
        long knownFrom,
        @Nullable Limit limit,
        @Nullable Copy copy) {
    public enum Role {
        /** It is being given another cluster's queries, from a backup or as a standby. */
        FOLLOWING,
        OWNING,
        /** Its limit is final, and its queries no longer change. */
        HANDED_OVER
    }

    /**
     * The end of a cluster's own ticks.
     *
     * @param tick the first that is not this cluster's
     * @param successor the id of the cluster that gets it
     * @param urls of the successor's servers
     * @param confirmed whether the successor has said, just before that tick, that it is whole
     */
    public record Limit(long tick, String successor, List<String> urls, boolean confirmed) {}

    /**
     * How far a standby has got.
     *
     * @param source the other cluster's id
     * @param through the newest tick that is copied or given up, or -1
     * @param alike whether both have one graph and one window, so that their results are the same
     */
    public record Copy(String source, List<String> urls, long through, boolean alike) {}

    /** A confirmation says nothing of the successor once the limit is further back than this. Part of the log's format. */
    private static final int CONFIRMED_TICKS = 2;

    public static final Tenure FOUNDER = new Tenure(Role.OWNING, 0, 0, null);
    public static final Tenure SUCCESSOR = new Tenure(Role.FOLLOWING, TickClock.NEVER, TickClock.NEVER, null);

    public Tenure(Role role, long firstTick, long knownFrom, @Nullable Limit limit) {
        this(role, firstTick, knownFrom, limit, null);
    }

    public static Tenure standbyOf(String source, List<String> urls) {
        return new Tenure(Role.FOLLOWING, TickClock.NEVER, 0, null, new Copy(source, urls, -1, false));
    }

    public long lastTick() {
        return limit == null ? TickClock.NEVER : limit.tick() - 1;
    }

    public boolean owns(long tick) {
        return tick >= firstTick && tick <= lastTick();
    }

    /** Whether some of the other cluster's ticks are still to come. */
    public boolean copies() {
        return copy != null && copy.through() < firstTick - 1;
    }

    /** Whether it took over from a cluster that never handed over, and so may have accepted positions for its first ticks. */
    public boolean wasForced() {
        return copy != null && knownFrom > firstTick;
    }

    /** No later tick closes, whatever the time. Until a standby's first copy it has no lease to seal by. */
    public long lastToClose() {
        return copy != null && copy.through() >= 0 && copies() ? copy.through() : lastTick();
    }

    /**
     * Whether a result that is made here from these ticks is the one that the last tick's owner would give. A newer view
     * may have given up, and sealed, a tick that this one still awaits.
     */
    public boolean vouchesFor(long fromTick, long tick) {
        return knownFrom <= fromTick && tick <= lastToClose() && (tick >= firstTick || (copy != null && copy.alike()));
    }

    /** Whether this cluster's streams have that tick, or may yet. */
    public boolean streams(long tick) {
        return role == Role.OWNING || (role == Role.HANDED_OVER && tick <= lastTick());
    }

    /** No view that lacks the limit has a lease that reaches it, since the fixed tick never falls. */
    public Tenure limiting(long tick, String successor, List<String> urls, long fixedThrough) {
        return role == Role.OWNING && limit == null && tick > fixedThrough + Lease.TICKS
                ? with(role, new Limit(tick, successor, urls, false))
                : this;
    }

    public Tenure confirming(long tick, String successor) {
        return role == Role.OWNING
                        && limit != null
                        && limit.tick() == tick
                        && limit.successor().equals(successor)
                ? with(role, new Limit(tick, successor, limit.urls(), true))
                : this;
    }

    /** Settles the limit when the time has come to fix the last tick before it. */
    public Tenure reaching(long nowTick) {
        if (role != Role.OWNING || limit == null || nowTick < lastTick()) {
            return this;
        }
        return limit.confirmed() && nowTick <= limit.tick() + CONFIRMED_TICKS
                ? with(Role.HANDED_OVER, limit)
                : with(role, null);
    }

    /** What it has taken from that tick on is in no successor's log, so it can never follow. */
    public Tenure yielding(long tick, String successor, List<String> urls) {
        return role == Role.OWNING && firstTick < tick
                ? with(Role.HANDED_OVER, new Limit(tick, successor, urls, false))
                : this;
    }

    /** Its own ticks end where the copies begin, so it stays whole if it misses none. */
    public Tenure following(String successor, long tick) {
        return role == Role.HANDED_OVER
                        && limit != null
                        && limit.confirmed()
                        && limit.tick() == tick
                        && limit.successor().equals(successor)
                ? new Tenure(
                        Role.FOLLOWING,
                        TickClock.NEVER,
                        knownFrom,
                        null,
                        new Copy(successor, limit.urls(), lastTick(), false))
                : this;
    }

    public Tenure copying(String source, long tick, long wholeFrom, boolean alike) {
        return copy != null && copy.source().equals(source) && copy.through() < tick && tick < firstTick
                ? new Tenure(
                        role,
                        firstTick,
                        Math.max(knownFrom, wholeFrom),
                        limit,
                        new Copy(source, copy.urls(), tick, alike))
                : this;
    }

    /** After a handover. The ticks before the first go on being copied. */
    public Tenure succeeding(long first) {
        return new Tenure(Role.OWNING, first, knownFrom, null, copy);
    }

    /** Without a word from the predecessor, of which no more is expected. */
    public Tenure replacing(long first, long wholeFrom) {
        Copy ended = copy == null ? null : new Copy(copy.source(), copy.urls(), first - 1, copy.alike());
        return new Tenure(Role.OWNING, first, wholeFrom, null, ended);
    }

    /** As the API gives it. */
    public LogDescription.Tenure shown() {
        return new LogDescription.Tenure(
                role.name().toLowerCase(Locale.ROOT),
                firstTick == TickClock.NEVER ? null : firstTick,
                knownFrom == TickClock.NEVER ? null : knownFrom,
                limit == null
                        ? null
                        : new LogDescription.Limit(
                                limit.tick(),
                                limit.successor(),
                                limit.urls().stream().map(URI::create).toList()));
    }

    private Tenure with(Role next, @Nullable Limit changed) {
        return new Tenure(next, firstTick, knownFrom, changed, copy);
    }
}
