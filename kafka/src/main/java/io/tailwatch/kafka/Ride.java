package io.tailwatch.kafka;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import java.util.List;
import java.util.Set;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** A record that starts or ends a ride. An end has no rider. */
record Ride(RideMark mark, long rider, int k, Measure measure, List<Long> exclude) {
    Query query(String feed, long untilTick) {
        return new Query(Ids.of(mark.id()), rider, k, feed, exclude, Query.AT_ONCE, untilTick, measure);
    }

    /** Whenever it ends. */
    boolean isServedBy(Query query) {
        return query.rider() == rider
                && query.k() == k
                && query.measure() == measure
                && Set.copyOf(query.exclude()).equals(Set.copyOf(exclude));
    }

    static final class Reader {
        private final Settings settings;
        private final Holders devices;

        Reader(Settings settings, Holders devices) {
            this.devices = devices;
            this.settings = settings;
        }

        /** Null for an event that neither starts nor ends a ride. */
        @Nullable
        Ride read(SinkRecord record) {
            Field.Source source = Field.Source.of(record);
            String event = settings.field("event").text(source);
            boolean ends = settings.getList(RidesSink.END_EVENTS).contains(event);
            if (!ends && !settings.getList(RidesSink.START_EVENTS).contains(event)) {
                return null;
            }
            Field time = settings.field("time");
            boolean stated = time.isIn(source);
            long millis = (stated ? time : new Field("$timestamp")).unixMillis(source);
            RideMark mark = new RideMark(
                    settings.field("ride").text(source),
                    ends,
                    millis,
                    stated,
                    record.originalTopic(),
                    record.originalKafkaPartition(),
                    record.originalKafkaOffset(),
                    record.timestamp(),
                    null,
                    RideMark.Sink.of(settings),
                    null,
                    stated ? time.nanosPastMillis(source) : null);
            if (ends) {
                return new Ride(mark, 0, 0, Measure.SAME_TICK, List.of());
            }
            List<Long> exclude = settings.field("exclude").texts(source).stream()
                    // It has no positions, and its id would hide another device.
                    .filter(device -> !devices.excludes(device, Ids.of(device)))
                    .map(Ids::of)
                    .distinct()
                    .toList();
            if (exclude.size() > Query.MAX_EXCLUDED) {
                throw new BadInputException("a ride can exclude at most " + Query.MAX_EXCLUDED + " devices");
            }
            String rider = settings.field("rider").text(source);
            if (devices.excludes(rider, Ids.of(rider))) {
                throw new BadInputException("its rider's id has the same hash as another device's; rename it");
            }
            Field k = settings.field("k");
            return new Ride(
                    mark,
                    Ids.of(rider),
                    k.isIn(source) ? k.whole(source, 1, Query.MAX_K) : settings.getInt(RidesSink.K),
                    measure(source),
                    exclude);
        }

        private Measure measure(Field.Source source) {
            Field field = settings.field("measure");
            String label = field.isIn(source) ? field.text(source) : settings.getString(RidesSink.MEASURE);
            return Measure.named(label).orElseThrow(() -> field.isNot(Measure.CHOICES, label));
        }
    }
}
