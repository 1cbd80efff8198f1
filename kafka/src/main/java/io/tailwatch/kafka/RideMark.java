package io.tailwatch.kafka;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Comparator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a ride's start or end stands among that ride's records.
 *
 * @param stated whether the time is from the record's value, and not Kafka's timestamp
 * @param timestamp Kafka's. 0.5.0 stored none.
 * @param rank its time, or a little more to keep the order of {@link RideHistory}. Null until it is ranked, and from 0.5.0.
 * @param sink the one that read the record. 0.5.0 stored none.
 * @param refusedMillis the record's time, if this mark says that it was refused. Such a mark stands in no order.
 * @param nanos of a stated time, past its {@code millis}. 0.5.0 stored none.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record RideMark(
        String id,
        boolean ends,
        long millis,
        boolean stated,
        String topic,
        int partition,
        long offset,
        @Nullable Long timestamp,
        @Nullable Long rank,
        @Nullable Sink sink,
        @Nullable Long refusedMillis,
        @Nullable Long nanos) {
    record Sink(String connector, String feed) {
        static Sink of(Settings settings) {
            return new Sink(settings.connector(), settings.getString(Settings.FEED));
        }

        /** Another feed's record changes no query of this one. A sink keeps its past if it gets another name or feed. */
        boolean heeds(RideMark mark) {
            return mark.sink == null || mark.sink.feed.equals(feed) || mark.sink.connector.equals(connector);
        }
    }

    /** An end wins a tie. */
    private static final Comparator<RideMark> BY_RANK =
            Comparator.comparingLong(RideMark::rankMillis).thenComparing(RideMark::ends);

    /** A total order. */
    static final Comparator<RideMark> ORDER = BY_RANK.thenComparing(RideMark::topic)
            .thenComparingInt(RideMark::partition)
            .thenComparingLong(RideMark::offset)
            .thenComparingLong(RideMark::millis);

    /** The same for marks of different partitions, whose offsets say nothing. */
    static final Comparator<RideMark> ORDER_OF_PARTITIONS =
            BY_RANK.thenComparingLong(RideMark::writtenMillis).thenComparing(ORDER);

    long rankMillis() {
        return Objects.requireNonNullElse(rank, millis);
    }

    long writtenMillis() {
        return Objects.requireNonNullElse(timestamp, millis);
    }

    RideMark ranked(long rankMillis) {
        return new RideMark(
                id, ends, millis, stated, topic, partition, offset, timestamp, rankMillis, sink, refusedMillis, nanos);
    }

    /** It is dated 1970, so that it hides no later record from 0.5.0. Its rank only says how long it is kept. */
    RideMark refused(long nowMillis) {
        long keptFrom = Math.min(millis, nowMillis + StateTopic.RETENTION.toMillis());
        return new RideMark(id, ends, 0, stated, topic, partition, offset, timestamp, keptFrom, sink, millis, null);
    }

    boolean refuses(RideMark other) {
        return refusedMillis != null
                && refusedMillis == other.millis
                && Objects.equals(timestamp, other.timestamp)
                && sharesPartitionWith(other)
                && offset == other.offset;
    }

    boolean sharesPartitionWith(RideMark other) {
        return topic.equals(other.topic) && partition == other.partition;
    }

    /** An unknown record with a lower offset, but a later timestamp, is from a topic that was cut short or made anew. */
    boolean wasWrittenAfter(RideMark other) {
        return (sharesPartitionWith(other) && offset > other.offset) || writtenMillis() > other.writtenMillis();
    }

    boolean statesALaterTimeThan(RideMark other) {
        int order = compareTimeWith(other);
        return stated && (order > 0 || (order == 0 && ends));
    }

    private int compareTimeWith(RideMark other) {
        return millis != other.millis || nanos == null || other.nanos == null
                ? Long.compare(millis, other.millis)
                : nanos.compareTo(other.nanos);
    }

    boolean saysTheSameAs(RideMark other) {
        return ends == other.ends && stated == other.stated && compareTimeWith(other) == 0;
    }

    /** An offset alone does not tell, since a topic may be made anew. */
    boolean isOfTheSameRecordAs(RideMark other) {
        return saysTheSameAs(other) && sharesPartitionWith(other) && offset == other.offset;
    }
}
