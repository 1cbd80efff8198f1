package io.tailwatch.kafka;

import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.client.CoordinateBatch.OnEdge;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record of the positions topic, read.
 *
 * @param coordinates null if it has only an edge and an offset
 */
record Position(
        SinkRecord record,
        String device,
        long vehicle,
        long millis,
        @Nullable Fix coordinates,
        int edge,
        int offsetDm) {
    static final class Reader {
        private final Field device;
        private final Field time;
        private final Field lat;
        private final Field lon;
        private final Field bearing;
        private final Field speed;
        private final Field edge;
        private final Field offset;

        Reader(Settings settings) {
            device = settings.field("device");
            time = settings.field("time");
            lat = settings.field("lat");
            lon = settings.field("lon");
            bearing = settings.field("bearing");
            speed = settings.field("speed");
            edge = settings.field("edge");
            offset = settings.field("offset_m");
        }

        Position read(SinkRecord record) {
            Field.Source source = Field.Source.of(record);
            String id = device.text(source);
            long vehicle = Ids.of(id);
            long millis = time.unixMillis(source);
            if (!edge.isIn(source) || !offset.isIn(source)) {
                Fix fix = new Fix(
                        vehicle,
                        lat.number(source),
                        lon.number(source),
                        bearing.numberIfAny(source),
                        speed.numberIfAny(source));
                return new Position(record, id, vehicle, millis, fix, 0, 0);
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
                            new OnEdge(edgeId, offsetDm))
                    : null;
            return new Position(record, id, vehicle, millis, both, edgeId, offsetDm);
        }
    }

    /** What it means if a server calls this invalid. */
    String whyInvalid() {
        if (coordinates == null) {
            return "the graph has no such edge and offset";
        }
        return coordinates.onEdge() == null
                ? "no road is within 50 m"
                : "the graph has no such edge and offset within 50 m of its coordinates";
    }
}
