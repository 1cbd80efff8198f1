package io.tailwatch.engine;

import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Every path of the index in one of a few {@link Tree trees}, whose boxes hold for the whole window at the loaded tick.
 *
 * <p>The first tree is planted once an epoch. Its boxes for the tail and the head hold every point that its members have
 * had there, so a load only stretches them. The paths that would stretch one far, and the newcomers, get a small tree
 * of their own in each load. A small tree's boxes for the ends are drawn again in every load.
 *
 * <p>The forest is kept up only from when a search asks for it until none has for a whole window.
 */
final class Forest {
    static final int TAIL = 0;
    static final int HEAD = 1;

    static final int MOST_TREES = 64;

    private static final int SLOTS_PER_TASK = 4096;
    private static final int LEAVES_PER_TASK = 256;
    private static final int LEAVES_PER_PASS = 16;
    private static final int PASS = LEAVES_PER_PASS * Tree.LEAF_SIZE;

    private final RoadIndex roads;
    private final PathStore paths;
    private final PathIndex index;
    private final Sketches sketches;
    private final Horizon horizon;
    private final Scale scale;
    private final IntArrayList homeless = new IntArrayList();
    private final List<Tree> trees = new ArrayList<>();
    private long plantings;
    private long generation;
    private int gridsSeen;
    private volatile boolean awake;
    private volatile long wantedTick;

    Forest(RoadIndex roads, PathStore paths, PathIndex index, Horizon horizon) {
        this.roads = roads;
        this.paths = paths;
        this.index = index;
        this.horizon = horizon;
        sketches = index.sketches();
        scale = sketches.scale();
    }

    /** Call before reading the trees. Thread-safe. */
    void wake() {
        if (wantedTick != paths.tick()) {
            wantedTick = paths.tick();
        }
        if (!awake) {
            synchronized (this) {
                if (!awake) {
                    generation = Forecast.UNKNOWN;
                    keepUp(Workers.INLINE);
                    awake = true;
                }
            }
        }
    }

    List<Tree> trees() {
        return trees;
    }

    /** Until this changes, trees are only added, and keep their shape and their boxes for the key. */
    long plantings() {
        return plantings;
    }

    /** Call after every change to the index. */
    void follow(Workers workers) {
        if (awake && Math.abs(paths.tick() - wantedTick) > Math.max(horizon.window(), Horizon.USUAL_WINDOW)) {
            awake = false;
            trees.clear();
        } else if (awake) {
            keepUp(workers);
        }
    }

    private void keepUp(Workers workers) {
        if (generation != index.generation() || trees.size() == MOST_TREES) {
            generation = index.generation();
            plantings++;
            gridsSeen = 1;
            Tree first = trees.isEmpty() ? new Tree(horizon) : trees.getFirst();
            trees.clear();
            plant(first, index.grids().getFirst().slots(), workers);
            fitEnds(first, workers, Pass::stretchEnds);
        } else if (!paths.reloaded()) {
            fitEnds(trees.getFirst(), workers, Pass::stretchHeads);
            trees.subList(1, trees.size()).forEach(tree -> drawEnds(tree, workers));
        }
        for (List<Grid> grids = index.grids(); gridsSeen < grids.size(); gridsSeen++) {
            homeless.addElements(homeless.size(), grids.get(gridsSeen).slots());
        }
        if (!homeless.isEmpty()) {
            // In order of slot, so that the tree does not depend on which thread ended first.
            homeless.unstableSort(null);
            plant(new Tree(horizon), homeless.toIntArray(), workers);
            drawEnds(trees.getLast(), workers);
            homeless.clear();
        }
    }

    private void plant(Tree tree, int[] slots, Workers workers) {
        boolean small = !trees.isEmpty();
        long[] codes = new long[slots.length];
        workers.run(Math.ceilDiv(slots.length, SLOTS_PER_TASK), task -> {
            int from = task * SLOTS_PER_TASK;
            encode(slots, from, Math.min(slots.length, from + SLOTS_PER_TASK), small, codes);
        });
        tree.plant(slots, codes);
        inPasses(tree, workers, Pass::fitKeys);
        tree.enclose(tree.keys);
        trees.add(tree);
    }

