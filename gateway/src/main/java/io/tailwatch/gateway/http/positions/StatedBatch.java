package io.tailwatch.gateway.http.positions;

import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Ticks;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.model.fix.FieldMeaning;
import io.tailwatch.model.fix.OwnTime;
import io.tailwatch.model.fix.PositionFields;
import io.tailwatch.model.fix.PositionFields.Field;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import io.tailwatch.roads.StatedPlaces;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a JSON body states, as it is read. A fault in the envelope refuses the request; a fault inside a position makes that one invalid. */
final class StatedBatch {
    static final String MAX_AGE = "max_age_ms";
    static final int MOST_TIMES_A_POSITION = 8;

    private record StatedTime(int index, FieldMeaning meaning, OwnTime time) {}

    private final RoadGraph graph;
    private final Schedule schedule;
    private final PositionBatch.Builder positions = new PositionBatch.Builder(0);
    private final Map<Integer, String> faults = new HashMap<>();

    /** The index and then the tick of each position that has its own. The batch's may come after them. */
    private final LongArrayList ownTicks = new LongArrayList();

    private final List<StatedTime> ownTimes = new ArrayList<>();
    final Map<String, OwnTime> batchTimes = new HashMap<>();

    @Nullable
    Long tick;

    long maxAgeMillis = BatchTime.STRICT;

    /** The positions that have coordinates. They are snapped together at the end, which is twice as quick. */
    private final List<Fix> fixes = new ArrayList<>();

    private final IntArrayList indexOfFix = new IntArrayList();

    // The position being read.
    final PositionFields fields = new PositionFields();
    private final Set<Field> named = EnumSet.noneOf(Field.class);
    private @Nullable String firstFault;
    private int times;

    StatedBatch(RoadGraph graph, Schedule schedule) {
        this.graph = graph;
        this.schedule = schedule;
    }

    /** Gives the tick. */
    long setTick(String text) {
        long stated = tickIn(text);
        tick = stated;
        return stated;
    }

    private static long tickIn(String text) {
        return Numbers.tick("tick", Ticks.timeToDigits(text));
    }

    void setMaxAge(String text) {
        maxAgeMillis = Numbers.whole(MAX_AGE, text, 0, Schedule.LONGEST_MAX_AGE_MILLIS);
    }

    void beginPosition() {
        if (positions.size() == PositionBatch.MAX_SIZE) {
            throw CheckedPositions.tooMany();
        }
        fields.clear();
        named.clear();
        firstFault = null;
        times = 0;
    }

    /** For each that is given to the {@link #fields}, or is null. */
    void noteField(Field field, String name) {
        // These two have several names.
        if (!named.add(field) && field != Field.BEARING && field != Field.SPEED) {
            noteFault(name + " is given twice");
        }
    }

    void noteFault(@Nullable String fault) {
        firstFault = firstFault == null ? fault : firstFault;
    }

    /** @param time null if the field has none */
    void noteTime(FieldMeaning meaning, @Nullable OwnTime time) {
        if (++times > MOST_TIMES_A_POSITION) {
            noteFault("it gives its time more than " + MOST_TIMES_A_POSITION + " times");
        } else if (time != null) {
            ownTimes.add(new StatedTime(positions.size(), meaning, time));
        }
    }

    /** @param text blank if the field has no value */
    void noteOwnTick(String text) {
        if (hasOwnTick()) {
            noteFault("tick is given twice");
        } else if (!text.isBlank()) {
            try {
                long own = tickIn(text);
                ownTicks.add(positions.size());
                ownTicks.add(own);
            } catch (Refusal refusal) {
                noteFault(refusal.getMessage());
            }
        }
    }

    private boolean hasOwnTick() {
        return !ownTicks.isEmpty() && ownTicks.getLong(ownTicks.size() - 2) == positions.size();
    }

    void endPosition() {
        String fault = firstFault == null ? StatedPlaces.fault(fields, graph) : firstFault;
        if (fault != null) {
            addInvalid(fault);
        } else if (!fields.isOnEdge()) {
            fixes.add(Fix.of(fields));
            indexOfFix.add(positions.size());
            positions.add(fields.vehicle(), fields.name(), 0, 0);
        } else if (((fields.edgeId() | fields.offsetDm()) & ~(long) Integer.MAX_VALUE) != 0) {
            addInvalid(CheckedPositions.whyOff(graph, fields.edgeId(), fields.offsetDm()));
        } else {
            positions.add(fields.vehicle(), fields.name(), (int) fields.edgeId(), (int) fields.offsetDm());
        }
    }

