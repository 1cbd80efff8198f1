package io.tailwatch.kafka;

import io.tailwatch.model.Schedule;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Holds each device's newest late position for the oldest open tick. It lets go only just before that tick closes, since
 * the first position stored wins, and a timely or newer one may yet come. Not thread-safe.
 */
final class Carrier {
    /** The time that a position is given to be saved in. */
    private static final long MARGIN_MILLIS = 300;

    private final long limitMillis;
    private final Consumer<Position> refuseAsLate;
    private final Map<Long, Long> newestMillis = new HashMap<>();
    private final Map<Long, Position> held = new HashMap<>();
    private long tick = Long.MIN_VALUE;
    private long prunedAtMillis;

    Carrier(long limitMillis, Consumer<Position> refuseAsLate) {
        this.limitMillis = limitMillis;
        this.refuseAsLate = refuseAsLate;
    }

    /** Moves on to the oldest tick that has time left, and gives what is due with its tick. Call it before {@link #takes}. */
    void advance(Schedule schedule, long nowMillis, BiConsumer<Long, Position> send) {
        long margin = Math.min(MARGIN_MILLIS, schedule.closeDelayMillis() + schedule.tickMillis());
        long open = schedule.lastClosedAt(nowMillis + margin) + 1;
        if (open <= tick) {
            return;
        }
        long into = Math.max(tick, schedule.lastClosedAt(nowMillis) + 1);
        for (Position position : held.values()) {
            if (nowMillis - position.millis() > limitMillis + schedule.tickMillis() + margin) {
                refuseAsLate.accept(position);
            } else {
                send.accept(into, position);
            }
        }
        held.clear();
        tick = open;
        if (nowMillis - prunedAtMillis > limitMillis) {
            newestMillis.values().removeIf(millis -> nowMillis - millis > limitMillis);
            prunedAtMillis = nowMillis;
        }
    }

    /** False if the position is to be sent for its own tick, whatever becomes of it there. */
    boolean takes(Position position, Schedule schedule, long nowMillis) {
        // A time that is far ahead must not make all of a device's others look old.
        if (limitMillis == 0
                || nowMillis - position.millis() > limitMillis
                || schedule.tickAt(position.millis()) > schedule.tickAt(nowMillis) + 2) {
            return false;
        }
        if (position.millis() <= newestMillis.getOrDefault(position.vehicle(), Long.MIN_VALUE)) {
            return false;
        }
        newestMillis.put(position.vehicle(), position.millis());
        boolean late = schedule.tickAt(position.millis()) < tick;
        Position older = late ? held.put(position.vehicle(), position) : held.remove(position.vehicle());
        if (older != null) {
            refuseAsLate.accept(older);
        }
        return late;
    }

    Collection<Position> held() {
        return held.values();
    }
}
