package io.tailwatch.roads;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Snaps one vehicle's fixes together. Each goes where {@link Snapper} puts it, unless that makes the vehicle hop between
 * roads that do not join there, and a road nearly as near avoids the hop. The choice is Viterbi's: the least sum of extra
 * metres, with a price on each hop. Thread-safe.
 */
public final class TrackSnapper {
    /** How much worse than the best a road may fit a fix. */
    private static final double MOST_EXTRA_METRES = 15;

    private static final double HOP_METRES = 60;

    /** Two fixes further apart say nothing about each other's roads. */
    private static final double LONGEST_STEP_METRES = 200;

    /** Between fixes a vehicle may turn a corner, and noise may put one of them round another. */
    private static final double DETOUR_METRES = 40;

    /** The fixes of a vehicle at rest may be this far apart. */
    private static final double NOISE_METRES = 8;

    private record Choice(
            int fix, long point, double cost, @Nullable Choice before) {}

    private final RoadGraph graph;
    private final Snapper snapper;

    public TrackSnapper(RoadGraph graph, Snapper snapper) {
        this.graph = graph;
        this.snapper = snapper;
    }

    /** For each fix, in order of time, its {@link Point} or {@link Point#NONE}. */
    public long[] snap(List<Fix> reported) {
        List<Fix> fixes = IntStream.range(0, reported.size())
                .mapToObj(i -> withCredibleBearing(reported, i))
                .toList();
        long[] points = fixes.stream().mapToLong(snapper::snap).toArray();
        int[] onRoad = IntStream.range(0, points.length)
                .filter(i -> points[i] != Point.NONE)
                .toArray();
        boolean hops = IntStream.range(1, onRoad.length)
                .anyMatch(i -> isHop(
                        points[onRoad[i - 1]],
                        points[onRoad[i]],
                        metres(fixes.get(onRoad[i - 1]), fixes.get(onRoad[i]))));
        if (!hops) {
            return points;
        }
        List<Choice> choices = List.of();
        for (int fix : onRoad) {
            choices = extend(choices, fixes, fix);
        }
        for (Choice choice = choices.getFirst(); choice != null; choice = choice.before()) {
            points[choice.fix()] = choice.point();
        }
        return points;
    }

    /** Many devices write 0 for no bearing, so it counts only where the track does go north. */
    private static Fix withCredibleBearing(List<Fix> fixes, int index) {
        Fix fix = fixes.get(index);
        if (fix.bearing() != 0 || fixes.size() == 1) {
            return fix;
        }
        Fix before = fixes.get(Math.max(0, index - 1));
        Fix after = fixes.get(Math.min(fixes.size() - 1, index + 1));
        double northMetres = (after.lat() - before.lat()) * Earth.METRES_PER_DEGREE;
        boolean goesNorth = northMetres > Math.max(NOISE_METRES, Math.sqrt(0.5) * metres(before, after));
        return goesNorth ? fix : new Fix(fix.lat(), fix.lon(), Double.NaN);
    }

    /** The cheapest way to each road near the fix, cheapest first. */
    private List<Choice> extend(List<Choice> earlier, List<Fix> fixes, int fix) {
        double step =
                earlier.isEmpty() ? 0 : metres(fixes.get(earlier.getFirst().fix()), fixes.get(fix));
        List<Choice> choices = new ArrayList<>();
        for (Snapper.Candidate road : snapper.candidates(fixes.get(fix), MOST_EXTRA_METRES)) {
            Choice before = earlier.isEmpty() ? null : earlier.getFirst();
            double cost = before == null ? 0 : before.cost() + HOP_METRES;
            for (Choice other : earlier) {
                if (other.cost() < cost && !isHop(other.point(), road.point(), step)) {
                    before = other;
                    cost = other.cost();
                }
            }
            choices.add(new Choice(fix, road.point(), cost + road.extraMetres(), before));
        }
        choices.sort(Comparator.comparingDouble(Choice::cost));
        return choices;
    }

    private static double metres(Fix fix, Fix other) {
        return Earth.metres(fix.lat(), fix.lon(), other.lat(), other.lon());
    }

    /** Whether no way by road is about as short as the step between the two fixes. */
    private boolean isHop(long point, long other, double stepMetres) {
        int start = Point.edge(point);
        int goal = Point.edge(other);
        if (start == goal || stepMetres > LONGEST_STEP_METRES) {
            return false;
        }
        long limitDm = Math.round(10 * (2 * stepMetres + DETOUR_METRES));
        IntSet reached = new IntOpenHashSet();
        var queue = new LongHeapPriorityQueue();
        queue.enqueue((long) Point.offset(point) << 32 | graph.from(start));
        queue.enqueue((long) (graph.lengthDm(start) - Point.offset(point)) << 32 | graph.to(start));
        while (!queue.isEmpty() && queue.firstLong() >>> 32 <= limitDm) {
            long dm = queue.firstLong() >>> 32;
            int node = (int) queue.dequeueLong();
            if ((node == graph.from(goal) && dm + Point.offset(other) <= limitDm)
                    || (node == graph.to(goal) && dm + graph.lengthDm(goal) - Point.offset(other) <= limitDm)) {
                return false;
            }
            if (reached.add(node)) {
                for (int arc = graph.firstArc(node); arc < graph.firstArc(node + 1); arc++) {
                    queue.enqueue(
                            Math.min(limitDm + 1, dm + graph.lengthDm(graph.arcEdge(arc))) << 32 | graph.arcHead(arc));
                }
            }
        }
        return true;
    }
}
