package io.tailwatch.engine.trail;

import io.tailwatch.roads.distance.Plane;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Boxes round the places of a trail that a key's blocks are compared with. */
final class Corridor {
    /** Few trails are wider, unless their rider jumps. */
    private static final int PART_DM = 20_000;

    /** A box takes places until it would be wider than this. */
    private static final int BOX_DM = 1500;

    private static final int RECENT_BOXES = 8;
    private static final int SIDES = 4;

    /** The boxes' west sides, block after block. Then their east sides negated, and likewise south and north. */
    private final int[] sides;

    private final int boxes;
    private final int[] blockStarts;
    private final Box meanBox;
    private final List<Box> parts = new ArrayList<>(1);

    /** Takes the trail's places on the plane at that tick. */
    Corridor(long[] places, Key key, long tick) {
        blockStarts = new int[key.blocks() + 1];
        IntArrayList found = new IntArrayList(64 * SIDES);
        long west = 0;
        long east = 0;
        long south = 0;
        long north = 0;
        for (int block = 0; block < key.blocks(); block++) {
            int first = key.firstSlotAt(tick) + block * key.blockTicks();
            for (int u = first; u < first + key.blockTicks() + key.window(); u++) {
                addToABox(Plane.x(places[u]), Plane.y(places[u]), found, blockStarts[block]);
            }
            blockStarts[block + 1] = found.size();
            Box all = Box.of(Plane.x(places[first]), Plane.y(places[first]));
            for (int at = blockStarts[block]; at < found.size(); at += SIDES) {
                Box box = new Box(found.getInt(at), found.getInt(at + 1), found.getInt(at + 2), found.getInt(at + 3));
                addToAPart(box);
                all = all.with(box);
            }
            west += all.west();
            east += all.east();
            south += all.south();
            north += all.north();
        }
        int count = key.blocks();
        meanBox = new Box((int) (west / count), (int) (east / count), (int) (south / count), (int) (north / count));
        boxes = found.size() / SIDES;
        sides = new int[found.size() + SlotLoops.SLACK];
        for (int i = 0; i < found.size(); i++) {
            sides[i % SIDES * boxes + i / SIDES] = i % 2 == 0 ? found.getInt(i) : -found.getInt(i);
        }
    }

    /** A rider that flickers comes back to earlier boxes. */
    private static void addToABox(int x, int y, IntArrayList found, int start) {
        int[] boxes = found.elements();
        int oldest = Math.max(start, found.size() - RECENT_BOXES * SIDES);
        for (int at = found.size() - SIDES; at >= oldest; at -= SIDES) {
            int west = Math.min(boxes[at], x);
            int east = Math.max(boxes[at + 1], x);
            int south = Math.min(boxes[at + 2], y);
            int north = Math.max(boxes[at + 3], y);
            if (Math.max(east - west, north - south) <= BOX_DM) {
                boxes[at] = west;
                boxes[at + 1] = east;
                boxes[at + 2] = south;
                boxes[at + 3] = north;
                return;
            }
        }
        found.addElements(found.size(), new int[] {x, x, y, y});
    }

    long bytes() {
        return 200 + (long) Integer.BYTES * sides.length + 40L * parts.size();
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
    int gap(int block, int west, int east, int south, int north, SlotLoops loops) {
        int from = blockStarts[block] / SIDES;
        return Math.max(0, loops.gap(sides, boxes, from, blockStarts[block + 1] / SIDES, west, east, south, north));
    }
}
