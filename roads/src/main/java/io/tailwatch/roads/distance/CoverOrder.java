package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Orders the top of a {@link Hierarchy}: next comes the node that lies on the most shortest ways that no earlier one covers, for each
 * label that it would join. Those ways are counted in a sample of trees. Any order gives exact labels, and this gives short ones.
 */
final class CoverOrder {
    /** A sample has each node about so many times. */
    private static final int SAMPLED = 48;

    /** A new sample is taken when only this share of the last is uncovered. */
    private static final double WORN = 0.6;

    /** Added to the count of a node's trees, so that luck in a few does not make it the best. */
    private static final int DOUBT = 4;

    /** The uncovered ways from one root. A node comes before those that are reached through it. */
    private record Tree(int[] nodes, int[] parents) {}

    private final long[][] arcs;

    /** For each node, the place in the order of each of its hubs so far, and the distance to it. */
    private final LongArrayList[] labels;

    private final boolean[] chosen;
    private final IntArrayList order = new IntArrayList();

    /** Takes a graph of {@link Arcs}. */
    CoverOrder(long[][] arcs) {
        this.arcs = arcs;
        labels = new LongArrayList[arcs.length];
        Arrays.setAll(labels, _ -> new LongArrayList());
        chosen = new boolean[arcs.length];
        chooseAll();
    }

    /** The most important first. */
    int[] order() {
        return order.toIntArray();
    }

    /**
     * Each node's arcs to earlier ones, by which it climbs to each of its hubs in the shortest way. A hub needs no arc if the label of a
     * later one that has an arc gives that way.
     */
    long[][] upwardArcs() {
        long[][] upward = new long[arcs.length][];
        new BuildPool<>(() -> new Reached(arcs.length)).forEach(arcs.length, (climbed, node) -> {
            LongArrayList own = new LongArrayList();
            climbed.clear();
            // A label ends with its own node.
            for (int at = labels[node].size() - 4; at >= 0; at -= 2) {
                int hub = (int) labels[node].getLong(at);
                long distance = labels[node].getLong(at + 1);
                if (distance < climbed.get(hub)) {
                    Arcs.add(own, order.getInt(hub), 1, distance);
                    spread(order.getInt(hub), distance, climbed);
                }
            }
            upward[node] = own.toLongArray();
        });
        return upward;
    }

    private void spread(int node, long distance, Reached hubs) {
        for (int at = 0; at < labels[node].size(); at += 2) {
            hubs.lower((int) labels[node].getLong(at), distance + labels[node].getLong(at + 1));
        }
    }

    private void chooseAll() {
        BuildPool<Search> pool = new BuildPool<>(Search::new);
        Search search = new Search();
        Random random = new Random(0);
        while (order.size() < arcs.length) {
            int[] rest = IntStream.range(0, arcs.length)
                    .filter(node -> !chosen[node])
                    .toArray();
            Sample sample = new Sample(grow(IntArrays.shuffle(rest, random), pool), arcs.length);
            NodeHeap best = new NodeHeap();
            for (int node : rest) {
                best.push(-sample.merit(node), node);
            }
            for (double enough = WORN * sample.uncovered; sample.uncovered > enough; ) {
                int node = best.pop();
                long key = -sample.merit(node);
                if (!best.isEmpty() && key > best.leastKey()) {
                    best.push(key, node);
                } else {
                    sample.cover(node);
                    choose(node, search);
                }
            }
        }
    }

    private List<Tree> grow(int[] roots, BuildPool<Search> pool) {
        List<Tree> trees = new ArrayList<>();
        for (long size = 0; trees.size() < roots.length && size < (long) SAMPLED * roots.length; ) {
            int first = trees.size();
            Tree[] more = new Tree[Math.min(roots.length - first, 8 + first / 8)];
            pool.forEach(more.length, (search, i) -> more[i] = search.from(roots[first + i]));
            for (Tree tree : more) {
                trees.add(tree);
                size += tree.nodes().length;
            }
        }
        return trees;
    }

    private void choose(int hub, Search search) {
        for (int node : search.from(hub).nodes()) {
            labels[node].add(order.size());
            labels[node].add(search.reached.get(node));
        }
        chosen[hub] = true;
        order.add(hub);
    }

