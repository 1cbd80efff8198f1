package io.tailwatch.kafka;

import io.tailwatch.model.AsOf;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Sequence;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * A record that starts or ends a ride. Each id is a name or a plain number.
 *
 * @param asOf Unix nanoseconds, by which the cluster orders it among the ride's records. Each delivery has the same.
 * @param sequence orders it among those of its time
 * @param rider null for an end
 */
record RideRecord(
        String id,
        long asOf,
        @Nullable Sequence sequence,
        @Nullable String rider,
        int k,
        Measure measure,
        List<String> exclude) {
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** A time that is further ahead would hide the ride's later records. */
    static final Duration MOST_CLOCK_ERROR = Duration.ofHours(1);

    static RideRecord end(String id, long asOf, @Nullable Sequence sequence) {
        return new RideRecord(id, asOf, sequence, null, 0, Measure.SAME_TICK, List.of());
    }

    /** An end that states its time has none, so that it wins its tie even against a start that is repeated after it. */
    static @Nullable Sequence sequence(boolean ends, boolean statesItsTime, String topic, int partition, long offset) {
        // A topic has at most 249 characters, and a name 256.
        return ends && statesItsTime ? null : new Sequence(Names.number(partition + " " + topic), offset);
    }

    RideRecord readAt(long micros) {
        Sequence read = sequence == null ? null : new Sequence(sequence.partition(), sequence.offset(), micros);
        return new RideRecord(id, asOf, read, rider, k, measure, exclude);
    }

    /** Whether it has a sequence that does not yet say when it was read. */
    boolean lacksReadAt() {
        return sequence != null && sequence.readAt() == 0;
    }

    boolean ends() {
        return rider == null;
    }

    long millis() {
        return asOf / NANOS_PER_MILLI;
    }

    long number() {
        return Names.number(id);
    }

    Query query(String feed, long untilTick) {
        String riding = Objects.requireNonNull(rider);
        return new Query(
                number(),
                Names.number(riding),
                k,
                feed,
                exclude.stream().map(Names::number).toList(),
                Query.AT_ONCE,
                untilTick,
                measure,
                new QueryNames(
                        Names.nameOf(id),
                        Names.nameOf(riding),
                        exclude.stream()
                                .filter(one -> Names.nameOf(one) != null)
                                .toList()));
    }

    /** This ride as a query that runs already states it, or null if that one asks for other matches. */
    @Nullable
    Query likeThe(Query running) {
        List<String> inItsOrder = exclude.stream()
                .sorted(Comparator.comparingInt(one -> running.exclude().indexOf(Names.number(one))))
                .toList();
        Query query = new RideRecord(id, asOf, sequence, rider, k, measure, inItsOrder)
                .query(running.feed(), running.untilTick());
        return query.named(running.names()).equals(running) ? query : null;
    }

    static final class Reader {
        private final Settings settings;

        Reader(Settings settings) {
            this.settings = settings;
        }

        /** Null for an event that neither starts nor ends a ride. */
        @Nullable
        RideRecord read(SinkRecord record) {
            RecordField.Source source = RecordField.Source.of(record);
            String event = settings.field("event").text(source);
            boolean ends = settings.getList(RidesSink.END_EVENTS).contains(event);
            if (!ends && !settings.getList(RidesSink.START_EVENTS).contains(event)) {
                return null;
            }
            String id = settings.field("ride").id(source);
            long asOf = asOf(source);
            Sequence sequence = sequence(
                    ends,
                    settings.field("time").isIn(source),
                    record.originalTopic(),
                    record.originalKafkaPartition(),
                    record.originalKafkaOffset());
            if (ends) {
                return end(id, asOf, sequence);
            }
            List<String> exclude =
                    settings.field("exclude").ids(source).stream().distinct().toList();
            if (exclude.size() > Query.MAX_EXCLUDED) {
                throw new BadInputException("a ride can exclude at most " + Query.MAX_EXCLUDED + " devices");
            }
            RecordField k = settings.field("k");
            return new RideRecord(
                    id,
                    asOf,
                    sequence,
                    settings.field("rider").id(source),
                    k.isIn(source) ? k.whole(source, 1, Query.MAX_K) : settings.getInt(RidesSink.K),
                    measure(source),
                    exclude);
        }

        /** It is judged by Kafka's timestamp and not by a clock, so that a later delivery gets the same verdict. */
        private long asOf(RecordField.Source source) {
            RecordField time = settings.field("time");
            Long written = source.record().timestamp();
            if (!time.isIn(source)) {
                if (written == null) {
                    throw new BadInputException("the record has neither a time nor a timestamp");
                }
                return AsOf.of(Instant.ofEpochMilli(written));
            }
            long asOf = AsOf.of(time.instant(source));
            if (written != null && asOf / NANOS_PER_MILLI - written > MOST_CLOCK_ERROR.toMillis()) {
                throw new BadInputException(
                        "its time, " + AsOf.format(asOf) + ", is over an hour ahead of its timestamp in Kafka");
            }
            return asOf;
        }

        private Measure measure(RecordField.Source source) {
            RecordField field = settings.field("measure");
            String label = field.isIn(source) ? field.text(source) : settings.getString(RidesSink.MEASURE);
            return Measure.named(label).orElseThrow(() -> field.isNot(Measure.CHOICES, label));
        }
    }
}
