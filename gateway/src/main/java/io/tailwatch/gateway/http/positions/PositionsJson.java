package io.tailwatch.gateway.http.positions;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.FixQuality;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Ticks;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.PositionFields;
import io.tailwatch.roads.PositionFields.Field;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON body of {@code POST /v1/positions} in one pass. A fault in the envelope refuses the request; a fault
 * inside a position makes that one invalid.
 */
final class PositionsJson {
    /** What a name in a position stands for. Nothing, if it is ignored. */
    private record Meaning(
            String name,
            SerializedString quoted,
            @Nullable Field field,
            OwnTime.Naming asTime,
            @Nullable FixQuality quality) {
        static Meaning of(String name) {
            return new Meaning(
                    name, new SerializedString(name), Field.named(name), OwnTime.naming(name), FixQuality.named(name));
        }
    }

    private record StatedTime(int index, Meaning meaning, OwnTime time) {}

    private static final String MAX_AGE = "max_age_ms";
    private static final int MOST_MEANINGS = 1024;
    private static final int LONGEST_KEPT_NAME = 100;
    private static final int MOST_EXPECTED = 32;
    private static final int MOST_TIMES_A_POSITION = 8;

    /** Shared, since the patterns that a batch's names must pass cost as much as dozens of positions. */
    private static final Map<String, Meaning> MEANINGS = new ConcurrentHashMap<>();