    /** Dijkstra's search, which stops wherever a hub gives as short a way. */
    private final class Search {
        private final Reached reached = new Reached(arcs.length);
        private final Reached hubs = new Reached(arcs.length);
        private final NodeHeap heap = new NodeHeap();
        private final int[] parentOf = new int[arcs.length];

        Tree from(int root) {
            hubs.clear();
            spread(root, 0, hubs);
            IntArrayList nodes = new IntArrayList();
            IntArrayList parents = new IntArrayList();
            reached.clear();
            reach(root, 0, -1);
            while (!heap.isEmpty()) {
                long distance = heap.leastKey();
                int node = heap.pop();
                if (distance == reached.get(node) && (node == root || !isCovered(node, distance))) {
                    long[] own = arcs[node];
                    for (int at = 0; at < own.length; at += Arcs.STRIDE) {
                        reach(Arcs.head(own, at), distance + Arcs.length(own, at), nodes.size());
                    }
                    nodes.add(node);
                    parents.add(parentOf[node]);
                }
            }
            return new Tree(nodes.toIntArray(), parents.toIntArray());
        }

        private void reach(int node, long distance, int parent) {
            if (!chosen[node] && reached.lower(node, distance)) {
                parentOf[node] = parent;
                heap.push(distance, node);
            }
        }

        private boolean isCovered(int node, long distance) {
            long[] label = labels[node].elements();
            for (int at = labels[node].size() - 2; at >= 0; at -= 2) {
                if (hubs.get((int) label[at]) + label[at + 1] <= distance) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Trees laid end to end, so that each place is followed by all those below it. */
    private static final class Sample {
        // By place: the one above it or -1, how many places it and those below it take, and how many of them are
        // uncovered.
        private final int[] parents;
        private final int[] extents;
        private final int[] ways;

        // Each node's places.
        private final int[] firstOfNode;
        private final int[] places;
        private int uncovered;

        Sample(List<Tree> trees, int nodeCount) {
            firstOfNode = new int[nodeCount + 1];
            for (Tree tree : trees) {
                for (int node : tree.nodes()) {
                    firstOfNode[node]++;
                }
            }
            Arrays.parallelPrefix(firstOfNode, Integer::sum);
            places = new int[firstOfNode[nodeCount]];
            parents = new int[places.length];
            extents = new int[places.length];
            trees.forEach(this::add);
            ways = extents.clone();
        }

        private void add(Tree tree) {
            int[] sizes = new int[tree.nodes().length];
            Arrays.fill(sizes, 1);
            for (int i = sizes.length - 1; i > 0; i--) {
                sizes[tree.parents()[i]] += sizes[i];
            }
            int[] placeOf = new int[sizes.length];
            for (int i = 0; i < sizes.length; i++) {
                int parent = i == 0 ? -1 : placeOf[tree.parents()[i]];
                int place = uncovered;
                if (i > 0) {
                    place = parent + extents[parent];
                    extents[parent] += sizes[i];
                }
                placeOf[i] = place;
                parents[place] = parent;
                extents[place] = 1;
                places[--firstOfNode[tree.nodes()[i]]] = place;
            }
            uncovered += sizes.length;
        }

        /** The tree that a node counts most in is left out, as the node may merely be near its root. */
        long merit(int node) {
            long sum = 0;
            int most = 0;
            int trees = 0;
            for (int i = firstOfNode[node]; i < firstOfNode[node + 1]; i++) {
                int count = ways[places[i]];
                sum += count;
                most = Math.max(most, count);
                trees += Math.min(count, 1);
            }
            return (sum - most) * 1024 / (trees + DOUBT);
        }

        void cover(int node) {
            for (int i = firstOfNode[node]; i < firstOfNode[node + 1]; i++) {
                int place = places[i];
                int count = ways[place];
                if (count > 0) {
                    uncovered -= count;
                    Arrays.fill(ways, place, place + extents[place], 0);
                    for (int above = parents[place]; above >= 0; above = parents[above]) {
                        ways[above] -= count;
                    }
                }
            }
        }
    }
}
