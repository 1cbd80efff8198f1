package io.tailwatch.control;

import io.tailwatch.model.Sequence;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Of an id's changes at one time, each partition's last. The id has ended if any of those is an end, in whatever order they came.
 *
 * <p>A queue that was made again, or cut short, uses lower offsets again. So an end that was read after its partition's last
 * change wins at any offset, unless it has been seen before. See journal/kafka-without-state.md.
 *
 * @param formerEnds the ends that are not their partition's last, oldest first
 */
public record LastChanges(List<Last> all, List<Sequence> formerEnds) {
    public record Last(Sequence sequence, boolean isEnd) {}

    /** Some change of that time had no sequence, so only an end can follow. */
    static final LastChanges NONE = new LastChanges(List.of(), List.of());

    /** A further partition's change counts as one without a sequence. Part of the log's format. */
    private static final int MOST_PARTITIONS = 16;

    /** An earlier one that is read again ends the id until the next start is read again too. Part of the log's format. */
    private static final int MOST_FORMER_ENDS = 16;

    static LastChanges of(@Nullable Sequence sequence, boolean isEnd) {
        return sequence == null ? NONE : NONE.with(sequence, isEnd);
    }

    boolean canOrder(Sequence sequence) {
        return !all.isEmpty() && (all.size() < MOST_PARTITIONS || hasPartitionOf(sequence));
    }

    boolean hasPartitionOf(Sequence sequence) {
        return lastBeside(sequence) != null;
    }

    private @Nullable Last lastBeside(Sequence sequence) {
        return all.stream()
                .filter(last -> Sequence.areComparable(last.sequence, sequence))
                .findAny()
                .orElse(null);
    }

    /** Whether it becomes its partition's last. */
    boolean isNews(Sequence sequence, boolean isEnd) {
        Last last = lastBeside(sequence);
        if (last == null) {
            return true;
        }
        boolean follows = Sequence.follows(sequence, last.sequence);
        if (isEnd && !hasSeenEnd(sequence)) {
            return follows || sequence.readAt() > last.sequence.readAt();
        }
        return follows && sequence.readAt() >= last.sequence.readAt();
    }

    private boolean hasSeenEnd(Sequence sequence) {
        return Stream.concat(
                        formerEnds.stream(), all.stream().filter(Last::isEnd).map(Last::sequence))
                .anyMatch(end -> Sequence.areComparable(end, sequence) && end.offset() == sequence.offset());
    }

    boolean hasAnEnd() {
        return all.stream().anyMatch(Last::isEnd);
    }

    /** After that change has been seen, whether or not it is news. */
    LastChanges with(Sequence sequence, boolean isEnd) {
        if (!isNews(sequence, isEnd)) {
            return isEnd && !hasSeenEnd(sequence) ? new LastChanges(all, formerEndsWith(sequence)) : this;
        }
        Last before = lastBeside(sequence);
        return new LastChanges(
                Stream.concat(all.stream().filter(last -> !last.equals(before)), Stream.of(new Last(sequence, isEnd)))
                        .toList(),
                before != null && before.isEnd ? formerEndsWith(before.sequence) : formerEnds);
    }

    private List<Sequence> formerEndsWith(Sequence end) {
        return Stream.concat(formerEnds.stream().skip(formerEnds.size() < MOST_FORMER_ENDS ? 0 : 1), Stream.of(end))
                .toList();
    }
}
