package io.tailwatch.kafka;

import io.tailwatch.model.Schedule;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * Holds each device's newest position, if the cluster has called it late, for the oldest open tick. It lets go only just before that tick closes, since
 * the first position stored wins, and a timely or newer one may yet come. Not thread-safe.
 */
final class Carrier {
    /** The time that a position is given to be saved in. */
    private static final long MARGIN_MILLIS = 300;

    /** @param taken whether that position has been held, so that a repeat is not carried again */
    private record Newest(long millis, boolean taken) {}

    private final long limitMillis;
    private final Consumer<Position> refuseAsLate;
    private final Map<Long, Newest> newest = new HashMap<>();
    private final Map<Long, Position> held = new HashMap<>();
    private final Map<Long, Long> lastFilledTick = new HashMap<>();
    private long tick = Long.MIN_VALUE;
    private long prunedAtMillis;

    Carrier(long limitMillis, Consumer<Position> refuseAsLate) {
        this.limitMillis = limitMillis;
        this.refuseAsLate = refuseAsLate;
    }

    /** Moves on to the oldest tick that has time left, and gives what is due with its tick. */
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
                lastFilledTick.put(position.vehicle(), into);
            }
        }
        held.clear();
        tick = open;
        if (nowMillis - prunedAtMillis > limitMillis) {
            newest.values().removeIf(one -> nowMillis - one.millis > limitMillis);
            lastFilledTick.values().removeIf(filled -> filled < schedule.tickAt(nowMillis - limitMillis));
            prunedAtMillis = nowMillis;
        }
    }

    /** Is told of each position that is sent for its own tick. */
    void see(Position position, Schedule schedule, long nowMillis) {
        // A time that is far ahead must not make all of a device's others look old.
        if (limitMillis == 0
                || nowMillis - position.millis() > limitMillis
                || schedule.tickAt(position.millis()) > schedule.tickAt(nowMillis) + Schedule.MAX_TICKS_AHEAD) {
            return;
        }
        Newest before = newest.get(position.vehicle());
        if (before == null || before.millis < position.millis()) {
            newest.put(position.vehicle(), new Newest(position.millis(), false));
            Position older = held.remove(position.vehicle());
            if (older != null) {
                refuseAsLate.accept(older);
            }
        }
    }

    /** Whether its tick may hold an earlier position of the device. The cluster then compares the two, and never says late. */
    boolean mayHaveFilledTickOf(Position position, Schedule schedule) {
        return schedule.tickAt(position.millis()) <= lastFilledTick.getOrDefault(position.vehicle(), Long.MIN_VALUE);
    }

    /** Is offered each that has come back late. False if it stays so. */
    boolean takes(Position position, long nowMillis) {
        boolean takes = nowMillis - position.millis() <= limitMillis
                && newest.replace(
                        position.vehicle(), new Newest(position.millis(), false), new Newest(position.millis(), true));
        if (takes) {
            held.put(position.vehicle(), position);
        }
        return takes;
    }

    void forget(Predicate<SinkRecord> isGone) {
        for (Position position : List.copyOf(held.values())) {
            if (isGone.test(position.record())) {
                held.remove(position.vehicle());
                newest.remove(position.vehicle());
            }
        }
    }

    Collection<Position> held() {
        return held.values();
    }
}
