package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;

import io.tailwatch.engine.store.Prefetch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Finds the rows of a {@link BoxTree} whose floors are at most a bar, level by level. One thread at a time. */
final class RowSweep {
    /** So many nodes are fetched together. */
    private static final int TOUCHED = 8;

    /** A look for the best rows keeps this many more nodes on each level than it wants rows. */
    private static final int SPARE_NODES = 8;

    private final Effort effort;
    private final Prefetch prefetch = new Prefetch();
    private final int[] floors = new int[2 * FAN_OUT];

    /** Entries of one level, each under its floor in units. */
    private LongArrayList found = new LongArrayList();

    private LongArrayList parents = new LongArrayList();

    RowSweep(Effort effort) {
        this.effort = effort;
    }

    /** Returns the number of rows. */
    int all(BoxTree tree, RiderParts rider, long bar) {
        return best(tree, rider, bar, Integer.MAX_VALUE - SPARE_NODES);
    }

    /** Returns at most so many rows, which are likely to have the lowest floors. */
    int best(BoxTree tree, RiderParts rider, long bar, int most) {
        int units = rider.units(bar, rider.slack);
        found.clear();
        if (tree.height() > 0) {
            found.add(0);
        }
        for (int level = tree.height(); level > 0; level--) {
            LongArrayList nodes = found;
            found = parents;
            parents = nodes;
            found.clear();
            for (int done = 0; done < nodes.size(); done += TOUCHED) {
                open(tree, level, done, Math.min(nodes.size(), done + TOUCHED), rider, units);
            }
            int kept = level == 1 ? most : most + SPARE_NODES;
            if (found.size() > kept) {
                Arrays.sort(found.elements(), 0, found.size());
                found.size(kept);
            }
        }
        return found.size();
    }

    private void open(BoxTree tree, int level, int from, int to, RiderParts rider, int bar) {
        long words = 0;
        for (int i = from; level <= 2 && i < to; i++) {
            words += tree.touch(level, (int) parents.getLong(i));
        }
        prefetch.keep(words);
        for (int i = from; i < to; i++) {
            int node = (int) parents.getLong(i);
            for (int left = tree.sift(level, node, rider, bar, floors); left != 0; left &= left - 1) {
                int child = Integer.numberOfTrailingZeros(left);
                found.add((long) floors[child] << Integer.SIZE | (node * FAN_OUT + child));
            }
        }
        effort.spend((long) (to - from) * Effort.NODE);
    }

    int row(int index) {
        return (int) found.getLong(index);
    }

    /** In units. */
    int floor(int index) {
        return (int) (found.getLong(index) >> Integer.SIZE);
    }
}
