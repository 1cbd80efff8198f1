package io.tailwatch.gateway.http.positions;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.model.fix.OwnTime;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.Objects;

/**
 * What a batch's own times decide. A fix that is too old is kept from the log. Of a vehicle's other fixes the newest counts. The log saves
 * the first that it is given, so that one and the newest change places on the way there, and their outcomes change back. So a repeat
 * gets the same outcomes.
 */
final class FixTimes {
    static final FixTimes NONE = new FixTimes(new BatchTime(0, Schedule.MANUAL, BatchTime.STRICT), new double[0]);

    private final BatchTime batchTime;
    private final double[] shares;
    private final BitSet tooOld = new BitSet(0);
    private final Int2IntMap newestByFirst = new Int2IntOpenHashMap(0);

    private FixTimes(BatchTime batchTime, double[] shares) {
        this.batchTime = batchTime;
        this.shares = shares;
    }

    /**
     * Changes the points to those for the log. A fix without a time is compared with none, so the earlier of those two counts.
     *
     * @param shares each position's {@link OwnTime#shareOfTick}
     */
    static FixTimes arrange(PositionBatch batch, long[] points, BatchTime batchTime, double[] shares) {
        FixTimes times = new FixTimes(batchTime, shares);
        Long2IntMap firstByVehicle = new Long2IntOpenHashMap(points.length);
        firstByVehicle.defaultReturnValue(-1);
        for (int i = 0; i < points.length; i++) {
            if (points[i] != Point.NONE && batchTime.isTooOld(shares[i])) {
                points[i] = Point.NONE;
                times.tooOld.set(i);
            }
            int first = points[i] == Point.NONE ? -1 : firstByVehicle.putIfAbsent(batch.vehicles()[i], i);
            if (first >= 0
                    && Objects.equals(batch.name(first), batch.name(i))
                    && times.isBetter(shares[i], shares[times.newestByFirst.getOrDefault(first, first)])) {
                times.newestByFirst.put(first, i);
            }
        }
        for (Int2IntMap.Entry pair : times.newestByFirst.int2IntEntrySet()) {
            long older = points[pair.getIntKey()];
            points[pair.getIntKey()] = points[pair.getIntValue()];
            points[pair.getIntValue()] = older;
        }
        return times;
    }

    boolean isStrict() {
        return batchTime.isStrict();
    }

    private boolean isBetter(double share, double other) {
        if (Double.isNaN(share) || Double.isNaN(other)) {
            return false;
        }
        return batchTime.includes(share) == batchTime.includes(other) ? share > other : batchTime.includes(share);
    }

    /** Turns the outcomes of the arranged points into those of the fixes that were sent. */
    byte[] asSent(byte[] outcomes) {
        if (newestByFirst.isEmpty() && tooOld.isEmpty()) {
            return outcomes;
        }
        byte[] sent = outcomes.clone();
        for (Int2IntMap.Entry pair : newestByFirst.int2IntEntrySet()) {
            sent[pair.getIntKey()] = outcomes[pair.getIntValue()];
            sent[pair.getIntValue()] = outcomes[pair.getIntKey()];
        }
        tooOld.stream().forEach(index -> sent[index] = Outcome.LATE.code());
        return sent;
    }

    /** From the time of each accepted fix that states one until its tick closes. */
    DoubleSummaryStatistics millisToClose(byte[] outcomes) {
        var millis = new DoubleSummaryStatistics();
        Schedule schedule = batchTime.schedule();
        for (int i = 0; i < shares.length && !schedule.manual(); i++) {
            if (outcomes[i] == Outcome.ACCEPTED.code() && !Double.isNaN(shares[i])) {
                millis.accept(
                        Math.max(0, (1 - shares[i]) * (double) schedule.tickMillis() + schedule.closeDelayMillis()));
            }
        }
        return millis;
    }
}
