package io.tailwatch.paths;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A table's sealed ticks that have positions. It needs the table's lock. */
final class Columns {
    private final TreeMap<Long, Column> byTick = new TreeMap<>();

    /** The slots that each span uses, so that finding the unused ones reads few sets, and no page that may be on disk. */
    private final TreeMap<Long, BitSet> slotsBySpan = new TreeMap<>();

    /** Every region asks for the same ticks, so the list of their columns is made once. */
    private Column[] lastRun = {};

    private long lastRunFrom;

    void add(long tick, Column column, OpenTick source) {
        if (column.size() > 0) {
            byTick.put(tick, column);
            source.addSlotsTo(slotsBySpan.computeIfAbsent(TickSpans.startOf(tick), _ -> new BitSet()));
        }
    }

    /** Puts a copy in the scratch in the place of the tick's column, unless that has been dropped meanwhile. */
    void replace(long tick, Column moved) {
        if (byTick.replace(tick, moved) == null) {
            moved.release();
            return;
        }
        lastRun = new Column[0];
    }

    /** Says whether some slots may now be unused. */
    boolean dropBefore(long tick) {
        Map<Long, Column> expired = byTick.headMap(tick);
        expired.values().forEach(Column::release);
        expired.clear();
        lastRun = lastRunFrom < tick ? new Column[0] : lastRun;
        Map<Long, BitSet> spans =
                slotsBySpan.headMap(byTick.isEmpty() ? Long.MAX_VALUE : TickSpans.startOf(byTick.firstKey()));
        boolean any = !spans.isEmpty();
        spans.clear();
        return any;
    }

    Column of(long tick) {
        return byTick.getOrDefault(tick, Column.EMPTY);
    }

    /** A view of those from this tick on. */
    NavigableMap<Long, Column> from(long tick) {
        return byTick.tailMap(tick, true);
    }

    /** The same as a list that needs no lock. */
    List<Map.Entry<Long, Column>> copyFrom(long tick) {
        return from(tick).entrySet().stream().map(Map.Entry::copyOf).toList();
    }

    /** A column for each of these sealed ticks. The array is shared, and never changed. */
    Column[] run(long from, long last) {
        if (from != lastRunFrom || lastRun.length != last - from + 1) {
            Column[] run = new Column[Math.toIntExact(last - from + 1)];
            Arrays.fill(run, Column.EMPTY);
            byTick.subMap(from, true, last, true).forEach((tick, column) -> run[(int) (tick - from)] = column);
            lastRun = run;
            lastRunFrom = from;
        }
        return lastRun;
    }

    void addSlotsTo(BitSet set) {
        slotsBySpan.values().forEach(set::or);
    }
}
