package io.tailwatch.gateway.http.positions;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.model.fix.OwnTime;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * What a batch's own times decide. A fix that is too old is kept from the log, unless it may be a repeat of one in an earlier tick. Of a vehicle's other fixes the newest counts. The log saves
 * the first that it can, so it is given them newest first, and their outcomes change back. So a repeat gets the same outcomes.
 * With a greatest age the times go to the log too, which keeps each vehicle's in order.
 */
final class FixTimes {
    static final FixTimes NONE = new FixTimes(new BatchTime(0, Schedule.MANUAL, BatchTime.STRICT), new double[0]);

    private final BatchTime batchTime;
    private final double[] shares;
    private final BitSet tooOld = new BitSet(0);

    /** For each position that the log is given, its index as sent. Empty if none has moved. */
    private int[] origins = {};

    private long[] stamps = Stamp.NO_STAMPS;

    private FixTimes(BatchTime batchTime, double[] shares) {
        this.batchTime = batchTime;
        this.shares = shares;
    }

    /**
     * Changes the points to those for the log. A fix without a time is compared with none, and keeps its place.
     *
     * @param shares each position's {@link OwnTime#shareOfTick}
     * @param namesTick if not, an earlier tick may have its fixes already. Only the log knows how old those are, since it outlasts any outage.
     */
    static FixTimes arrange(
            PositionBatch batch, long[] points, BatchTime batchTime, double[] shares, boolean namesTick) {
        FixTimes times = new FixTimes(batchTime, shares);
        Stamp.Kind kind = namesTick ? Stamp.Kind.FOR_ITS_TICK : Stamp.Kind.FOR_ANY_TICK;
        Long2IntMap firstByVehicle = new Long2IntOpenHashMap(points.length);
        firstByVehicle.defaultReturnValue(-1);
        Int2ObjectMap<IntList> rivalsByFirst = new Int2ObjectOpenHashMap<>(0);
        for (int i = 0; i < points.length; i++) {
            if (points[i] == Point.NONE || Double.isNaN(shares[i])) {
                continue;
            }
            if (!batchTime.isTooOld(shares[i])) {
                times.stamp(i, kind);
            } else if (namesTick || !times.stamp(i, Stamp.Kind.TOO_OLD)) {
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
            times.stamps = Stamp.select(times.stamps, times.origins);
        }
        return times;
    }

    /** Says whether it could. A manual clock's ticks may be too large to have times. */
    private boolean stamp(int index, Stamp.Kind kind) {
        if (isStrict()
                || batchTime.tick() >= Stamp.MOST_MILLIS / batchTime.schedule().tickMillis()) {
            return false;
        }
        stamps = stamps.length == 0 ? new long[shares.length] : stamps;
        stamps[index] = Stamp.of(batchTime.millisAt(shares[index]), kind);
        return stamps[index] != Stamp.NONE;
    }

    /** For the arranged points. */
    long[] stamps() {
        return stamps;
    }

    /** Of two names with one number the later is refused, so its fixes stay behind. */
    private void putBestFirst(IntList rivals, PositionBatch batch) {
        String firstName = rivals.intStream()
                .mapToObj(batch::name)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        List<Integer> sorted = new ArrayList<>(rivals);
        sorted.sort(
                Comparator.comparing((Integer i) -> batch.name(i) != null && !Objects.equals(batch.name(i), firstName))
                        .thenComparing(i -> !batchTime.includes(shares[i]))
                        .thenComparingDouble(i -> -shares[i]));
        for (int i = 0; i < rivals.size(); i++) {
            origins[rivals.getInt(i)] = sorted.get(i);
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
