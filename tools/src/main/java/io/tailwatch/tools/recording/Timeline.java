package io.tailwatch.tools.recording;

import io.tailwatch.model.Query;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The ticks of a recording that have positions or queries. The gaps between them may be of any length. */
public final class Timeline {
    public static final long END = Long.MAX_VALUE;

    /** First tick to last tick of each stretch that some query covers. */
    private final TreeMap<Long, Long> covered = new TreeMap<>();

    private final long[] positionTicks;

    /** The queries must be in order of first tick. */
    public Timeline(long[] positionTicks, List<Query> queries) {
        this.positionTicks = positionTicks;
        for (Query query : queries) {
            Map.Entry<Long, Long> last = covered.lastEntry();
            boolean joins = last != null && query.fromTick() <= last.getValue() + 1;
            covered.merge(joins ? covered.lastKey() : query.fromTick(), query.untilTick(), Math::max);
        }
    }

    public long first() {
        return after(-1);
    }

    /** The next such tick, or {@link #END}. */
    public long after(long tick) {
        if (isCovered(tick + 1)) {
            return tick + 1;
        }
        int found = Arrays.binarySearch(positionTicks, tick + 1);
        int index = found >= 0 ? found : -found - 1;
        long withPositions = index < positionTicks.length ? positionTicks[index] : END;
        return Math.min(withPositions, Objects.requireNonNullElse(covered.higherKey(tick), END));
    }

    public boolean isCovered(long tick) {
        Map.Entry<Long, Long> stretch = covered.floorEntry(tick);
        return stretch != null && tick <= stretch.getValue();
    }

    /** The last tick of the stretch of queries that starts at this tick, if one does. */
    public OptionalLong stretchFrom(long tick) {
        Long last = covered.get(tick);
        return last == null ? OptionalLong.empty() : OptionalLong.of(last);
    }

    public long size() {
        return Arrays.stream(positionTicks).filter(tick -> !isCovered(tick)).count()
                + covered.entrySet().stream()
                        .mapToLong(stretch -> stretch.getValue() - stretch.getKey() + 1)
                        .sum();
    }
}
