package io.tailwatch.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import io.tailwatch.model.Metres;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Reads the JSON body of {@code POST /v1/positions} in one pass. A fault in the envelope refuses the request; a fault
 * inside a position makes that one invalid.
 */
final class PositionsJson {
    record Body(long tick, CheckedPositions positions) {}

    private static final long ABSENT = Long.MIN_VALUE;
    private static final int USUAL_POSITION_BYTES = 48;
    private static final int MOST_HELD = 64;
    private static final Pattern DECIMAL = Pattern.compile("-?\\d{1,20}(\\.\\d{1,30})?");

    private static final List<String> FIELDS = List.of("vehicle", "edge", "offset_m", "lat", "lon", "tick");

    /** Python writes NaN for a missing number, most often in a field that is ignored. */
    private static final ObjectReader READER = Json.MAPPER.reader().with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS);

    private final JsonParser in;
    private final Snapper snapper;
    private final CheckedPositions positions;

    // Positions on edges that wait to be checked together.
    private final long[] held = new long[3 * MOST_HELD];
    private int heldCount;

    /** The index and then the tick of each position that has its own. The batch's may come after them. */
    private final LongArrayList ownTicks = new LongArrayList();

    // The position being read.
    private long vehicle;
    private long edge;
    private long offsetDm;
    private double lat;
    private double lon;

    private PositionsJson(JsonParser in, Snapper snapper, CheckedPositions positions) {
        this.in = in;
        this.snapper = snapper;
        this.positions = positions;
    }

    static Body read(byte[] json, RoadGraph graph, Snapper snapper) {
        try (JsonParser in = READER.createParser(json)) {
            int expected = Math.min(PositionBatch.MAX_SIZE, json.length / USUAL_POSITION_BYTES);
            return new PositionsJson(in, snapper, new CheckedPositions(graph, expected)).envelope();
        } catch (IOException e) {
            throw Refusal.badJson(e);
        }
    }

    private Body envelope() throws IOException {
        if (in.nextToken() != JsonToken.START_OBJECT) {
            throw new Refusal(400, "the body must be a JSON object with tick and positions");
        }
        String tick = null;
        boolean listed = false;
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            in.nextToken();
            if ((name.equals("tick") && tick != null) || (name.equals("positions") && listed)) {
                throw new Refusal(400, name + " is given twice");
            } else if (name.equals("tick")) {
                tick = in.getText();
            } else if (name.equals("positions")) {
                list();
                listed = true;
            }
            in.skipChildren();
        }
        if (in.nextToken() != null) {
            throw new Refusal(400, "the body goes on after its JSON object; send one batch a request");
        }
        if (!listed) {
            throw new Refusal(400, "positions is missing");
        }
        return bodyAt(Numbers.tick("tick", tick));
    }

    private Body bodyAt(long tick) {
        CheckedPositions all = flushed();
        for (int i = 0; i < ownTicks.size(); i += 2) {
            long own = ownTicks.getLong(i + 1);
            if (own != tick) {
                all.invalidate(
                        (int) ownTicks.getLong(i),
                        "its own tick, " + own + ", differs from that of its batch, " + tick);
            }
        }
        return new Body(tick, all);
    }

    private void list() throws IOException {
        if (!in.hasToken(JsonToken.START_ARRAY)) {
            throw new Refusal(400, "positions must be an array");
        }
        while (in.nextToken() != JsonToken.END_ARRAY) {
            if (positions.size() + heldCount == PositionBatch.MAX_SIZE) {
                throw new Refusal(413, "a request takes at most " + PositionBatch.MAX_SIZE + " positions");
            }
            if (in.hasToken(JsonToken.START_OBJECT)) {
                position();
            } else {
                in.skipChildren();
                flushed().addInvalid("a position must be a JSON object");
            }
        }
    }

    private void position() throws IOException {
        vehicle = ABSENT;
        edge = ABSENT;
        offsetDm = ABSENT;
        lat = Double.NaN;
        lon = Double.NaN;
        String fault = null;
        int given = 0;
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            int index = FIELDS.indexOf(name);
            int bit = index < 0 ? 0 : 1 << index;
            if ((given & bit) != 0) {
                fault = name + " is given twice";
            }
            given |= bit;
            if (in.nextToken() != JsonToken.VALUE_NULL) {
                try {
                    field(name);
                } catch (Refusal refusal) {
                    fault = fault == null ? refusal.getMessage() : fault;
                }
                in.skipChildren();
            }
        }
        if (fault != null) {
            flushed().addInvalid(fault);
        } else if (vehicle == ABSENT) {
            flushed().addInvalid("vehicle is missing");
        } else if (edge != ABSENT && offsetDm != ABSENT) {
            hold();
        } else if (!Double.isNaN(lat) && !Double.isNaN(lon)) {
            long point = snapper.snap(lat, lon);
            if (point == Point.NONE) {
                flushed().addInvalid("no road within 50 m of lat " + lat + ", lon " + lon);
            } else {
                flushed().add(vehicle, point);
            }
        } else {
            flushed().addInvalid("a position needs edge and offset_m, or lat and lon");
        }
    }

    private void hold() {
        held[3 * heldCount] = vehicle;
        held[3 * heldCount + 1] = edge;
        held[3 * heldCount + 2] = offsetDm;
        if (++heldCount == MOST_HELD) {
            flushed();
        }
    }

    /** The positions, once the held ones have taken their places. */
    private CheckedPositions flushed() {
        if (heldCount > 0) {
            positions.addOnEdges(held, heldCount);
            heldCount = 0;
        }
        return positions;
    }

    private void field(String name) throws IOException {
        try {
            switch (name) {
                case "vehicle" -> vehicle = id(name);
                case "edge" -> edge = id(name);
                case "offset_m" -> offsetDm = Metres.toDecimetres(decimal(name));
                case "lat" -> lat = degrees(name, 90);
                case "lon" -> lon = degrees(name, 180);
                case "tick" -> {
                    long own = id(name);
                    ownTicks.add(positions.size() + heldCount);
                    ownTicks.add(own);
                }
                default -> {}
            }
        } catch (NumberFormatException _) {
            throw new Refusal(400, name + " is out of range: " + Numbers.quote(in.getText()));
        }
    }

    private long id(String name) throws IOException {
        if (in.hasToken(JsonToken.VALUE_NUMBER_INT)
                && in.getNumberType() != JsonParser.NumberType.BIG_INTEGER
                && in.getLongValue() >= 0) {
            return in.getLongValue();
        }
        return Numbers.id(name, in.getText());
    }

    private double degrees(String name, int limit) throws IOException {
        double degrees = NumberInput.parseDouble(decimal(name), true);
        if (Math.abs(degrees) > limit) {
            throw new Refusal(400, "%s must be from -%d to %d, not %s".formatted(name, limit, limit, degrees));
        }
        return degrees;
    }

    private String decimal(String name) throws IOException {
        boolean quoted = in.hasToken(JsonToken.VALUE_STRING)
                && DECIMAL.matcher(in.getText()).matches();
        if (!quoted && (!in.currentToken().isNumeric() || in.isNaN())) {
            throw new Refusal(400, name + " must be a number, not " + Numbers.quote(in.getText()));
        }
        return in.getText();
    }
}
