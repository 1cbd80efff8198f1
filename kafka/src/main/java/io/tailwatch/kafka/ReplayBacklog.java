package io.tailwatch.kafka;

import io.tailwatch.model.Schedule;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;

/**
 * The records that a task passed over, or let go of before they had an outcome. Kafka still has them, so it keeps only their offsets, and
 * makes short trips back to read them again. Not thread-safe.
 */
final class ReplayBacklog {
    enum Kind {
        NEW,
        /** No attempt can have saved it. */
        PASSED_OVER,
        /** It has been sent, and let go. */
        OWED,
        /** It lies between owed ones, and has been dealt with. */
        SEEN
    }

    /** Enough for 130 million records. */
    private static final long MOST_BYTES = 16 << 20;

    /** A trip begins just after a close, and is short, so the new records that it holds up are read before the next close. */
    private static final double BEGINS_WITHIN_TICKS = 0.125;

    private static final double LASTS_TICKS = 0.25;

    private static final int MOST_HELD_TO_BEGIN = Shipments.MOST_SET_ASIDE / 4;
    private static final int MOST_HELD_TO_GO_ON = Shipments.MOST_SET_ASIDE * 3 / 4;

    /** Many may be held for ever, while the oldest that are owed could have their outcomes. */
    private static final int MOST_TICKS_WITHOUT_ROOM = 4;

    private static final class Place {
        final OffsetSet owed = new OffsetSet();

        /** Those of the owed that no attempt can have saved. */
        final OffsetSet unsent = new OffsetSet();

        /** Stretches with owed records, of which it no longer knows which. */
        final OffsetRanges blurred = new OffsetRanges();

        final OffsetRanges passedOver = new OffsetRanges();

        /** The next offset that the consumer gives. */
        long at;

        /** The first offset that is new. */
        long present;

        boolean onTrip;

        long nextDebt(long from) {
            return Math.min(owed.ceiling(from), Math.min(blurred.ceiling(from), passedOver.ceiling(from)));
        }
    }

    private final ObjLongConsumer<TopicPartition> seek;
    private final OutcomeTally tally;
    private final Map<TopicPartition, Place> places = new HashMap<>();

    /** A trip is timed from its first record, since a seek in a quiet topic waits for the fetch that is under way. */
    private long tripBeganMillis = Long.MAX_VALUE;

    /** When there was last room for a trip, or one began without. */
    private long roomMillis = Long.MAX_VALUE;

    private boolean tripIgnoresRoom;

    ReplayBacklog(ObjLongConsumer<TopicPartition> seek, OutcomeTally tally) {
        this.seek = seek;
        this.tally = tally;
    }

    /** Must be given every record that the task gets, in order. */
    Kind pass(SinkRecord record, long nowMillis) {
        Place place = placeOf(Offsets.partitionOf(record));
        long offset = record.originalKafkaOffset();
        long expected = place.at;
        place.at = offset + 1;
        if (expected < place.present) {
            tripBeganMillis = Math.min(tripBeganMillis, nowMillis);
            // Compaction or retention has taken these.
            for (long gone = place.owed.ceiling(expected); gone < offset; gone = place.owed.ceiling(gone)) {
                place.owed.remove(gone);
                place.unsent.remove(gone);
                tally.count("skipped", 1);
            }
            place.blurred.remove(expected, offset);
            // Or these were transactions' markers, or went to no task because of a converter or a transform.
            long absent = place.passedOver.remove(expected, offset);
            if (absent > 0) {
                tally.count("absent", absent);
            }
            // With auto.offset.reset=latest, a seek to a dropped record lands at the end, past new ones.
            place.passedOver.add(place.present, offset);
        }
        boolean owed = place.owed.remove(offset);
        owed |= place.blurred.remove(offset, offset + 1) > 0;
        boolean passedOver = place.passedOver.remove(offset, offset + 1) > 0;
        passedOver |= place.unsent.remove(offset);
        // An offset that is lower than expected means that the topic was cut short or made anew.
        if (offset >= place.present || offset < expected) {
            place.present = offset + 1;
            return Kind.NEW;
        }
        return passedOver ? Kind.PASSED_OVER : owed ? Kind.OWED : Kind.SEEN;
    }

