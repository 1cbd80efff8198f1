package io.tailwatch.client;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.fix.BatchTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each fix that comes the earliest tick that is still open, is not before the fix's own, and lies between those of its vehicle's
 * older and newer fixes. So the cluster refuses none for its order. Once a vehicle's fixes have overtaken each other, it also leaves
 * ticks free for those that seem to be on their way, as a jitter buffer does. Not thread-safe. See journal/fixes-as-they-come.md.
 */
public final class TickChooser {
    /** For a fix that no open tick is left for, between its vehicle's others. */
    public static final long NONE = -1;

    /** A tick that closes sooner is taken for closed. */
    private static final long TRANSIT_MILLIS = 200;

    /** No fix is awaited for longer after it was made, since its vehicle's newer ones wait too. */
    private static final long MOST_PATIENCE_MILLIS = 4500;

    /** The share of a vehicle's patience that is left after each fix that comes in order. */
    private static final double PATIENCE_KEPT = 0.995;

    /** The weight of a longer gap in a vehicle's period. Most are fixes that have not come yet. */
    private static final double LONGER_GAP_WEIGHT = 1.0 / 16;

    private record Placed(long timeMillis, long tick) {}

    private final long maxAgeMillis;

    /** Two generations, of which the older is dropped once any fix that it could turn away is too old. */
    private Map<Long, Track> recent = new HashMap<>();

    private Map<Long, Track> earlier = new HashMap<>();
    private long turnMillis;
    private long tickMillis;

    public TickChooser(Duration maxAge) {
        CoordinateBatch.checkMaxAge(maxAge);
        maxAgeMillis = maxAge.toMillis();
    }

    /**
     * A vehicle's latest fix gets the same tick again, and so does any whose tick is open. One that is too old or too far ahead gets a
     * tick that refuses it. Any other's tick may be too far ahead to be sent at once.
     */
    public long choose(long vehicle, long timeMillis, Schedule schedule, long nowMillis) {
        forgetOld(schedule, nowMillis);
        Track track = recent.get(vehicle);
        if (track == null) {
            track = earlier.getOrDefault(vehicle, new Track());
            recent.put(vehicle, track);
        }
        return track.place(timeMillis, schedule, nowMillis);
    }

    /** Frees the tick of a fix that the cluster has found invalid. */
    void withdraw(long vehicle, long timeMillis) {
        Track track = recent.getOrDefault(vehicle, earlier.get(vehicle));
        if (track != null) {
            track.placed.removeIf(fix -> fix.timeMillis == timeMillis);
        }
    }

    /** Whether no tick that the cluster takes now can have a fix of this time. */
    boolean isFromTheFuture(long timeMillis, Schedule schedule, long nowMillis) {
        return firstTickFor(timeMillis, schedule, nowMillis) > schedule.tickAt(nowMillis) + Schedule.MAX_TICKS_AHEAD;
    }

    /** Its own, unless that is early and the running tick allows for a clock that is so far ahead. */
    private long firstTickFor(long timeMillis, Schedule schedule, long nowMillis) {
        long own = schedule.tickAt(timeMillis);
        long running = schedule.tickAt(nowMillis);
        boolean countsNow = own > running + Schedule.MAX_TICKS_AHEAD
                && schedule.tickAt(timeMillis - new BatchTime(running, schedule, maxAgeMillis).mostAheadMillis())
                        <= running;
        return countsNow ? running : own;
    }

    private void forgetOld(Schedule schedule, long nowMillis) {
        // A cluster that was restored with another length of tick has other numbers.
        if (schedule.tickMillis() != tickMillis) {
            tickMillis = schedule.tickMillis();
            earlier.clear();
            recent.clear();
        }
        long ofUse =
                maxAgeMillis + schedule.closeDelayMillis() + (Schedule.MAX_TICKS_AHEAD + 2) * schedule.tickMillis();
        if (Math.abs(nowMillis - turnMillis) > ofUse) {
            earlier = recent;
            recent = new HashMap<>(2 * earlier.size());
            turnMillis = nowMillis;
        }
    }

