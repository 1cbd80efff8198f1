package io.tailwatch.engine.trail;

import java.util.ArrayList;
import java.util.List;

/** Boxes round the places of a trail that a key's blocks are compared with. */
final class Corridor {
    /** Few trails are wider, unless their rider leaps. */
    private static final int PART_DM = 20_000;

    private final Box[][] byBlock;
    private final Box meanBox;
    private final List<Box> parts = new ArrayList<>();

    Corridor(Trail trail, Key key, long tick) {
        int first = key.firstSlotAt(tick);
        byBlock = new Box[key.blocks()][];
        long west = 0;
        long east = 0;
        long south = 0;
        long north = 0;
        for (int block = 0; block < byBlock.length; block++) {
            byBlock[block] = trail.boxesFor(first + block * key.blockTicks(), key.blockTicks());
            Box all = byBlock[block][0];
            for (Box run : byBlock[block]) {
                all = all.with(run);
            }
            west += all.west();
            east += all.east();
            south += all.south();
            north += all.north();
        }
        int count = byBlock.length;
        meanBox = new Box((int) (west / count), (int) (east / count), (int) (south / count), (int) (north / count));
        for (Box run : trail.boxesFor(first, key.ticks())) {
            addToAPart(run);
        }
    }

    private void addToAPart(Box run) {
        for (int i = parts.size() - 1; i >= 0; i--) {
            Box joined = parts.get(i).with(run);
            if (joined.longerSide() <= PART_DM) {
                parts.set(i, joined);
                return;
            }
        }
        parts.add(run);
    }

    /** A few boxes that together hold all of those places. */
    List<Box> parts() {
        return parts;
    }

    /**
     * Holds the centre of every path whose mean term over the key, rounded down, is at most this. A point lies no further outside
     * its block's box than its term, on each side, and so the mean point lies no further outside the mean box than the mean term.
     * Rounding the three means down moves that by less than two decimetres.
     */
    Box hull(int meanDm) {
        return meanBox.widenedBy(meanDm + 2);
    }

    /** At most the road distance from any point in that rectangle to any place that the block is compared with. */
    int gap(int block, int west, int east, int south, int north) {
        int least = Integer.MAX_VALUE;
        for (Box run : byBlock[block]) {
            least = Math.min(
                    least,
                    Math.max(
                            Math.max(run.west() - east, west - run.east()),
                            Math.max(run.south() - north, south - run.north())));
        }
        return Math.max(0, least);
    }
}