    private Place placeOf(TopicPartition partition) {
        return places.computeIfAbsent(partition, key -> new Place());
    }

    void owe(SinkRecord record) {
        addDebt(record, false);
    }

    void oweUnsent(SinkRecord record) {
        addDebt(record, true);
    }

    private void addDebt(SinkRecord record, boolean unsent) {
        Place place = places.get(Offsets.partitionOf(record));
        // Else a rebalance has come between, after which it is delivered again anyway.
        if (place != null && record.originalKafkaOffset() < place.present) {
            place.owed.add(record.originalKafkaOffset());
            if (unsent) {
                place.unsent.add(record.originalKafkaOffset());
            }
        }
    }

    long bytes() {
        return places.values().stream()
                .mapToLong(place -> place.owed.bytes() + place.unsent.bytes())
                .sum();
    }

    /** To send a position twice is safe, and better than to stop all shards for lack of memory. */
    private void blurIfLarge() {
        if (bytes() >= MOST_BYTES) {
            for (Place place : places.values()) {
                place.blurred.add(place.owed.ceiling(0), place.present);
                place.owed.clear();
                place.unsent.clear();
            }
        }
    }

    /** {@link OffsetSet#NONE} if none is. */
    long firstOwed(TopicPartition partition) {
        Place place = places.get(partition);
        return place == null ? OffsetSet.NONE : place.nextDebt(0);
    }

    /** Passes over the new records before this one, and owes them. */
    void skipTo(TopicPartition partition, long offset) {
        Place place = placeOf(partition);
        place.passedOver.add(place.present, offset);
        place.present = offset;
        seekThePresent(partition, place);
    }

    /**
     * Begins or ends a trip, if it is time.
     *
     * @param held the records that are set aside or wait to be dead letters. While they are many, most would only be let go again.
     * @param hasSpareTime whether the task keeps up with the present
     */
    void steer(Schedule schedule, long nowMillis, int held, boolean hasSpareTime) {
        blurIfLarge();
        long closed = schedule.lastClosedAt(nowMillis);
        boolean hasRoom = held <= MOST_HELD_TO_BEGIN;
        roomMillis = hasRoom ? nowMillis : Math.min(roomMillis, nowMillis);
        // A trip that has had no record may never get one, so it holds up no other.
        boolean begins = hasSpareTime
                && (hasRoom || nowMillis - roomMillis >= MOST_TICKS_WITHOUT_ROOM * schedule.tickMillis())
                && nowMillis - schedule.closeMillis(closed) <= BEGINS_WITHIN_TICKS * schedule.tickMillis()
                && (tripBeganMillis == Long.MAX_VALUE
                        || places.values().stream().noneMatch(place -> place.onTrip));
        if (begins) {
            tripBeganMillis = Long.MAX_VALUE;
            roomMillis = nowMillis;
            tripIgnoresRoom = !hasRoom;
        }
        boolean ends = (held > MOST_HELD_TO_GO_ON && !tripIgnoresRoom)
                || nowMillis - tripBeganMillis > LASTS_TICKS * schedule.tickMillis();
        places.forEach((partition, place) -> {
            if (begins && !place.onTrip && place.nextDebt(0) < place.present) {
                seek(partition, place, place.nextDebt(0), true);
            } else if (place.onTrip && (ends || place.nextDebt(place.at) >= place.present)) {
                seekThePresent(partition, place);
            }
        });
    }

    /** One short, since Connect takes a seek's offset for committed, and would never commit it in a quiet topic. */
    private void seekThePresent(TopicPartition partition, Place place) {
        seek(partition, place, place.present - 1, false);
    }

    private void seek(TopicPartition partition, Place place, long offset, boolean onTrip) {
        seek.accept(partition, offset);
        place.at = offset;
        place.onTrip = onTrip;
    }

    /** Their next owner begins at the committed offsets, which are before all that is owed. */
    void forget(Collection<TopicPartition> partitions) {
        partitions.forEach(places::remove);
    }
}
