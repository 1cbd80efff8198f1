package io.tailwatch.log.lease;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.LogDescription;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Which ticks are this cluster's own. It takes clients' positions and queries only for those. Immutable, and every step
 * has no effect if it is repeated or out of date.
 *
 * <pre>
 * FOLLOWING   -> OWNING        it has read that its predecessor has handed over, or is told that none is left
 * OWNING      -> HANDED_OVER   it comes to its limit, and the successor has confirmed that; else the limit is dropped
 * HANDED_OVER -> FOLLOWING     it is told to become its successor's standby, and the limit was confirmed
 * </pre>
 *
 * @param firstTick the first that it owns, or {@link TickClock#NEVER} while it follows
 * @param knownFrom it has every position that was acknowledged for this tick or a later one, whoever took it; 0 if no
 *     cluster came before it
 * @param limit where another cluster is to take over, or has
 * @param copy what it has from the cluster that it follows or last followed; null unless it has been a standby
 * @param enlistment null unless release 0.6.0 left one: its own while it follows, and otherwise its standby's
 */
public record Tenure(
        Role role,
        long firstTick,
        long knownFrom,
        @Nullable Limit limit,
        @Nullable Copy copy,
        @JsonInclude(Include.NON_NULL) @Nullable Enlistment enlistment) {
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
     * @param feed null until it has been given queries
     * @param offMapTick the newest that was given up for a position on a road that this graph lacks
     * @param dropsOffMap whether an operator has chosen to do without such positions
     * @param beforeForce the ticks that it had whole when release 0.6.0 forced it
     */
    public record Copy(
            String source,
            List<String> urls,
            long through,
            boolean alike,
            @JsonInclude(Include.NON_NULL) @Nullable Feed feed,
            @JsonInclude(Include.NON_NULL) @Nullable Long offMapTick,
            @JsonInclude(Include.NON_DEFAULT) boolean dropsOffMap,
            @JsonInclude(Include.NON_NULL) @Nullable Span beforeForce) {
        static Copy after(long tick, String source, List<String> urls) {
            return new Copy(source, urls, tick, false, null, null, false, null);
        }

        Copy reaching(long tick, boolean isAlike, @Nullable Long offMap) {
            return new Copy(
                    source, urls, tick, isAlike, feed, offMap == null ? offMapTick : offMap, dropsOffMap, beforeForce);
        }
    }

    /**
     * What the copied queries come from.
     *
     * @param tenure names the source's. Its versions say what has changed only within one.
     */
    public record Feed(String tenure, long closeDelayMs) {}

    public record Span(long from, long through) {}

    /** A confirmation says nothing of the successor once the limit is further back than this. Part of the log's format. */
    private static final int CONFIRMED_TICKS = 2;

    /** Outlasts an election or a restart in the predecessor. */
    private static final long HELD_MILLIS = 15_000;

    public static final Tenure FOUNDER = new Tenure(Role.OWNING, 0, 0, null);
    public static final Tenure SUCCESSOR = new Tenure(Role.FOLLOWING, TickClock.NEVER, TickClock.NEVER, null);

    public Tenure(Role role, long firstTick, long knownFrom, @Nullable Limit limit) {
        this(role, firstTick, knownFrom, limit, null, null);
    }

    public static Tenure standbyOf(String source, List<String> urls) {
        return new Tenure(Role.FOLLOWING, TickClock.NEVER, 0, null, Copy.after(-1, source, urls), null);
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

    /** Whether it owns all ticks that are to come, and has all that it will get of the earlier ones. */
    @JsonIgnore
    public boolean isSteady() {
        return role == Role.OWNING && limit == null && !copies();
    }

    /** Whether it has taken over, and still lacks its predecessor's last ticks. */
    public boolean awaitsLastTicks() {
        return role != Role.FOLLOWING && copies();
    }

    /** When the last of those closes, here and there. */
    public long lastCopyClosesMillis(Schedule own) {
        return searchableMillis(own, firstTick - 1);
    }

    /** The last own tick that takes positions meanwhile. None can be sealed, and open ticks take heap. */
    public long lastToHold(Schedule own) {
        return awaitsLastTicks()
                ? own.tickAt(lastCopyClosesMillis(own) + HELD_MILLIS) + Schedule.MAX_TICKS_AHEAD
                : TickClock.NEVER;
    }

    /** The first tick, from that one on, of which it has every position. */
    public long firstKnownFrom(long tick) {
        Span earlier = copy == null ? null : copy.beforeForce();
        return earlier != null && Math.max(tick, earlier.from) <= earlier.through
                ? Math.max(tick, earlier.from)
                : Math.max(tick, knownFrom);
    }

    /** Any later tick may be that of the standby that it had enlisted. */
    public long grantedThrough() {
        return role == Role.OWNING && enlistment != null ? enlistment.through() : TickClock.NEVER;
    }

    /** Whether it may have been replaced by force, under release 0.6.0. */
    public boolean mayBeReplaced() {
        return grantedThrough() != TickClock.NEVER;
    }

    /** No later tick closes, whatever the time. Until a standby's first copy it has no lease to seal by. */
    public long lastToClose() {
        return copy != null && copy.through() >= 0 && copies() ? copy.through() : lastTick();
    }

    /**
     * What a tick's deadlines count from: its close, unless the other cluster closes later. The own ticks that wait for
     * that one's last then follow at twice the usual pace.
     */
    long searchableMillis(Schedule own, long tick) {
        Feed feed = copy == null ? null : copy.feed();
        if (feed == null || feed.closeDelayMs() <= own.closeDelayMillis()) {
            return own.closeMillis(tick);
        }
        long madeUp = tick < firstTick ? 0 : (tick - firstTick + 1) * own.tickMillis() / 2;
        return own.closeMillis(tick) + Math.max(0, feed.closeDelayMs() - own.closeDelayMillis() - madeUp);
    }

    /** The newest tick up to that one for which a stream may ask. It would take one that is still put off for lost. */
    public long lastToDeliver(Schedule own, long closed, long nowMillis) {
        long tick = closed;
        while (isPutOff(own, tick, nowMillis) || isPutOff(own, tick - 1, nowMillis)) {
            tick--;
        }
        return tick;
    }

    private boolean isPutOff(Schedule own, long tick, long nowMillis) {
        long from = searchableMillis(own, tick);
        return from > own.closeMillis(tick) && nowMillis < from + own.searchMillis();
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
        return role == Role.OWNING
                        && limit == null
                        && tick > fixedThrough + Lease.TICKS
                        && (enlistment == null || enlistment.standby().equals(successor))
                ? with(role, new Limit(tick, successor, urls, false))
                : this;
    }

    public Tenure confirming(long tick, String successor) {
        return role == Role.OWNING
                        && limit != null
                        && limit.tick() == tick
                        && limit.successor().equals(successor)
                        && lastTick() <= grantedThrough()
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

    /**
     * Its own ticks end where the copies begin, so it stays whole if it misses none. One flag says whether all its copies
     * are alike, and that will be of the new ones, so it gives up earlier ones that were not.
     */
    public Tenure following(String successor, long tick, boolean dropsUnlikeCopies) {
        boolean drops = dropsUnlikeCopies && copy != null && !copy.alike();
        return role == Role.HANDED_OVER
                        && limit != null
                        && limit.confirmed()
                        && limit.tick() == tick
                        && limit.successor().equals(successor)
                ? new Tenure(
                        Role.FOLLOWING,
                        TickClock.NEVER,
                        drops ? Math.max(knownFrom, firstTick) : knownFrom,
                        null,
                        Copy.after(lastTick(), successor, limit.urls()),
                        null)
                : this;
    }

    public Tenure copying(String source, long tick, long wholeFrom, boolean alike, @Nullable Long offMapTick) {
        return copy != null && copy.source().equals(source) && copy.through() < tick && tick < firstTick
                ? new Tenure(
                        role,
                        firstTick,
                        Math.max(knownFrom, wholeFrom),
                        limit,
                        copy.reaching(tick, alike, offMapTick),
                        enlistment)
                : this;
    }

    /** Takes the present addresses of its source, or of its successor. */
    public Tenure locating(String cluster, List<String> urls) {
        if (limit != null && limit.successor().equals(cluster)) {
            return with(role, new Limit(limit.tick(), cluster, urls, limit.confirmed()));
        }
        return withCopyOf(
                cluster,
                was -> new Copy(
                        cluster, urls, was.through, was.alike, was.feed, was.offMapTick, was.dropsOffMap, null));
    }

    public Tenure fedBy(String source, Feed feed) {
        return withCopyOf(
                source,
                was -> new Copy(source, was.urls, was.through, was.alike, feed, was.offMapTick, was.dropsOffMap, null));
    }

    public Tenure droppingOffMap(String source) {
        return withCopyOf(
                source,
                was -> new Copy(source, was.urls, was.through, was.alike, was.feed, was.offMapTick, true, null));
    }

    public Tenure releasing(String standby, long number) {
        return enlistment != null
                        && enlistment.standby().equals(standby)
                        && enlistment.number() <= number
                        && !enlistment.forced()
                ? new Tenure(role, firstTick, knownFrom, limit, copy, null)
                : this;
    }

    /** After a handover. The ticks before the first go on being copied. */
    public Tenure succeeding(long first) {
        return new Tenure(Role.OWNING, first, knownFrom, null, copy, null);
    }

    /** Without a word from the predecessor, of which no more is expected. */
    public Tenure replacing(long first, long wholeFrom) {
        Copy ended = copy == null ? null : copy.reaching(first - 1, copy.alike(), null);
        return new Tenure(Role.OWNING, first, wholeFrom, null, ended, null);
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
                                limit.urls().stream().map(URI::create).toList()),
                enlistment == null || !mayBeReplaced()
                        ? null
                        : new LogDescription.Forcible(enlistment.standby(), enlistment.through()),
                copies());
    }

    private Tenure withCopyOf(String source, UnaryOperator<Copy> step) {
        return role == Role.FOLLOWING && copy != null && copy.source().equals(source)
                ? new Tenure(role, firstTick, knownFrom, limit, step.apply(copy), enlistment)
                : this;
    }

    private Tenure with(Role next, @Nullable Limit changed) {
        return new Tenure(next, firstTick, knownFrom, changed, copy, enlistment);
    }
}
