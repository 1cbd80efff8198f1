package io.tailwatch.gateway.http.positions;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.model.fix.OwnTime;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What a batch's own times decide. A fix that is too old is kept from the log. Of a vehicle's other fixes the newest counts. The log saves
 * the first that it can, so it is given them newest first, and their outcomes change back. So a repeat gets the same outcomes.
 */
final class FixTimes {
    static final FixTimes NONE = new FixTimes(new BatchTime(0, Schedule.MANUAL, BatchTime.STRICT), new double[0]);

    private final BatchTime batchTime;
    private final double[] shares;
    private final BitSet tooOld = new BitSet(0);

    /** For each position that the log is given, its index as sent. Empty if none has moved. */
    private int[] origins = {};

    private FixTimes(BatchTime batchTime, double[] shares) {
        this.batchTime = batchTime;
        this.shares = shares;
    }

    /**
     * Changes the points to those for the log. A fix without a time is compared with none, and keeps its place.
     *
     * @param shares each position's {@link OwnTime#shareOfTick}
     */
    static FixTimes arrange(PositionBatch batch, long[] points, BatchTime batchTime, double[] shares) {
        FixTimes times = new FixTimes(batchTime, shares);
        Long2IntMap firstByVehicle = new Long2IntOpenHashMap(points.length);
        firstByVehicle.defaultReturnValue(-1);
        Int2ObjectMap<IntList> rivalsByFirst = new Int2ObjectOpenHashMap<>(0);
        for (int i = 0; i < points.length; i++) {
            if (points[i] == Point.NONE || Double.isNaN(shares[i])) {
                continue;
            }
            if (batchTime.isTooOld(shares[i])) {
                points[i] = Point.NONE;
                times.tooOld.set(i);
                continue;
            }
            int first = firstByVehicle.putIfAbsent(batch.vehicles()[i], i);
            if (first >= 0) {
                rivalsByFirst
                        .computeIfAbsent(first, _ -> IntArrayList.of(first))
                        .add(i);
            }
        }
        if (!rivalsByFirst.isEmpty()) {
            times.origins = IntStream.range(0, points.length).toArray();
            rivalsByFirst.values().forEach(rivals -> times.putBestFirst(rivals, batch));
            long[] sent = points.clone();
            Arrays.setAll(points, i -> sent[times.origins[i]]);
        }
        return times;
    }

    /** Of two names with one number the later is refused, so its fixes stay behind. */
    private void putBestFirst(IntList rivals, PositionBatch batch) {
        String firstName = rivals.intStream()
                .mapToObj(batch::name)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        IntList sorted = new IntArrayList(rivals);
        sorted.sort(
                Comparator.comparing((Integer i) -> batch.name(i) != null && !Objects.equals(batch.name(i), firstName))
                        .thenComparing(i -> !batchTime.includes(shares[i]))
                        .thenComparingDouble(i -> -shares[i]));
        for (int i = 0; i < rivals.size(); i++) {
            origins[rivals.getInt(i)] = sorted.getInt(i);
        }
    }

    /** Each name goes with its point, so that one which is refused takes no other's place with it. */
    VehicleNames arranged(VehicleNames sent) {
        return origins.length == 0 ? sent : sent.select(origins);
    }

    boolean isStrict() {
        return batchTime.isStrict();
    }

    /** Turns the outcomes of the arranged points into those of the fixes that were sent. */
    byte[] asSent(byte[] outcomes) {
        if (origins.length == 0 && tooOld.isEmpty()) {
            return outcomes;
        }
        byte[] sent = outcomes.clone();
        for (int i = 0; i < origins.length; i++) {
            sent[origins[i]] = outcomes[i];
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