    private static long oldestOpen(Schedule schedule, long millis) {
        return schedule.lastClosedAt(millis + TRANSIT_MILLIS) + 1;
    }

    /** One vehicle's fixes. */
    private final class Track {
        /** In order of both time and tick, from the last whose tick has closed. */
        private final List<Placed> placed = new ArrayList<>(2);

        /** How late its overtaken fixes have come. */
        private double patienceMillis;

        private double periodMillis = Double.POSITIVE_INFINITY;

        long place(long timeMillis, Schedule schedule, long nowMillis) {
            long open = oldestOpen(schedule, nowMillis);
            while (placed.size() > 1 && placed.get(1).tick < open) {
                placed.remove(0);
            }
            int at = placed.size();
            while (at > 0 && placed.get(at - 1).timeMillis > timeMillis) {
                at--;
            }
            if (at > 0 && placed.get(at - 1).timeMillis == timeMillis) {
                return placed.get(at - 1).tick;
            }
            long own = firstTickFor(timeMillis, schedule, nowMillis);
            long running = schedule.tickAt(nowMillis);
            long tick = Math.max(Math.max(own, open), at == 0 ? 0 : placed.get(at - 1).tick + 1);
            boolean isOvertaken = at < placed.size();
            if (isOvertaken) {
                learnFromOvertaken(timeMillis, placed.get(at).timeMillis, schedule, nowMillis);
            }
            // A clock that is far ahead must not take its vehicle's ticks along.
            long ticksAhead = schedule.tickAt(timeMillis) - own;
            long awaitedUntil = schedule.tickAt(timeMillis + (long) patienceMillis) - ticksAhead;
            if (tick > (isOvertaken ? placed.get(at).tick - 1 : Math.max(awaitedUntil, running + 1))) {
                return NONE;
            }
            if (isFromTheFuture(timeMillis, schedule, nowMillis)
                    || !schedule.allowsAge(tick, timeMillis, maxAgeMillis)) {
                return tick;
            }
            if (!isOvertaken && at > 0) {
                long gapMillis = timeMillis - placed.get(at - 1).timeMillis;
                tick = Math.max(tick, Math.min(awaitedUntil, afterMissing(timeMillis, gapMillis, schedule, open)));
                notePeriod(gapMillis, schedule);
                patienceMillis *= PATIENCE_KEPT;
            }
            placed.add(at, new Placed(timeMillis, tick));
            return tick;
        }

        /** The first tick that leaves one for each fix that the gap before this one lacks, for as long as that is awaited. */
        private long afterMissing(long timeMillis, long gapMillis, Schedule schedule, long open) {
            long tick = open;
            for (long before = 1; before < Math.round((double) gapMillis / periodMillis); before++) {
                long last = oldestOpen(schedule, timeMillis + (long) (patienceMillis - (double) before * periodMillis));
                if (last < open || patienceMillis == 0) {
                    break;
                }
                tick = Math.max(tick, last + before);
            }
            return tick;
        }

        private void learnFromOvertaken(long timeMillis, long nextMillis, Schedule schedule, long nowMillis) {
            if (nowMillis - timeMillis <= maxAgeMillis) {
                long most = Math.min(MOST_PATIENCE_MILLIS, maxAgeMillis);
                patienceMillis = Math.max(patienceMillis, (double) Math.min(most, nowMillis - timeMillis));
                periodMillis =
                        Math.min(periodMillis, (double) Math.max(nextMillis - timeMillis, schedule.tickMillis()));
            }
        }

        private void notePeriod(long gapMillis, Schedule schedule) {
            double gap = (double) Math.max(gapMillis, schedule.tickMillis());
            periodMillis = gap > periodMillis ? periodMillis + LONGER_GAP_WEIGHT * (gap - periodMillis) : gap;
        }
    }
}
