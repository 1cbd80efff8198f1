package io.tailwatch.tools.archive;

import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** How many positions an archive has around some ticks: in each of the nearest, and further off in one tick of each file. */
final class PositionCounts {
    private static final int NEAR_TICKS = Series.TICKS_A_FILE;

    /** Six hours of the usual ticks. */
    private static final int FAR_TICKS = 180 * Series.TICKS_A_FILE;

    private final Run ticks;
    private final NavigableMap<Long, Integer> positions = new TreeMap<>();

    /** A hole may outlast a switch, so every history counts. */
    PositionCounts(Archive archive, Run ticks) throws IOException {
        this.ticks = ticks;
        for (ArchiveFolder folder : archive.folders().values()) {
            Map<Long, Integer> sums = new HashMap<>();
            for (Map.Entry<String, Series> series : folder.list().byName().entrySet()) {
                if (!series.getKey().equals(Series.QUERIES) && !Series.hasParts(series.getKey())) {
                    count(series.getValue()).forEach((tick, count) -> sums.merge(tick, count, Integer::sum));
                }
            }
            sums.forEach((tick, sum) -> positions.merge(tick, sum, Math::max));
        }
    }

    List<Integer> before() {
        return weighed(positions.headMap(ticks.first(), false));
    }

    List<Integer> after() {
        return weighed(positions.tailMap(ticks.last(), false));
    }

    /** A sample stands for several ticks, or the usual number would lag so far that a shrinking fleet became one hole. */
    static List<Integer> weighed(NavigableMap<Long, Integer> counts) {
        List<Integer> weighed = new ArrayList<>();
        counts.forEach((tick, count) -> {
            long next = Objects.requireNonNullElse(counts.higherKey(tick), tick + 1);
            weighed.addAll(Collections.nCopies((int) Math.min(next - tick, Hole.USUAL_TICKS / 3), count));
        });
        return weighed;
    }

    private Map<Long, Integer> count(Series series) throws IOException {
        Map<Long, Integer> counts = new HashMap<>();
        Map<Long, Path> near = new HashMap<>(series.filesOf(ticks.first() - NEAR_TICKS, ticks.first()));
        near.putAll(series.filesOf(ticks.last(), ticks.last() + NEAR_TICKS));
        for (Map.Entry<Long, Path> file : series.filesOf(ticks.first() - FAR_TICKS, ticks.last() + FAR_TICKS)
                .entrySet()) {
            try {
                Series.read(
                        file.getValue(), near.containsKey(file.getKey()) ? Long.MAX_VALUE : file.getKey(), frame -> {
                            if (frame.hasPositions()) {
                                counts.put(frame.tick(), TickCodec.size(frame.contents()));
                            }
                        });
            } catch (NoSuchFileException _) {
                // It has just expired.
            }
        }
        return counts;
    }
}
