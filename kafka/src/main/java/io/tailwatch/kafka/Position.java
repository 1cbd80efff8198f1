package io.tailwatch.kafka;

import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.client.CoordinateBatch.OnEdge;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.FixQuality;
import io.tailwatch.model.Names;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record of the positions topic, read.
 *
 * @param name null if the device is a plain number
 * @param coordinates null if it has only an edge and an offset
 */
record Position(
        SinkRecord record,
        @Nullable String name,
        long vehicle,
        long millis,
        @Nullable Fix coordinates,
        int edge,
        int offsetDm) {
    /** Not thread-safe. */
    static final class Reader {
        private static final int MOST_NAMES = 1000;

        private final RecordField device;
        private final RecordField time;
        private final RecordField lat;
        private final RecordField lon;
        private final RecordField bearing;
        private final RecordField speed;
        private final RecordField accuracy;
        private final RecordField valid;
        private final RecordField edge;
        private final RecordField offset;

        /** What the names of records' fields say of a fix. */
        private final Map<String, Optional<FixQuality>> qualities = new HashMap<>();

        Reader(Settings settings) {
            device = settings.field("device");
            time = settings.field("time");
            lat = settings.field("lat");
            lon = settings.field("lon");
            bearing = settings.field("bearing");
            speed = settings.field("speed");
            accuracy = settings.field("accuracy");
            valid = settings.field("valid");
            edge = settings.field("edge");
            offset = settings.field("offset_m");
        }

        Position read(SinkRecord record) {
            RecordField.Source source = RecordField.Source.of(record);
            String id = device.id(source);
            long vehicle = Names.number(id);
            String name = Names.nameOf(id);
            long millis = time.unixMillis(source);
            checkQuality(source);
            if (!edge.isIn(source) || !offset.isIn(source)) {
                double degrees = bearing.optionalNumber(source);
                // The speed only tells whether a bearing of 0 is known.
                double pace = degrees == 0 ? speed.optionalNumber(source) : speed.numberIfAny(source);
                Fix fix = new Fix(vehicle, lat.number(source), lon.number(source), degrees, pace, null, name);
                return new Position(record, name, vehicle, millis, fix, 0, 0);
            }
            int edgeId = edge.whole(source, 0, Integer.MAX_VALUE);
            int offsetDm = offset.decimetres(source);
            // Only a server has the graph, to see that the two forms agree. It ignores coordinates that are no numbers.
            Fix both = lat.isIn(source) && lon.isIn(source)
                    ? new Fix(
                            vehicle,
                            lat.numberIfAny(source),
                            lon.numberIfAny(source),
                            Double.NaN,
                            Double.NaN,
                            new OnEdge(edgeId, offsetDm),
                            name)
                    : null;
            return new Position(record, name, vehicle, millis, both, edgeId, offsetDm);
        }

        /** As over HTTP, the usual names count too: at the top of the record, and beside its coordinates. */
        private void checkQuality(RecordField.Source source) {
            check(FixQuality.ACCURACY, accuracy.name(), accuracy.optionalNumber(source));
            check(FixQuality.VALID, valid.name(), valid.in(source));
            lat.forEachBeside(source, (name, value) -> {
                if (qualities.size() > MOST_NAMES) {
                    qualities.clear();
                }
                qualities
                        .computeIfAbsent(name, same -> Optional.ofNullable(FixQuality.named(name)))
                        .ifPresent(quality -> check(quality, name, value));
            });
        }

        private static void check(FixQuality quality, String name, @Nullable Object value) {
            boolean isAbsent = value == null || (value instanceof Double number && number.isNaN());
            String fault = isAbsent ? null : quality.fault(name, String.valueOf(value));
            if (fault != null) {
                throw new BadInputException(fault);
            }
        }
    }

    /** What it means if a server calls this invalid. */
    String whyInvalid() {
        return name == null ? whyOffTheMap() : whyOffTheMap() + ", or another device's name has the same hash";
    }

    private String whyOffTheMap() {
        if (coordinates == null) {
            return "the graph has no such edge and offset";
        }
        return coordinates.onEdge() == null
                ? "no road is within 50 m"
                : "the graph has no such edge and offset within 50 m of its coordinates";
    }
}
