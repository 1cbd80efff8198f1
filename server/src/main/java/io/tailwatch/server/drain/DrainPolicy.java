package io.tailwatch.server.drain;

import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Drain.Cause;
import io.tailwatch.transport.Drain.Work;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;

/**
 * What a slow or full server would give up, and for how long. The dearer a move, the longer the symptom must have lasted.
 * A server that comes and goes does more harm than a dead one, so each relapse doubles the wait before it returns.
 */
final class DrainPolicy {
    /** A region and clients need little of the disk, so one stall of it moves only the leads. */
    private static final long DISK_LASTS_MILLIS = 3_000;

    /** As long as a server may be down before its replicas move. */
    private static final long REPLICAS_AFTER_MILLIS = 25_000;

    /** A slow link or slow cores have by then cost about what it costs busy servers to inherit a region. */
    private static final long DISABLING_AFTER_MILLIS = 2_000;

    /** Of each wait, while the others are short of time. */
    private static final int HASTENED_BY = 4;

    private static final long SHORTEST_WAIT_MILLIS = 2_000;
    private static final long FIRST_WAIT_MILLIS = 10_000;

    private static final long LONGEST_WAIT_MILLIS = 160_000;

    /** A server that is slow only under load shows it again this soon after its return. */
    private static final long RELAPSE_MILLIS = 30_000;

    /** It is the leaving of replicas that makes room on a full disk, and they would fill it again. */
    private static final long FULL_DISK_MILLIS = Duration.ofMinutes(10).toMillis();

    private Cause cause = Cause.NONE;
    private String evidence = "";
    private double worstHarmMillis;
    private long urgentForMillis;
    private long reviewedAt;
    private long firstSeenAt;
    private long lastSeenAt;
    private long fullAt;
    private long waitMillis = FIRST_WAIT_MILLIS;

    DrainPolicy(long nowMillis) {
        lastSeenAt = nowMillis - FULL_DISK_MILLIS;
        fullAt = lastSeenAt;
    }

    /** @param seen what is wrong just now */
    Drain review(Finding seen, long now) {
        if (seen.cause() != Cause.NONE) {
            note(seen, now);
        } else if (now - lastSeenAt >= waitMillis) {
            cause = Cause.NONE;
        }
        reviewedAt = now;
        if (cause == Cause.SLOW_LEADS && now - fullAt >= FULL_DISK_MILLIS) {
            return new Drain(cause, Set.of(Work.LEADS));
        }
        Set<Work> work = EnumSet.noneOf(Work.class);
        long lasted = lastSeenAt - firstSeenAt;
        if (cause != Cause.NONE) {
            work.add(Work.LEADS);
            if ((cause != Cause.SLOW_DISK && cause != Cause.FAILING_DISK) || lasted >= DISK_LASTS_MILLIS) {
                work.addAll(Set.of(Work.REGION, Work.CLIENTS));
            }
        }
        if (now - fullAt < FULL_DISK_MILLIS
                || (cause != Cause.NONE && !cause.isLateness() && lasted >= REPLICAS_AFTER_MILLIS)) {
            work.add(Work.REPLICAS);
        }
        return new Drain(cause, work);
    }

    /** Ends the wait of a server that has been well for a moment, since the others need it. */
    void cutShort(long now) {
        cause = now - lastSeenAt >= SHORTEST_WAIT_MILLIS ? Cause.NONE : cause;
    }

    /** Ends most of the wait, since the others are short of time. */
    void hasten(long now) {
        cause = now - lastSeenAt >= waitMillis / HASTENED_BY ? Cause.NONE : cause;
    }

    /** Whether its region is better off even with servers that have no time for it. */
    boolean isDisabling() {
        return cause.isUrgent() && urgentForMillis >= DISABLING_AFTER_MILLIS;
    }

    /** Since it fell sick. A server that has given up its work shows little. */
    double worstHarmMillis() {
        return cause == Cause.NONE ? 0 : worstHarmMillis;
    }

    /** As it was when the cause was last seen. */
    String evidence() {
        return evidence;
    }

    private void note(Finding finding, long now) {
        Cause seen = finding.cause();
        if (cause == Cause.NONE) {
            // An error shows without any load, so a longer wait would only keep a working disk out of use.
            boolean relapse = seen != Cause.FAILING_DISK && now - lastSeenAt < waitMillis + RELAPSE_MILLIS;
            waitMillis = relapse ? Math.min(2 * waitMillis, LONGEST_WAIT_MILLIS) : FIRST_WAIT_MILLIS;
            firstSeenAt = now;
            worstHarmMillis = 0;
            urgentForMillis = 0;
        }
        // Slow cores or a slow link bring other symptoms with them, and the first names the fault best.
        if (!cause.isUrgent()) {
            cause = seen;
        }
        evidence = seen == cause ? finding.evidence() : evidence;
        worstHarmMillis = Math.max(worstHarmMillis, finding.harmMillis());
        urgentForMillis += seen.isUrgent() && lastSeenAt == reviewedAt ? now - reviewedAt : 0;
        lastSeenAt = now;
        fullAt = seen == Cause.FULL_DISK ? now : fullAt;
    }
}
