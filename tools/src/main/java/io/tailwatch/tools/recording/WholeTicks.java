package io.tailwatch.tools.recording;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which ticks of a {@code positions.bin} are known to be whole. An export ends every tick with an empty batch, so one
 * that lacks it was lost. In any other file a tick with no batch is one in which nobody reported.
 */
final class WholeTicks {
    private static final int FEWEST_MARKS = 3;

    /** First to last tick of each run that ends with empty batches. */
    private final TreeMap<Long, Long> runs = new TreeMap<>();

    private long lastTick = -1;
    private boolean lastIsOpen;
    private boolean anyMarked;
    private long marked;
    private long unmarked;

    /** Ticks must not decrease. */
    void addBatch(long tick, long positions) {
        unmarked += lastIsOpen && tick != lastTick ? 1 : 0;
        if (positions == 0) {
            Map.Entry<Long, Long> run = runs.lastEntry();
            boolean joins = run != null && tick <= run.getValue() + 1;
            runs.put(joins ? runs.lastKey() : tick, tick);
            anyMarked |= lastIsOpen && tick == lastTick;
            marked += lastIsOpen && tick == lastTick && joins ? 1 : 0;
        }
        lastIsOpen = positions > 0;
        lastTick = tick;
    }

    /** Joined exports have far more marked ticks than cut ones, and each run is one export. A short one has no cut. */
    private boolean isExport() {
        return (anyMarked && unmarked == 0)
                || (marked >= FEWEST_MARKS && marked >= FEWEST_MARKS * (unmarked + runs.size() - 1));
    }

    Optional<String> gapIn(long fromTick, long untilTick) {
        long from = Math.max(fromTick, 0);
        Map.Entry<Long, Long> run = runs.floorEntry(from);
        long missing = run == null ? from : Math.max(from, run.getValue() + 1);
        if (!isExport() || missing > untilTick) {
            return Optional.empty();
        }
        Long resumes = runs.higherKey(missing);
        return Optional.of("ticks %d to %d are missing or cut off"
                .formatted(run == null ? from : run.getValue() + 1, resumes == null ? untilTick : resumes - 1));
    }
}
