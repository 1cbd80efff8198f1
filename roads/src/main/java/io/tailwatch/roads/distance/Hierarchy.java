package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A contraction hierarchy: junctions leave the graph in rounds, least important first, and shortcuts keep the
 * distances among the rest. Junctions of one round are never neighbours, so a round runs on all cores.
 */
final class Hierarchy {
    /** Above this many neighbours, a junction's cost is refreshed only when it is about to leave. */
    private static final int EAGER_DEGREE = 40;
    /** The weight that keeps the hierarchy shallow, against the one that keeps it sparse. */
    private static final float DEPTH_WEIGHT = 0.3f;

    /** The last of every so many junctions leave in a {@link CoverOrder}. They are most of any label's hubs. */
    private static final int TOP_SHARE = 16;

    /** Their labels are held on the heap. */
    private static final int MOST_TOP = 1 << 16;

    /** Once a junction has left, its arcs stay as they were, and all lead to later rounds. */
    private final long[][] arcs;

    private final List<int[]> rounds = new ArrayList<>();
    private final boolean[] leaving;
    private final boolean[] left;
    private final int[] depths;
    private final float[] costs;
    private final long[][][] shortcuts;

    Hierarchy(Junctions junctions) {
        int count = junctions.count();
        arcs = new long[count][];
        leaving = new boolean[count];
        left = new boolean[count];
        depths = new int[count];
        costs = new float[count];
        shortcuts = new long[count][][];
        BuildPool<Shortcuts> pool = new BuildPool<>(() -> new Shortcuts(arcs, leaving));
        pool.forEach(count, (finder, junction) -> {
            LongArrayList own = new LongArrayList();
            for (int arc = junctions.firstArc()[junction]; arc < junctions.firstArc()[junction + 1]; arc++) {
                Arcs.add(own, junctions.heads()[arc], 1, junctions.lengths()[arc]);
            }
            arcs[junction] = finder.distinct(junction, own);
            costs[junction] = own.size();
        });
        int[] remaining = IntStream.range(0, count).toArray();
        int[] changed = remaining;
        while (remaining.length > Math.min(count / TOP_SHARE, MOST_TOP)) {
            refreshCosts(changed, pool);
            changed = remove(chooseRound(remaining, pool), pool);
            remaining =
                    Arrays.stream(remaining).filter(junction -> !left[junction]).toArray();
        }
        orderTop(remaining);
    }

    /** They are not contracted: in an order that was not chosen to keep shortcuts few, that takes very long. */
    private void orderTop(int[] top) {
        long[][] among = new long[top.length][];
        Arrays.setAll(among, i -> Arcs.renamed(arcs[top[i]], junction -> Arrays.binarySearch(top, junction)));
        CoverOrder cover = new CoverOrder(among);
        long[][] upward = cover.upwardArcs();
        int[] roundOf = new int[top.length];
        List<IntArrayList> topRounds = new ArrayList<>();
        for (int node : IntArrays.reverse(cover.order())) {
            for (int at = 0; at < upward[node].length; at += Arcs.STRIDE) {
                int above = Arcs.head(upward[node], at);
                roundOf[above] = Math.max(roundOf[above], roundOf[node] + 1);
            }
            if (roundOf[node] == topRounds.size()) {
                topRounds.add(new IntArrayList());
            }
            topRounds.get(roundOf[node]).add(top[node]);
            arcs[top[node]] = Arcs.renamed(upward[node], i -> top[i]);
        }
        topRounds.forEach(round -> rounds.add(round.intStream().sorted().toArray()));
    }

    /** The rounds, last first: every arc leads to a round earlier in this list. */
    List<int[]> roundsFromTop() {
        return rounds.reversed();
    }

    long[] upwardArcs(int junction) {
        return arcs[junction];
    }

    private void refreshCosts(int[] changed, BuildPool<Shortcuts> pool) {
        pool.forEach(changed.length, (finder, i) -> {
            if (arcs[changed[i]].length <= EAGER_DEGREE * Arcs.STRIDE) {
                costs[changed[i]] = cost(changed[i], finder.around(changed[i]));
            }
        });
    }