    private void drawEnds(Tree tree, Workers workers) {
        tree.ends.reset(tree.size());
        fitEnds(tree, workers, Pass::drawEnds);
    }

    private void fitEnds(Tree tree, Workers workers, Consumer<Pass> step) {
        inPasses(tree, workers, step);
        tree.enclose(tree.ends);
    }

    /**
     * A path's code is its kind, and where it starts and ends. Its kind says in which
     * part of the window it leaps farthest, if it leaps.
     */
    private void encode(int[] slots, int from, int to, boolean withEnds, long[] codes) {
        int[] ringPlaces = horizon.ringPlaces(index.epoch());
        int[] places = new int[ringPlaces.length + 2];
        Prefetch prefetch = new Prefetch();
        for (int i = from; i < to; i++) {
            for (int ahead = i; (i - from) % 64 == 0 && ahead < Math.min(to, i + 64); ahead++) {
                prefetch.keep(sketches.touchWhole(slots[ahead]) + (withEnds ? paths.point(slots[ahead], 0) : 0));
            }
            int last = ringPlaces.length + 1;
            for (int block = 1; block < last; block++) {
                places[block] = sketches.place(slots[i], ringPlaces[block - 1]);
            }
            places[0] = withEnds ? place(paths.point(slots[i], 0)) : places[1];
            places[last] = withEnds ? place(paths.point(slots[i], horizon.window() - 1)) : places[last - 1];
            int kind = 0;
            long longest = scale.leapDm();
            for (int part = 1; part <= last; part++) {
                long leap = (long) Grid.apart(places[part - 1], places[part]) << scale.placeShift();
                leap = part < last ? Math.max(leap, sketches.spanDm(slots[i], ringPlaces[part - 1])) : leap;
                kind = leap > longest ? part : kind;
                longest = Math.max(longest, leap);
            }
            codes[i] = kind == 0
                    ? code(0, last, places[0], places[last])
                    : code(
                            kind,
                            last,
                            place(paths.point(slots[i], 0)),
                            place(paths.point(slots[i], horizon.window() - 1)));
        }
    }

    private int place(long point) {
        long located = roads.plane().locate(point);
        return Grid.place(Plane.x(located) >> scale.placeShift(), Plane.y(located) >> scale.placeShift());
    }

    /**
     * A path that does not leap ends near its start, so its middle and its move tell it apart better. For one that does,
     * each side counts by how long the path stays there.
     */
    private static long code(int kind, int kinds, int start, int end) {
        int x = Grid.x(start);
        int y = Grid.y(start);
        int endX = Grid.x(end);
        int endY = Grid.y(end);
        if (kind == 0) {
            return Cuts.code(0, (x + endX) / 2, (y + endY) / 2, (Grid.SIDE + endX - x) / 2, (Grid.SIDE + endY - y) / 2);
        }
        int before = 2 * kind - 1;
        int after = 2 * kinds - before;
        int longer = Math.max(before, after);
        return Cuts.code(kind, x * before / longer, y * before / longer, endX * after / longer, endY * after / longer);
    }

    private void inPasses(Tree tree, Workers workers, Consumer<Pass> step) {
        int leaves = tree.leaves.size();
        workers.run(Math.ceilDiv(leaves, LEAVES_PER_TASK), task -> {
            Pass pass = new Pass(tree);
            int end = Math.min(leaves, (task + 1) * LEAVES_PER_TASK);
            for (int first = task * LEAVES_PER_TASK; first < end; first += LEAVES_PER_PASS) {
                pass.moveTo(first, Math.min(LEAVES_PER_PASS, end - first));
                step.accept(pass);
            }
        });
    }

    long bytes() {
        return trees.stream().mapToLong(Tree::bytes).sum();
    }

    /** Fits a few neighbouring leaves to their members at a time, so that the cache misses overlap. */
    private final class Pass {
        private final Tree tree;
        private final Sketcher sketcher = new Sketcher(roads, scale, PASS, PASS * horizon.endTicks());
        private final Prefetch prefetch = new Prefetch();
        private final short[] drawn = new short[PASS * Sketches.size(2)];
        private int firstLeaf;
        private int leafCount;

