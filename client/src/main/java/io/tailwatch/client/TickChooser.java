package io.tailwatch.client;

import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each fix that comes the earliest tick that is still open, is not before the fix's own, and follows its vehicle's last. So two
 * fixes that arrive close together both count, and no vehicle goes back to an older place. Not thread-safe. See
 * journal/fixes-as-they-come.md.
 */
public final class TickChooser {
    /** For a fix that a newer one has overtaken, or whose vehicle has used every tick up to the next. */
    public static final long NONE = -1;

    /** A tick that closes sooner is taken for closed. */
    private static final long TRANSIT_MILLIS = 200;

    private record Last(long timeMillis, long tick) {}

    private final long maxAgeMillis;

    /** Two generations, of which the older is dropped once any fix that it could turn away is too old. */
    private Map<Long, Last> recent = new HashMap<>();

    private Map<Long, Last> earlier = new HashMap<>();
    private long turnMillis;

    public TickChooser(Duration maxAge) {
        CoordinateBatch.checkMaxAge(maxAge);
        maxAgeMillis = maxAge.toMillis();
    }

    /** A vehicle's latest fix gets the same tick again. One that is too old or too far ahead gets a tick that refuses it. */
    public long choose(long vehicle, long timeMillis, Schedule schedule, long nowMillis) {
        forgetOld(schedule, nowMillis);
        Last last = lastOf(vehicle);
        if (last != null && timeMillis <= last.timeMillis) {
            return timeMillis == last.timeMillis ? last.tick : NONE;
        }
        long own = schedule.tickAt(timeMillis);
        long running = schedule.tickAt(nowMillis);
        long oldestOpen = schedule.lastClosedAt(nowMillis + TRANSIT_MILLIS) + 1;
        long tick = Math.max(Math.max(own, oldestOpen), last == null ? 0 : last.tick + 1);
        if (tick > Math.max(own, running + 1)) {
            return NONE;
        }
        if (own <= running + Schedule.MAX_TICKS_AHEAD && schedule.allowsAge(tick, timeMillis, maxAgeMillis)) {
            recent.put(vehicle, new Last(timeMillis, tick));
        }
        return tick;
    }

    private @Nullable Last lastOf(long vehicle) {
        Last last = recent.get(vehicle);
        return last == null ? earlier.get(vehicle) : last;
    }

    private void forgetOld(Schedule schedule, long nowMillis) {
        long ofUse =
                maxAgeMillis + schedule.closeDelayMillis() + (Schedule.MAX_TICKS_AHEAD + 2) * schedule.tickMillis();
        if (Math.abs(nowMillis - turnMillis) > ofUse) {
            earlier = recent;
            recent = new HashMap<>(2 * earlier.size());
            turnMillis = nowMillis;
        }
    }
}