    private static final JsonFactory FACTORY = JsonFactory.builder()
            // Python writes NaN for a missing number, most often in a field that is ignored.
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            // Each field refuses a long number by itself. The parser would refuse the whole batch.
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNumberLength(StreamReadConstraints.DEFAULT_MAX_STRING_LEN)
                    .build())
            .build();

    private final JsonParser in;
    private final RoadGraph graph;
    private final Schedule schedule;
    /** The names of the last position, in order. The next has the same as a rule, and comparing is quicker than looking up. */
    private final @Nullable Meaning[] expected = new Meaning[MOST_EXPECTED];

    private final PositionBatch.Builder positions = new PositionBatch.Builder(0);
    private final Map<Integer, String> faults = new HashMap<>();

    /** The index and then the tick of each position that has its own. The batch's may come after them. */
    private final LongArrayList ownTicks = new LongArrayList();

    private final List<StatedTime> ownTimes = new ArrayList<>();
    private final Map<String, OwnTime> batchTimes = new HashMap<>();
    private long maxAgeMillis = BatchTime.STRICT;

    /** The positions that have coordinates. They are snapped together at the end, which is twice as quick. */
    private final List<Fix> fixes = new ArrayList<>();

    private final IntArrayList indexOfFix = new IntArrayList();

    // The position being read.
    private final PositionFields fields;
    private final Set<Field> named = EnumSet.noneOf(Field.class);

    private PositionsJson(JsonParser in, RoadGraph graph, Schedule schedule) {
        this.in = in;
        this.graph = graph;
        this.schedule = schedule;
        fields = new PositionFields(graph);
    }

    /**
     * Only a body with coordinates waits for the snapper.
     *
     * @param onTick hears the tick that the batch names as soon as it has been read
     * @param runningTick for a batch that names none
     */
    static CompletableFuture<CheckedPositions> read(
            Body json,
            RoadGraph graph,
            Schedule schedule,
            CompletableFuture<Snapper> snapper,
            LongConsumer onTick,
            Supplier<CompletableFuture<Long>> runningTick) {
        try (JsonParser in = FACTORY.createParser(json)) {
            var body = new PositionsJson(in, graph, schedule);
            Long named = body.envelope(onTick);
            PositionBatch batch = body.positions.build();
            long[] points = graph.points(batch.edgeIds(), batch.offsetsDm());
            CompletableFuture<long[]> placed = body.fixes.isEmpty()
                    ? CompletableFuture.completedFuture(points)
                    : snapper.thenApply(ready -> body.snap(ready, points));
            return placed.thenCompose(_ -> named == null ? runningTick.get() : CompletableFuture.completedFuture(named))
                    .thenApply(tick -> body.checked(tick, batch, points));
        } catch (IOException e) {
            throw Refusal.badJson(e);
        }
    }

    /** Returns the tick, if it is named. */
    private @Nullable Long envelope(LongConsumer onTick) throws IOException {
        if (in.nextToken() != JsonToken.START_OBJECT) {
            throw new Refusal(400, "the body must be a JSON object with tick and positions");
        }
        Long tick = null;
        boolean listed = false;
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            in.nextToken();
            if ((name.equals("tick") && tick != null)
                    || (name.equals("positions") && listed)
                    || (name.equals(MAX_AGE) && maxAgeMillis != BatchTime.STRICT)) {
                throw new Refusal(400, name + " is given twice");
            } else if (name.equals("tick") && hasValue()) {
                tick = Numbers.tick("tick", Ticks.timeToDigits(in.getText()));
                onTick.accept(tick);
            } else if (name.equals(MAX_AGE) && hasValue()) {
                maxAgeMillis = Numbers.whole(MAX_AGE, in.getText(), 0, Schedule.LONGEST_MAX_AGE_MILLIS);
            } else if (name.equals("positions")) {
                list();
                listed = true;
            } else if (meaningOf(name).asTime() == OwnTime.Naming.SURELY && batchTimes.size() < MOST_TIMES_A_POSITION) {
                OwnTime time = OwnTime.read(name, in);
                if (time != null) {
                    batchTimes.put(name, time);
                }
            }
            in.skipChildren();
        }
        if (in.nextToken() != null) {
            throw new Refusal(400, "the body goes on after its JSON object; send one batch a request");
        }
        if (!listed) {
            throw new Refusal(400, "positions is missing");
        }
        if (tick == null && maxAgeMillis == BatchTime.STRICT) {
            throw new Refusal(400, "tick is missing; only a batch with " + MAX_AGE + " may leave it out");
        }
        return tick;
    }

    private boolean hasValue() throws IOException {
        return !in.hasToken(JsonToken.VALUE_NULL) && !in.getText().isBlank();
    }

    private CheckedPositions checked(long tick, PositionBatch read, long[] points) {
        BatchTime batchTime = new BatchTime(tick, schedule, maxAgeMillis);
        checkTicks(batchTime);
        double[] shares = sharesOfTick(batchTime);
        var batch = new PositionBatch(tick, read.vehicles(), read.edgeIds(), read.offsetsDm(), read.names());
        CheckedPositions all = CheckedPositions.of(batch, VehicleNames.of(batch.names()), points, faults, graph);
        return shares.length == 0 ? all : all.withTimes(batch, batchTime, shares);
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
            String fault = Double.isNaN(share) ? own.time().fault(own.meaning().asTime(), batchTime) : null;
            if (fault != null) {
                faults.putIfAbsent(own.index(), "its own " + own.meaning().name() + " " + fault);
            }
            // Of a position's times the earliest is the fix's, and a later one is when the device sent it.
            if (Double.isNaN(shares[own.index()]) || share < shares[own.index()]) {
                shares[own.index()] = share;
            }
        }
        return shares;
    }

    private void list() throws IOException {
        if (!in.hasToken(JsonToken.START_ARRAY)) {
            throw new Refusal(400, "positions must be an array");
        }
        while (in.nextToken() != JsonToken.END_ARRAY) {
            if (positions.size() == PositionBatch.MAX_SIZE) {
                throw CheckedPositions.tooMany();
            }
            if (in.hasToken(JsonToken.START_OBJECT)) {
                position();
            } else {
                in.skipChildren();
                addInvalid("a position must be a JSON object");
            }
        }
    }

    private void position() throws IOException {
        fields.clear();
        named.clear();
        String fault = null;
        int times = 0;
        int place = 0;
        for (Meaning meaning = nextName(0); meaning != null; meaning = nextName(++place % MOST_EXPECTED)) {
            in.nextToken();
            String name = meaning.name();
            String problem = null;
            if (meaning.field() != null) {
                problem = set(meaning.field(), name);
            } else if (name.equals("tick")) {
                problem = ownTick();
            } else if (meaning.quality() != null) {
                problem = in.hasToken(JsonToken.VALUE_NULL)
                        ? null
                        : meaning.quality().fault(name, in.getText());
            } else if (meaning.asTime() != OwnTime.Naming.NO) {
                OwnTime time = OwnTime.read(name, in);
                if (++times > MOST_TIMES_A_POSITION) {
                    problem = "it gives its time more than " + MOST_TIMES_A_POSITION + " times";
                } else if (time != null) {
                    ownTimes.add(new StatedTime(positions.size(), meaning, time));
                }
            }
            fault = fault == null ? problem : fault;
            in.skipChildren();
        }
        fault = fault == null ? fields.fault() : fault;
        if (fault != null) {
            addInvalid(fault);
        } else if (!fields.isOnEdge()) {
            fixes.add(fields.fix());
            indexOfFix.add(positions.size());
            positions.add(fields.vehicle(), fields.name(), 0, 0);
        } else if (((fields.edgeId() | fields.offsetDm()) & ~(long) Integer.MAX_VALUE) != 0) {
            addInvalid(CheckedPositions.whyOff(graph, fields.edgeId(), fields.offsetDm()));
        } else {
            positions.add(fields.vehicle(), fields.name(), (int) fields.edgeId(), (int) fields.offsetDm());
        }
    }

    /** Null at the position's end. */
    private @Nullable Meaning nextName(int place) throws IOException {
        Meaning usual = expected[place];
        if (usual == null) {
            in.nextToken();
        } else if (in.nextFieldName(usual.quoted())) {
            return usual;
        }
        expected[place] = in.hasToken(JsonToken.FIELD_NAME) ? meaningOf(in.currentName()) : null;
        return expected[place];
    }

    private static Meaning meaningOf(String name) {
        Meaning known = MEANINGS.get(name);
        if (known != null) {
            return known;
        }
        if (MEANINGS.size() > MOST_MEANINGS) {
            MEANINGS.clear();
        }
        return name.length() > LONGEST_KEPT_NAME ? Meaning.of(name) : MEANINGS.computeIfAbsent(name, Meaning::of);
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

    private void addInvalid(String detail) {
        faults.put(positions.size(), detail);
        positions.add(0, 0, 0);
    }

    /** Returns a fault that {@link PositionFields} cannot see, if there is one. */
    private @Nullable String set(Field field, String name) throws IOException {
        if (field == Field.VEHICLE_NAME && !in.hasToken(JsonToken.VALUE_STRING)) {
            return null;
        }
        if (in.hasToken(JsonToken.VALUE_NUMBER_INT) && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            fields.set(field, in.getLongValue());
        } else if (in.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && !in.isNaN()) {
            fields.set(field, in.getTextCharacters(), in.getTextOffset(), in.getTextLength());
        } else if (in.hasToken(JsonToken.VALUE_STRING) && field == Field.VEHICLE) {
            fields.setVehicle(in.getText());
        } else if (in.currentToken().isStructStart()) {
            fields.set(field, skipStructure());
        } else if (!in.hasToken(JsonToken.VALUE_NULL)) {
            fields.set(
                    field,
                    field == Field.VEHICLE_NAME ? in.getText() : in.getText().strip());
        }
        // These two have several names.
        return named.add(field) || field == Field.BEARING || field == Field.SPEED ? null : name + " is given twice";
    }

    /** Returns a text that stands for the object or array, and is empty if that is. */
    private String skipStructure() throws IOException {
        String opening = in.getText();
        boolean isEmpty = true;
        while (!in.nextToken().isStructEnd()) {
            isEmpty = false;
            in.skipChildren();
        }
        return isEmpty ? "" : opening + "..." + in.getText();
    }

    private @Nullable String ownTick() throws IOException {
        int index = positions.size();
        if (!ownTicks.isEmpty() && ownTicks.getLong(ownTicks.size() - 2) == index) {
            return "tick is given twice";
        }
        try {
            if (hasValue()) {
                long own = Numbers.tick("tick", Ticks.timeToDigits(in.getText()));
                ownTicks.add(index);
                ownTicks.add(own);
            }
            return null;
        } catch (Refusal refusal) {
            return refusal.getMessage();
        }
    }
}
