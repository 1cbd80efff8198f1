package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.model.Query;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Takes many riders through the loose paths' tree together. That tree is far larger than a core's cache, and this way each node is
 * fetched once for all of them. Their guards are not known yet, so each goes under an estimate. One thread at a time.
 */
final class GroupSweep {
    /** An estimated score is raised by an eighth of its changed terms, within these bounds. */
    private static final long LEAST_ERROR_DM = 1000;

    private static final long MOST_ERROR_DM = 30_000;
    private static final long LEAST_SPARE_DM = 3000;
    private static final int MOST_LEVELS = 8;

    /** A rider that more rows pass for sweeps by itself, so that a group's lists stay small. */
    private static final int MOST_ROWS = 2048;

    /** Set above a slot if the pair is {@link BoxTree#isBlurred blurred}. */
    static final int BLURRED = 1 << PathStore.SLOT_BITS;

    /** One rider of the group. */
    static final class Member {
        final Stays stays;

        /** The slot of each row that passed, under its floor in units. */
        final LongArrayList rows = new LongArrayList();

        private final RiderParts parts;
        private final long[] guards = new long[Guards.MOST_PLACES];
        private final long[] offsets = new long[Guards.MOST_PLACES];
        private int bar;
        private int opened;
        private boolean swept;

        private Member(Stays stays, int window) {
            this.stays = stays;
            parts = new RiderParts(window, stays.readings.shift);
        }

        /** Whether the rows hold all that matter: they do if no real guard is above its estimate. */
        boolean covers(Guards real) {
            boolean covers = swept && rows.size() <= MOST_ROWS;
            for (int place = 0; place < real.count; place++) {
                covers &= real.guard(place) <= guards[place];
            }
            return covers;
        }

        /** What to add to a floor for a key under the estimated offsets, to make it one under the real offsets. */
        long correction(Guards real) {
            long least = 0;
            for (int place = 1; place < real.count; place++) {
                least = Math.min(least, offsets[place] - real.offsets[place]);
            }
            return least;
        }
    }

    private final RoadIndex roads;
    private final PathStore paths;
    private final Guards estimate = new Guards();
    private final CoarseReadings ends;
    private final Prefetch prefetch = new Prefetch();
    private final List<Member> members = new ArrayList<>();
    private final int[] slots = new int[ForestCursor.mostLeaders(Query.MAX_K)];
    private final int size;

    /** By level: the members that go on to each child of the node being opened, and how many those are. */
    private final int[][] visitors;

    private final int[][] visitorCounts = new int[MOST_LEVELS][FAN_OUT];

    // By visitor of the node being opened: its children's floors, and a bit for each that passed.
    private final int[][] floors;
    private final int[] passes;

    GroupSweep(RoadIndex roads, PathStore paths) {
        this.roads = roads;
        this.paths = paths;
        size = sizeFor(paths.window());
        ends = new CoarseReadings(roads.landmarks(), 2 * slots.length);
        visitors = new int[MOST_LEVELS][FAN_OUT * size];
        floors = new int[size][2 * FAN_OUT];
        passes = new int[size];
    }

    /** The most riders in a group. Each holds its whole window. */
    static int sizeFor(int window) {
        return Math.clamp(16_384 / window, 1, 256);
    }

    /** Draws each rider's stays, and finds its rows for the next tick. The forest must be settled. */
    void sweep(BoxTree tree, List<ForestCursor> cursors) {
        int count = 0;
        for (int i = 0; i < cursors.size(); i++) {
            if (i == members.size()) {
                members.add(new Member(new Stays(roads.landmarks(), paths.window()), paths.window()));
            }
            Member member = members.get(i);
            member.stays.draw(cursors.get(i).question.rider, paths.tick());
            member.rows.clear();
            member.swept = estimate(member, cursors.get(i));
            member.opened = 0;
            visitors[tree.height()][count] = i;
            count += member.swept ? 1 : 0;
        }
        if (tree.height() > 0) {
            visit(tree, tree.height(), 0, 0, count);
        }
    }

