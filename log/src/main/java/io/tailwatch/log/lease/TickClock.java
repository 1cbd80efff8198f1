package io.tailwatch.log.lease;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.AwaitedResults;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.detector.DetectorTimes;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Which ticks have closed, as one server sees it. On the wall clock that follows from the majority's time, within the {@link Tenure}. On the manual clock a
 * client closes them, through the control group, and no tick has a time. Thread-safe.
 */
public final class TickClock {
    public static final long NEVER = Long.MAX_VALUE;

    private static final long LEASE_MILLIS = 30_000;
    private static final long STANDSTILL_MILLIS = 10_000;

    private final Schedule schedule;
    private final Liveness liveness;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final AtomicLong closedByClient = new AtomicLong(-1);
    private volatile long published = -1;
    private volatile long firstNamed = -1;
    private volatile Lease lease = Lease.NONE;

    public TickClock(Schedule schedule, Liveness liveness) {
        this.schedule = schedule;
        this.liveness = liveness;
    }

    public Schedule schedule() {
        return schedule;
    }

    public boolean manual() {
        return schedule.manual();
    }

    /** The newest tick that should be closed by now, or -1. Shard leaders seal up to it. */
    public long closed() {
        return manual()
                ? closedByClient.get()
                : Math.min(
                        schedule.lastClosedAt(liveness.nowMillis()),
                        lease.tenure().lastToClose());
    }

    /** Whether the next tick may never close, as after a handover or on a standby whose source is gone. */
    public boolean mayStandStill() {
        return manual() || millisSinceClose(closed() + 1) >= STANDSTILL_MILLIS;
    }

    /** The newest tick whose results may have gone out, or -1. */
    public long published() {
        return manual() ? published : closed();
    }

    /**
     * The tick that the log ages by: it keeps what later and resumable results need. Like the control group's memory of
     * queries and generations, it stands still while no tick is fixed.
     */
    public long released() {
        return manual()
                ? Math.min(published - Schedule.KEPT_TICKS, AwaitedResults.oldest(liveness)) + Schedule.KEPT_TICKS
                : Math.min(closed(), lease.fixedThrough());
    }

    /** The Unix time that is so long after the tick's close, or {@link #NEVER}. */
    public long afterClose(long tick, long millis) {
        return manual() ? NEVER : closeMillis(tick) + millis;
    }

    /** 0 on the manual clock. */
    public long millisSinceClose(long tick) {
        return manual() ? 0 : liveness.nowMillis() - closeMillis(tick);
    }

    /** The newest closed tick whose time for searching has begun. No earlier one is worth beginning. */
    public long due() {
        long tick = closed();
        while (!manual() && lease.tenure().copy() != null && millisSinceClose(tick) < 0) {
            tick--;
        }
        return tick;
    }

    private long closeMillis(long tick) {
        return lease.tenure().searchableMillis(schedule, tick);
    }

    /** Takes the control group's news, which only the manual clock needs. */
    public void advance(long closedTick, long publishedTick) {
        if (manual()) {
            hearOfClose(closedTick);
            published = publishedTick;
            listeners.forEach(Runnable::run);
        }
    }

    /** By this server's newest view of the control log. */
    public Lease lease() {
        return lease;
    }

    /** Wall clock: whether the tick is the group's own by that view, and may be taken. */
    public boolean isLeased(Lease view, int group, long tick) {
        return view.lets(group, tick) && tick <= lastLeased(view, group);
    }

    /** Wall clock: the last tick that a shard's group may accept or seal by that view. */
    public long lastLeased(Lease view, int group) {
        long ofOwnTicks = Math.min(
                view.fixedThrough() + leasedTicks(schedule), view.tenure().lastToHold(schedule));
        return Math.min(view.lastTick(group), Math.max(ofOwnTicks, view.tenure().firstTick() - 1));
    }

    /**
     * Wall clock: how much of a {@link Lease} the shards use for the cluster's own ticks. A lost shard is renewed only beyond
     * that, so long ticks get fewer. It always reaches the ticks for which a position may come early.
     */
    public static int leasedTicks(Schedule schedule) {
        return Math.clamp(Math.ceilDiv(LEASE_MILLIS, schedule.tickMillis()), Schedule.MAX_TICKS_AHEAD + 1, Lease.TICKS);
    }

    public void grant(Lease newest) {
        boolean copied = lease.tenure().copies()
                && newest.tenure().lastToClose() > lease.tenure().lastToClose();
        boolean unlimited = lease.tenure().limit() != null && newest.tenure().limit() == null;
        lease = newest;
        if (copied || unlimited) {
            listeners.forEach(Runnable::run);
        }
    }

    /** Takes the tick that is the manual clock's current one until the first close, or -1. */
    public void nameFirst(long tick) {
        firstNamed = tick;
    }

    /** Calls the listener, which must not block, at each close that no time foretells. */
    public void onUnscheduledClose(Runnable listener) {
        listeners.add(listener);
    }

    /** What a request carries to another server, whose own view may lag. Only a leader's own time closes a tick of the wall clock. */
    public long toldClosed() {
        return closedByClient.get();
    }

    public void hearOfClose(long toldClosed) {
        closedByClient.accumulateAndGet(toldClosed, Math::max);
    }

    public long millisUntilCloseOf(long tick) {
        return manual() || tick > lease.tenure().lastToClose()
                ? NEVER
                : schedule.closeMillis(tick) - liveness.nowMillis();
    }

    /** Whether the tick is further ahead than the wall clock would allow, whose current tick is up to two after the closed one. */
    public boolean isFarAhead(long tick) {
        long closed = closedByClient.get();
        return manual() && tick - Schedule.MAX_TICKS_AHEAD - 2 > (closed < 0 ? firstNamed - 1 : closed);
    }

    /** Until the manual clock's first close, any number of ticks before its current one are open too. */
    public boolean isBeforeFirstNamed(long tick) {
        return manual() && closedByClient.get() < 0 && tick < firstNamed;
    }

    public boolean isEarly(long tick) {
        return isEarlyAt(tick, liveness.nowMillis());
    }

    private boolean isEarlyAt(long tick, long millis) {
        return !manual() && tick > schedule.tickAt(millis) + Schedule.MAX_TICKS_AHEAD;
    }

    /** Whether only a leap of this server's clock may make the tick seem timely. The time follows no leap of a lease or more. */
    public boolean mayBeEarly(long tick) {
        return isEarlyAt(tick, liveness.nowMillis() - DetectorTimes.LEASE / DetectorTimes.MILLI)
                && liveness.mayBeAhead();
    }
}