    private void addInvalid(String detail) {
        faults.put(positions.size(), detail);
        positions.add(0, 0, 0);
    }

    /**
     * Only a batch with coordinates waits for the snapper.
     *
     * @param runningTick for a batch that names none
     */
    CompletableFuture<CheckedPositions> place(
            CompletableFuture<Snapper> snapper, Supplier<CompletableFuture<Long>> runningTick) {
        Long stated = tick;
        if (stated == null && maxAgeMillis == BatchTime.STRICT) {
            throw new Refusal(400, "tick is missing; only a batch with " + MAX_AGE + " may leave it out");
        }
        PositionBatch batch = positions.build();
        long[] points = fixes.size() == batch.size()
                ? new long[batch.size()]
                : graph.points(batch.edgeIds(), batch.offsetsDm());
        CompletableFuture<long[]> placed = fixes.isEmpty()
                ? CompletableFuture.completedFuture(points)
                : snapper.thenApply(ready -> snap(ready, points));
        return placed.thenCompose(_ -> stated == null ? runningTick.get() : CompletableFuture.completedFuture(stated))
                .thenApply(known -> checked(known, batch, points, stated != null));
    }

    private long[] snap(Snapper snapper, long[] points) {
        long[] snapped = snapper.snapAll(fixes);
        for (int i = 0; i < snapped.length; i++) {
            points[indexOfFix.getInt(i)] = snapped[i];
            if (snapped[i] == Point.NONE) {
                faults.put(indexOfFix.getInt(i), whyNotSnapped(fixes.get(i)));
            }
        }
        return points;
    }

    private String whyNotSnapped(Fix fix) {
        return graph.whyNoSnapping().isPresent()
                ? "lat and lon cannot be snapped to this graph's curved edges; give edge and offset_m"
                : "no road within 50 m of lat " + fix.lat() + ", lon " + fix.lon();
    }

    private CheckedPositions checked(long tick, PositionBatch read, long[] points, boolean namesTick) {
        BatchTime batchTime = new BatchTime(tick, schedule, maxAgeMillis);
        checkTicks(batchTime);
        double[] shares = sharesOfTick(batchTime);
        var batch = new PositionBatch(tick, read.vehicles(), read.edgeIds(), read.offsetsDm(), read.names());
        CheckedPositions all = CheckedPositions.of(batch, VehicleNames.of(batch.names()), points, faults, graph);
        return shares.length == 0 ? all : all.withTimes(batch, batchTime, shares, namesTick);
    }

    private void checkTicks(BatchTime batchTime) {
        batchTimes.forEach((name, time) -> {
            String fault = time.faultOnBatch(batchTime);
            if (fault != null) {
                throw new Refusal(400, "the batch's " + name + " " + fault);
            }
        });
        for (int i = 0; i < ownTicks.size(); i += 2) {
            long own = ownTicks.getLong(i + 1);
            if (own != batchTime.tick()) {
                faults.putIfAbsent(
                        (int) ownTicks.getLong(i),
                        "its own tick, " + own + ", differs from that of its batch, " + batchTime.tick());
            }
        }
    }

    /** Notes the faults of the times that have none. Empty if times decide nothing. */
    private double[] sharesOfTick(BatchTime batchTime) {
        double[] shares = new double[ownTimes.isEmpty() && batchTime.isStrict() ? 0 : positions.size()];
        Arrays.fill(shares, Double.NaN);
        for (StatedTime own : ownTimes) {
            double share = own.time().shareOfTick(batchTime);
            String fault = Double.isNaN(share) ? own.time().fault(own.meaning(), batchTime) : null;
            if (fault != null) {
                faults.putIfAbsent(own.index(), fault);
            }
            // Of a position's times the earliest is the fix's, and a later one is when the device sent it.
            if (Double.isNaN(shares[own.index()]) || share < shares[own.index()]) {
                shares[own.index()] = share;
            }
        }
        return shares;
    }
}
