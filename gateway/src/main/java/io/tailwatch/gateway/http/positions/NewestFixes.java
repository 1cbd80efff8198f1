package io.tailwatch.gateway.http.positions;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Objects;

/**
 * Of a vehicle's fixes in one batch, the newest counts. The log saves the first that it is given, so that one and the newest
 * change places on the way there, and their outcomes change back. Every outcome is then the log's own, also of a repeat.
 */
final class NewestFixes {
    static final NewestFixes NONE = new NewestFixes();

    private final Int2IntMap newestByFirst = new Int2IntOpenHashMap();

    private NewestFixes() {}

    /**
     * Reorders the points. A fix without a time is compared with none, so the earlier of those two counts.
     *
     * @param times each position's {@link OwnTime#shareOfTick}
     */
    static NewestFixes putFirst(PositionBatch batch, long[] points, double[] times) {
        NewestFixes moved = new NewestFixes();
        Long2IntMap firstByVehicle = new Long2IntOpenHashMap(points.length);
        firstByVehicle.defaultReturnValue(-1);
        for (int i = 0; i < points.length; i++) {
            int first = points[i] == Point.NONE ? -1 : firstByVehicle.putIfAbsent(batch.vehicles()[i], i);
            if (first >= 0
                    && Objects.equals(batch.name(first), batch.name(i))
                    && isBetter(times[i], times[moved.newestByFirst.getOrDefault(first, first)])) {
                moved.newestByFirst.put(first, i);
            }
        }
        for (Int2IntMap.Entry pair : moved.newestByFirst.int2IntEntrySet()) {
            long older = points[pair.getIntKey()];
            points[pair.getIntKey()] = points[pair.getIntValue()];
            points[pair.getIntValue()] = older;
        }
        return moved;
    }

    /** One that fits only by the slack belongs to a tick beside this one. */
    private static boolean isBetter(double time, double other) {
        if (Double.isNaN(time) || Double.isNaN(other)) {
            return false;
        }
        return isInside(time) == isInside(other) ? time > other : isInside(time);
    }

    private static boolean isInside(double time) {
        return time >= 0 && time < 1;
    }

    byte[] inOrderSent(byte[] outcomes) {
        if (newestByFirst.isEmpty()) {
            return outcomes;
        }
        byte[] sent = outcomes.clone();
        for (Int2IntMap.Entry pair : newestByFirst.int2IntEntrySet()) {
            sent[pair.getIntKey()] = outcomes[pair.getIntValue()];
            sent[pair.getIntValue()] = outcomes[pair.getIntKey()];
        }
        return sent;
    }
}
