package io.tailwatch.kafka;

import io.tailwatch.client.CoordinateBatch;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record of the positions topic, read.
 *
 * @param coordinates null if it has an edge and an offset
 */
record Position(
        SinkRecord record,
        String device,
        long vehicle,
        long millis,
        CoordinateBatch.@Nullable Fix coordinates,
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
            if (edge.isIn(source)) {
                return new Position(
                        record,
                        id,
                        vehicle,
                        millis,
                        null,
                        edge.whole(source, 0, Integer.MAX_VALUE),
                        offset.decimetres(source));
            }
            CoordinateBatch.Fix fix = new CoordinateBatch.Fix(
                    vehicle,
                    lat.number(source),
                    lon.number(source),
                    bearing.numberIfAny(source),
                    speed.numberIfAny(source));
            return new Position(record, id, vehicle, millis, fix, 0, 0);
        }
    }
}
