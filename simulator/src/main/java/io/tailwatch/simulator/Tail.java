package io.tailwatch.simulator;

import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A follower that stands just behind its rider at first, lets it get ahead, and then drives its route. */
final class Tail {
    private static final int FIRST_LAG_TICKS = 5;

    /** Enough for a red light and a side street on top of the longest lag that it aims for. */
    private static final int SPARE_TICKS = 128;

    private static final int TICKS_AN_AIM = 30;
    private static final double WANDER = 0.3;

    /** In one tick it gains or loses at most this part of one. */
    private static final double HASTE = 0.4;

    private static final int DM_BETWEEN_LIGHTS = 12_000;
    private static final int LONGEST_LIGHT_TICKS = 30;
    private static final int DM_BETWEEN_SIDE_STREETS = 15_000;
    private static final int NO_NODE = -1;

    private final RoadGraph graph;
    private final int usualLag;
    private final boolean wanders;
    private final SplittableRandom random;

    /** The rider's {@link Telemetry#position positions}, by their age. */
    private final long[] route;

    /** The age of its place on the route. On a side street, of the place where it will come back. */
    private double lag;

    private double aim;
    private int waitTicks;
    private @Nullable SideStreet sideStreet;

    Tail(RoadGraph graph, int usualLag, boolean wanders, long riderPosition, SplittableRandom random) {
        this.graph = graph;
        this.usualLag = usualLag;
        this.wanders = wanders;
        this.random = random;
        route = new long[2 * usualLag + SPARE_TICKS];
        Arrays.fill(route, riderPosition);
        aim = usualLag;
        waitTicks = Math.max(0, usualLag - FIRST_LAG_TICKS);
        lag = usualLag - waitTicks;
    }

    /** Takes the rider's next position. */
    void see(long riderPosition) {
        System.arraycopy(route, 0, route, 1, route.length - 1);
        route[0] = riderPosition;
    }

    /** Drives for the tick that it last saw, and gives its position. */
    long drive() {
        lag++;
        if (sideStreet != null && sideStreet.drive()) {
            return sideStreet.position();
        }
        if (sideStreet != null) {
            sideStreet = null;
        } else if (waitTicks > 0) {
            waitTicks--;
        } else if (wanders) {
            return wander();
        } else {
            lag--;
        }
        return placeAt(lag);
    }

    private long wander() {
        if (random.nextInt(TICKS_AN_AIM) == 0) {
            aim = usualLag * (1 + random.nextDouble(-WANDER, WANDER));
        }
        long here = placeAt(lag);
        // The light at which the rider waited may be green by now.
        while (lag >= aim + 2 && placeAt(lag - 1) == here) {
            lag--;
        }
        double next = Math.max(0, lag - 1 + Math.clamp(aim - (lag - 1), -HASTE, HASTE));
        int junction = junction(here, placeAt(next));
        // It does not dawdle while it is catching up.
        if (junction != NO_NODE && next <= aim + 1) {
            int lengthDm = graph.lengthDm(edgeOf(here));
            if (random.nextInt(DM_BETWEEN_LIGHTS) < lengthDm) {
                waitTicks = random.nextInt(LONGEST_LIGHT_TICKS);
                return here;
            }
            if (random.nextInt(DM_BETWEEN_SIDE_STREETS) < lengthDm) {
                sideStreet = sideStreetFrom(junction);
            }
            if (sideStreet != null) {
                return sideStreet.position();
            }
        }
        lag = next;
        return placeAt(lag);
    }

    /** If there is one, the lag becomes that of its far end. */
    private @Nullable SideStreet sideStreetFrom(int junction) {
        IntSet ridden = new IntOpenHashSet();
        Int2IntMap ageByNode = new Int2IntOpenHashMap();
        for (int age = 0; age < Math.ceil(lag); age++) {
            ridden.add(edgeOf(route[age]));
            ridden.add(edgeOf(route[age + 1]));
            ageByNode.put(junction(route[age + 1], route[age]), age);
        }
        ageByNode.remove(junction);
        SideStreet found = SideStreet.find(graph, junction, ageByNode.keySet(), ridden);
        if (found != null) {
            lag = ageByNode.get(found.end());
        }
        return found;
    }

    private long placeAt(double age) {
        long newer = route[(int) age];
        long older = route[(int) Math.ceil(age)];
        double share = age - Math.floor(age);
        if (Telemetry.edgeId(newer) == Telemetry.edgeId(older)) {
            return newer + Math.round((double) (older - newer) * share);
        }
        return share < 0.5 ? newer : older;
    }

    /** The node between two positions, if they are on edges that meet. */
    private int junction(long position, long next) {
        int edge = edgeOf(position);
        int other = edgeOf(next);
        for (int node : new int[] {graph.from(edge), graph.to(edge)}) {
            if (edge != other && (node == graph.from(other) || node == graph.to(other))) {
                return node;
            }
        }
        return NO_NODE;
    }

    private int edgeOf(long position) {
        return graph.edgeIndex(Telemetry.edgeId(position));
    }
}
