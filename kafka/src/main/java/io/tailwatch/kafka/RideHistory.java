package io.tailwatch.kafka;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives each record of a ride its rank, once. That is its time, moved to just above the records that it is known to follow, or below
 * those that it precedes: by their stated times if both have one, and else by the order in which they were written. Not thread-safe.
 */
final class RideHistory {
    private final Map<Long, List<RideMark>> byQuery = new HashMap<>();
    private final RideMark.Sink sink;

    RideHistory(RideMark.Sink sink) {
        this.sink = sink;
    }

    /** Takes in a mark that was stored. */
    void note(RideMark mark) {
        List<RideMark> marks = byQuery.computeIfAbsent(Ids.of(mark.id()), id -> new ArrayList<>(2));
        RideMark ranked = mark.rank() == null ? rank(mark) : mark;
        // Two feeds' sinks may read one topic.
        Predicate<RideMark> isCopy =
                other -> other.isOfTheSameRecordAs(ranked) && sink.heeds(other) == sink.heeds(ranked);
        marks.removeIf(other -> isCopy.test(other) && other.rankMillis() <= ranked.rankMillis());
        if (marks.stream().noneMatch(isCopy)) {
            marks.add(ranked);
        }
    }

    /** The mark to store for a record. */
    RideMark rank(RideMark mark) {
        List<RideMark> marks = marksOf(mark.id());
        return mark.ranked(mark.stated() ? rankOfStated(mark, marks) : rankOfUnstated(mark, marks));
    }

    private static long rankOfStated(RideMark mark, List<RideMark> marks) {
        OptionalLong repeated = highest(marks, mark::saysTheSameAs);
        if (repeated.isPresent()) {
            if (restatesTheLatestInANewTopic(mark, marks)) {
                return repeated.getAsLong() + 1;
            }
            boolean wasLastOfItsBatch =
                    marks.stream().anyMatch(old -> old.isOfTheSameRecordAs(mark) && old.timestamp() == null);
            return wasLastOfItsBatch ? aboveItsBatch(repeated.getAsLong(), mark, marks) : repeated.getAsLong();
        }
        if (marks.stream().anyMatch(other -> other.statesALaterTimeThan(mark))) {
            return belowLater(mark, marks);
        }
        return above(belowLater(mark, marks), marks, other -> other.stated() || mark.wasWrittenAfter(other));
    }

    /** Its lower offset would lose the tie, though it may correct the rider. */
    private static boolean restatesTheLatestInANewTopic(RideMark mark, List<RideMark> marks) {
        RideMark latest = Collections.max(marks, RideMark.ORDER);
        return mark.saysTheSameAs(latest)
                && marks.stream().noneMatch(mark::isOfTheSameRecordAs)
                && mark.sharesPartitionWith(latest)
                && mark.offset() < latest.offset()
                && latest.timestamp() != null
                && mark.wasWrittenAfter(latest);
    }

    private static long rankOfUnstated(RideMark mark, List<RideMark> marks) {
        OptionalLong redelivered = highest(marks, mark::isOfTheSameRecordAs);
        return redelivered.isPresent()
                ? aboveItsBatch(redelivered.getAsLong(), mark, marks)
                : above(belowLater(mark, marks), marks, mark::wasWrittenAfter);
    }

    /** 0.5.0 marked only a batch's last record, so those before it are first ranked when they are delivered again. */
    private static long aboveItsBatch(long rank, RideMark mark, List<RideMark> marks) {
        return above(
                rank,
                marks,
                other -> mark.sharesPartitionWith(other)
                        && other.offset() < mark.offset()
                        && !(mark.stated() && other.stated()));
    }

    /** Partitions are read in any order, so a later record may have its rank already. */
    private static long belowLater(RideMark mark, List<RideMark> marks) {
        return marks.stream()
                .filter(other -> (mark.stated() && other.stated())
                        ? other.statesALaterTimeThan(mark)
                        : (!mark.sharesPartitionWith(other) && other.wasWrittenAfter(mark)))
                .mapToLong(other -> other.rankMillis() - 1)
                .reduce(mark.millis(), Math::min);
    }

    private static long above(long least, List<RideMark> marks, Predicate<RideMark> earlier) {
        return Math.max(least, highest(marks, earlier).orElse(Long.MIN_VALUE) + 1);
    }

    private static OptionalLong highest(List<RideMark> marks, Predicate<RideMark> test) {
        return marks.stream().filter(test).mapToLong(RideMark::rankMillis).max();
    }

    boolean wasRefused(RideMark mark) {
        return heeded(mark.id()).anyMatch(other -> other.refuses(mark));
    }

    /** Whether it has been delivered, or written, before. */
    boolean isRepeat(RideMark mark) {
        return marksOf(mark.id()).stream().anyMatch(mark::saysTheSameAs);
    }

    private List<RideMark> marksOf(String ride) {
        return heeded(ride).filter(mark -> mark.refusedMillis() == null).toList();
    }

    private Stream<RideMark> heeded(String ride) {
        return byQuery.getOrDefault(Ids.of(ride), List.of()).stream()
                .filter(mark -> mark.id().equals(ride) && sink.heeds(mark));
    }

    /** Whether its query's id is another ride's, in any feed. */
    boolean excludes(String ride) {
        List<RideMark> marks = byQuery.get(Ids.of(ride));
        return Ids.isHashed(ride)
                && marks != null
                && marks.stream().map(RideMark::id).noneMatch(ride::equals);
    }

    /** Records that state one time share a rank. Offsets then decide within a partition, and timestamps among them. */
    boolean isLatest(RideMark mark) {
        Map<TopicPartition, RideMark> latest = new HashMap<>();
        marksOf(mark.id())
                .forEach(one -> latest.merge(
                        new TopicPartition(one.topic(), one.partition()), one, BinaryOperator.maxBy(RideMark.ORDER)));
        return latest.values().stream()
                .max(RideMark.ORDER_OF_PARTITIONS)
                .orElse(mark)
                .isOfTheSameRecordAs(mark);
    }

    /** If the id has had an end, the time of the first start since. A query that is older is an earlier ride's. */
    OptionalLong restartedMillis(String ride) {
        List<RideMark> marks = marksOf(ride);
        long ended = highest(marks, RideMark::ends).orElse(Long.MAX_VALUE);
        return marks.stream()
                .filter(mark -> mark.rankMillis() > ended)
                .mapToLong(RideMark::millis)
                .min();
    }

    Stream<RideMark> marks() {
        return byQuery.values().stream().flatMap(List::stream);
    }

    void forgetBefore(long millis) {
        byQuery.values().forEach(marks -> marks.removeIf(mark -> mark.rankMillis() < millis));
        byQuery.values().removeIf(List::isEmpty);
    }
}
