package io.tailwatch.benchmarks.matching;

import io.tailwatch.engine.Matches;
import io.tailwatch.roads.distance.Plane;
import java.util.EnumMap;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** The CPU time of single searches, by the kind of rider. */
final class RiderCosts {
    private static final int JUMP_DM = 15_000;

    enum Kind {
        ORDINARY,
        /** It has no answer from the tick before. */
        COLD,
        /** Its window jumps once. */
        SPLIT,
        /** It jumps more often. */
        WILD,
        /** Its last match was over 1.5 km away. */
        LONELY
    }

    private final Map<Kind, LongSummaryStatistics> nanos = new EnumMap<>(Kind.class);
    private final Map<Kind, Long> predicted = new EnumMap<>(Kind.class);

    static Kind kindOf(Plane plane, long[] points, Matches last) {
        int jumps = 0;
        long before = plane.locate(points[0]);
        for (long point : points) {
            long at = plane.locate(point);
            jumps += Math.hypot(Plane.x(at) - Plane.x(before), Plane.y(at) - Plane.y(before)) > JUMP_DM ? 1 : 0;
            before = at;
        }
        if (jumps > 0) {
            return jumps == 1 ? Kind.SPLIT : Kind.WILD;
        }
        if (last.size() == 0) {
            return Kind.COLD;
        }
        return last.scoresDm()[last.size() - 1] > (long) JUMP_DM * points.length ? Kind.LONELY : Kind.ORDINARY;
    }

    synchronized void add(Kind kind, long searchNanos, int predictedNanos) {
        predicted.merge(kind, (long) predictedNanos, Long::sum);
        nanos.computeIfAbsent(kind, _ -> new LongSummaryStatistics()).accept(searchNanos);
    }

    /** Prints what was added over this many ticks, and starts again. */
    synchronized void report(int ticks) {
        nanos.forEach((kind, all) -> System.out.printf(
                "  %-6s %6.0f riders a tick, %6.1f ms in all; each %.3f ms on average and %.1f at worst; the forest counted %.3f%n",
                kind.name().toLowerCase(Locale.ROOT),
                (double) all.getCount() / ticks,
                all.getSum() * 1e-6 / ticks,
                all.getAverage() * 1e-6,
                all.getMax() * 1e-6,
                predicted.getOrDefault(kind, 0L) * 1e-6 / all.getCount()));
        predicted.clear();
        nanos.clear();
    }
}
