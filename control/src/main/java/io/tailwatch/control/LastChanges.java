package io.tailwatch.control;

import io.tailwatch.model.Sequence;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Of an id's changes at one time, each partition's last. The id has ended if any of those is an end, in whatever order they came. */
public record LastChanges(List<Last> all) {
    public record Last(Sequence sequence, boolean isEnd) {}

    /** Some change of that time had no sequence, so only an end can follow. */
    static final LastChanges NONE = new LastChanges(List.of());

    /** A further partition's change counts as one without a sequence. Part of the log's format. */
    private static final int MOST_PARTITIONS = 16;

    static LastChanges of(@Nullable Sequence sequence, boolean isEnd) {
        return sequence == null ? NONE : NONE.with(sequence, isEnd);
    }

    boolean canOrder(Sequence sequence) {
        return !all.isEmpty() && (all.size() < MOST_PARTITIONS || hasPartitionOf(sequence));
    }

    boolean hasPartitionOf(Sequence sequence) {
        return all.stream().anyMatch(last -> Sequence.areComparable(last.sequence, sequence));
    }

    boolean isNews(Sequence sequence) {
        return !hasPartitionOf(sequence) || all.stream().anyMatch(last -> Sequence.follows(sequence, last.sequence));
    }

    boolean hasAnEnd() {
        return all.stream().anyMatch(Last::isEnd);
    }

    LastChanges with(Sequence sequence, boolean isEnd) {
        return new LastChanges(Stream.concat(
                        all.stream().filter(last -> !Sequence.areComparable(last.sequence, sequence)),
                        Stream.of(new Last(sequence, isEnd)))
                .toList());
    }
}