    Member member(int index) {
        return members.get(index);
    }

    long nanos(int index) {
        return (long) members.get(index).opened * Effort.NODE;
    }

    /** Moves the loaded tick's best scores on by the readings of two terms. Says whether that gave every place a guard. */
    private boolean estimate(Member member, ForestCursor cursor) {
        CoarseReadings rider = member.stays.readings;
        estimate.aimAtNext(member.stays, cursor.question.k, cursor.limit, cursor.limitRise);
        int count = cursor.leaderCount;
        for (int i = 0; i < count; i++) {
            slots[i] = SlotKeys.slot(cursor.leaders[i]);
        }
        paths.ends(slots, count, ends.points);
        ends.read(2 * count);
        for (int i = 0; i < count; i++) {
            long lost = ends.floorDm(count + i, rider, 0);
            for (int place = 0; place < estimate.count; place++) {
                long gained = ends.floorDm(i, rider, estimate.ticks[place]);
                long error = Math.min(Math.max(gained, lost) / 8, MOST_ERROR_DM) + LEAST_ERROR_DM;
                estimate.offer(place, SlotKeys.floor(cursor.leaders[i]) + gained - lost + error);
            }
        }
        estimate.assumeSpare(cursor.spareDm * 3 / 2 + LEAST_SPARE_DM);
        estimate.alignPlaces(rider.shift);
        for (int place = 0; place < estimate.count; place++) {
            if (!estimate.isKnown(place)) {
                return false;
            }
            member.guards[place] = estimate.guard(place);
            member.offsets[place] = estimate.offsets[place];
        }
        member.parts.takeShared(member.stays, paths.tick(), 0, estimate, 0);
        member.bar = member.parts.units(estimate.bar, member.parts.slack);
        return true;
    }

    /** Takes the members from this place in their level's list. */
    private void visit(BoxTree tree, int level, int node, int from, int count) {
        if (level == 1) {
            visitLeaf(tree, node, from, count);
            return;
        }
        int[] below = visitors[level - 1];
        int[] going = visitorCounts[level];
        Arrays.fill(going, 0);
        int any = 0;
        siftForAll(tree, level, node, from, count);
        for (int n = 0; n < count; n++) {
            any |= passes[n];
            for (int passed = passes[n]; passed != 0; passed &= passed - 1) {
                int child = Integer.numberOfTrailingZeros(passed);
                below[child * size + going[child]++] = visitors[level][from + n];
            }
        }
        long words = 0;
        for (int left = level == 2 ? any : 0; left != 0; left &= left - 1) {
            words += tree.touch(1, node * FAN_OUT + Integer.numberOfTrailingZeros(left));
        }
        prefetch.keep(words);
        for (; any != 0; any &= any - 1) {
            int child = Integer.numberOfTrailingZeros(any);
            visit(tree, level - 1, node * FAN_OUT + child, child * size, going[child]);
        }
    }

    /** No branch here waits for a floor, so one member's arithmetic overlaps the next one's. */
    private void siftForAll(BoxTree tree, int level, int node, int from, int count) {
        for (int n = 0; n < count; n++) {
            Member member = members.get(visitors[level][from + n]);
            member.opened++;
            passes[n] = tree.sift(level, node, member.parts, member.bar, floors[n]);
        }
    }

    private void visitLeaf(BoxTree tree, int leaf, int from, int count) {
        siftForAll(tree, 1, leaf, from, count);
        for (int n = 0; n < count; n++) {
            for (int passed = passes[n]; passed != 0; passed &= passed - 1) {
                Member member = members.get(visitors[1][from + n]);
                int child = Integer.numberOfTrailingZeros(passed);
                int row = leaf * FAN_OUT + child;
                if (member.rows.size() <= MOST_ROWS) {
                    long blurred = tree.isBlurred(row, member.stays, member.parts) ? BLURRED : 0;
                    member.rows.add((long) floors[n][child] << Integer.SIZE | blurred | tree.item(row));
                }
            }
        }
    }
}