        // The members chosen: their slots and places in the tree, and where each leaf's begin.
        private final int[] slots = new int[PASS];
        private final int[] places = new int[PASS];
        private final int[] starts = new int[LEAVES_PER_PASS + 1];
        private int size;

        Pass(Tree tree) {
            this.tree = tree;
        }

        void moveTo(int first, int count) {
            firstLeaf = first;
            leafCount = count;
        }

        void stretchEnds() {
            choose();
            stretch(TAIL, 0, index.tail());
            choose();
            stretch(HEAD, horizon.window() - index.head(), index.head());
        }

        void stretchHeads() {
            choose();
            stretch(HEAD, horizon.window() - 1, 1);
        }

        void drawEnds() {
            choose();
            drawEnd(TAIL, 0, index.tail());
            drawEnd(HEAD, horizon.window() - index.head(), index.head());
            for (int leaf = 0; leaf < leafCount; leaf++) {
                for (int i = starts[leaf]; i < starts[leaf + 1]; i++) {
                    tree.ends.hold(node(leaf), drawn, i * Sketches.size(2));
                }
            }
        }

        private int node(int leaf) {
            return tree.leaves.getInt(firstLeaf + leaf);
        }

        private void choose() {
            size = 0;
            for (int leaf = 0; leaf < leafCount; leaf++) {
                for (int place = tree.first(node(leaf)), end = tree.end(node(leaf)); place < end; place++) {
                    int slot = tree.members[place];
                    if (slot != Tree.GONE && paths.holds(slot)) {
                        slots[size] = slot;
                        places[size++] = place;
                    }
                }
                starts[leaf + 1] = size;
            }
        }

        void fitKeys() {
            choose();
            prefetch.keep(sketches.touch(slots, size));
            for (int leaf = 0; leaf < leafCount; leaf++) {
                for (int i = starts[leaf]; i < starts[leaf + 1]; i++) {
                    tree.keys.hold(node(leaf), sketches.chunk(slots[i]), sketches.start(slots[i]));
                }
            }
        }

        private void gather(int from, int ticks) {
            if (from == horizon.window() - 1) {
                paths.latest(slots, size, sketcher.points());
            } else {
                prefetch.keep(paths.touch(slots, size, from, from + ticks - 1));
                for (int i = 0; i < size; i++) {
                    paths.copy(slots[i], from, ticks, sketcher.points(), i * ticks);
                }
            }
            sketcher.fetch(size, ticks, false);
        }

        private void drawEnd(int end, int from, int ticks) {
            if (ticks > 0) {
                gather(from, ticks);
                sketcher.summarise(0, size, ticks);
                for (int i = 0; i < size; i++) {
                    sketcher.draw(i, ticks, drawn, i * Sketches.size(2) + end, 2);
                }
            }
        }

        private void stretch(int end, int from, int ticks) {
            if (ticks == 0) {
                return;
            }
            gather(from, ticks);
            int beside = horizon.ringPlace(index.epoch(), end == TAIL ? 0 : horizon.blocks() - 1);
            for (int leaf = 0; leaf < leafCount; leaf++) {
                int count = starts[leaf + 1] - starts[leaf];
                if (count == 0 || tryToHold(node(leaf), end, beside, starts[leaf] * ticks, count * ticks)) {
                    continue;
                }
                for (int i = starts[leaf]; i < starts[leaf + 1]; i++) {
                    if (!tryToHold(node(leaf), end, beside, i * ticks, ticks)) {
                        tree.members[places[i]] = Tree.GONE;
                        synchronized (homeless) {
                            homeless.add(slots[i]);
                        }
                    }
                }
            }
        }

        private boolean tryToHold(int node, int end, int beside, int firstPoint, int points) {
            sketcher.summarise(firstPoint, 1, points);
            boolean near = tree.keys.excess(node, beside, sketcher) <= scale.leapUnits();
            if (near) {
                tree.ends.holdPoints(node, end, sketcher);
            }
            return near;
        }
    }
}
