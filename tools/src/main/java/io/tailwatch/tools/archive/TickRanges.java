package io.tailwatch.tools.archive;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of ticks, kept as runs. */
final class TickRanges {
    /** Both ends are included. It is empty if they are out of order. */
    record Run(long first, long last) {
        @Override
        public String toString() {
            return first == last ? "tick " + first : "ticks " + first + " to " + last;
        }
    }

    private final NavigableMap<Long, Long> lastByFirst = new TreeMap<>();

    static TickRanges of(long first, long last) {
        return new TickRanges().add(first, last);
    }

    TickRanges add(long first, long last) {
        if (first > last) {
            return this;
        }
        long from = contains(first - 1) ? lastByFirst.floorKey(first - 1) : first;
        Map.Entry<Long, Long> atEnd = lastByFirst.floorEntry(last + 1);
        long until = atEnd == null ? last : Math.max(last, atEnd.getValue());
        lastByFirst.subMap(from, true, until, true).clear();
        lastByFirst.put(from, until);
        return this;
    }

    TickRanges addAll(TickRanges other) {
        other.lastByFirst.forEach(this::add);
        return this;
    }

    TickRanges without(TickRanges other) {
        TickRanges rest = new TickRanges();
        for (Run run : runs()) {
            long next = run.first();
            for (Run taken : other.runs()) {
                if (taken.last() >= next && taken.first() <= run.last()) {
                    rest.add(next, taken.first() - 1);
                    next = taken.last() + 1;
                }
            }
            rest.add(next, run.last());
        }
        return rest;
    }

    TickRanges within(TickRanges other) {
        return without(without(other));
    }

    TickRanges within(long first, long last) {
        return within(of(first, last));
    }

    boolean contains(long tick) {
        Map.Entry<Long, Long> run = lastByFirst.floorEntry(tick);
        return run != null && run.getValue() >= tick;
    }

    boolean isEmpty() {
        return lastByFirst.isEmpty();
    }

    /** Oldest first. */
    List<Run> runs() {
        return lastByFirst.entrySet().stream()
                .map(run -> new Run(run.getKey(), run.getValue()))
                .toList();
    }

    /** From its oldest tick to its newest. It must have one. */
    Run span() {
        return new Run(lastByFirst.firstKey(), lastByFirst.lastEntry().getValue());
    }
}