    /** A round can be empty, but then costs were refreshed, and there are only so many stale ones. */
    private int[] chooseRound(int[] remaining, BuildPool<Shortcuts> pool) {
        int[] candidates =
                Arrays.stream(remaining).filter(this::isLeastAmongNeighbours).toArray();
        Arrays.stream(candidates).forEach(junction -> leaving[junction] = true);
        pool.forEach(candidates.length, (finder, i) -> {
            int junction = candidates[i];
            shortcuts[junction] = finder.around(junction);
            costs[junction] = Math.max(costs[junction], cost(junction, shortcuts[junction]));
        });
        Arrays.stream(candidates).forEach(junction -> leaving[junction] = false);
        int[] round =
                Arrays.stream(candidates).filter(this::isLeastAmongNeighbours).toArray();
        Arrays.stream(round).forEach(junction -> left[junction] = true);
        rounds.add(round);
        return round;
    }

    private float cost(int junction, long[][] added) {
        long addedArcs = 0;
        long addedHops = 0;
        for (long[] fromNeighbour : added) {
            addedArcs += fromNeighbour.length / Arcs.STRIDE;
            addedHops += hops(fromNeighbour);
        }
        return addedArcs / (2f * added.length + 1) + addedHops / (2f * hops(arcs[junction]) + 1);
    }

    private static long hops(long[] arcs) {
        long hops = 0;
        for (int at = 0; at < arcs.length; at += Arcs.STRIDE) {
            hops += Arcs.hops(arcs, at);
        }
        return hops;
    }

    private boolean isLeastAmongNeighbours(int junction) {
        long[] own = arcs[junction];
        for (int at = 0; at < own.length; at += Arcs.STRIDE) {
            if (importance(Arcs.head(own, at)) < importance(junction)) {
                return false;
            }
        }
        return true;
    }

    /** Never equal for two junctions: ties fall to a one-to-one hash. Non-negative floats sort as their bits do. */
    private long importance(int junction) {
        return (long) Float.floatToRawIntBits(DEPTH_WEIGHT * depths[junction] + costs[junction]) << 32
                | Integer.toUnsignedLong(HashCommon.murmurHash3(junction));
    }

    /** Replaces the round's junctions by their shortcuts, and returns their neighbours. */
    private int[] remove(int[] round, BuildPool<Shortcuts> pool) {
        LongArrayList links = new LongArrayList();
        List<long[]> added = new ArrayList<>();
        for (int junction : round) {
            for (int i = 0; i < shortcuts[junction].length; i++) {
                int neighbour = Arcs.head(arcs[junction], i * Arcs.STRIDE);
                depths[neighbour] = Math.max(depths[neighbour], depths[junction] + 1);
                links.add((long) neighbour << 32 | added.size());
                added.add(shortcuts[junction][i]);
            }
            shortcuts[junction] = new long[0][];
        }
        long[] byNeighbour = links.toLongArray();
        Arrays.sort(byNeighbour);
        int[] starts = IntStream.rangeClosed(0, byNeighbour.length)
                .filter(i -> i == 0 || i == byNeighbour.length || byNeighbour[i] >> 32 != byNeighbour[i - 1] >> 32)
                .toArray();
        int[] neighbours = new int[starts.length - 1];
        pool.forEach(neighbours.length, (finder, i) -> {
            int neighbour = (int) (byNeighbour[starts[i]] >> 32);
            LongArrayList merged = new LongArrayList();
            for (int at = 0; at < arcs[neighbour].length; at += Arcs.STRIDE) {
                if (!left[Arcs.head(arcs[neighbour], at)]) {
                    merged.addElements(merged.size(), arcs[neighbour], at, Arcs.STRIDE);
                }
            }
            for (int link = starts[i]; link < starts[i + 1]; link++) {
                merged.addElements(merged.size(), added.get((int) byNeighbour[link]));
            }
            arcs[neighbour] = finder.distinct(neighbour, merged);
            neighbours[i] = neighbour;
        });
        return neighbours;
    }
}
