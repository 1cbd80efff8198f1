package io.tailwatch.engine.trail;

/** A {@link Trail}'s loops over slots. Distances in rows and terms are doubled. */
class SlotLoops {
    /** A loop may read and overwrite so many cells past the end of its range. */
    static final int SLACK = 64;

    final Gates gates;

    /** A row for each gate. */
    final int[] depths;

    final int[] rows;

    SlotLoops(Gates gates, int[] depths, int[] rows) {
        this.gates = gates;
        this.depths = depths;
        this.rows = rows;
    }

    /** Fills a junction's row of so many slots from its ways to the gates. */
    void fillRow(int row, int count, int[] ways) {
        for (int i = 0; i < count; i++) {
            int least = Integer.MAX_VALUE;
            for (int gate = 0; gate < gates.count(); gate++) {
                least = Math.min(least, ways[gate] + 2 * depths[gate * count + i]);
            }
            rows[row + i] = least;
        }
    }

    /**
     * The terms of some points on one edge.
     *
     * @param firstSlot that of index 0
     */
    void readRun(int[] offsets, int from, int to, Road road, int firstSlot, int[] terms) {
        for (int i = from; i < to; i++) {
            int toFirst = Math.abs(road.start + offsets[i]);
            int along = gates.along(road.latestStand, toFirst, firstSlot + i);
            int byFirst = 2 * Math.min(toFirst, Gates.SHUT) + rows[road.firstRow + i];
            int byLast = 2 * Math.min(road.length - toFirst, Gates.SHUT) + rows[road.lastRow + i];
            terms[i] = Math.min(2 * along, Math.min(byFirst, byLast));
        }
    }

    /** A bit for each of fewer than 64 edges that differs from the next. */
    long changes(int[] edges, int count) {
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits |= (Integer.signum(edges[i] ^ edges[i + 1]) & 1L) << i;
        }
        return bits;
    }

    /** The least gap, on the axis where it is wider, between a rectangle and some of a {@link Corridor}'s boxes. */
    int gap(int[] sides, int boxes, int from, int to, int west, int east, int south, int north) {
        int least = Integer.MAX_VALUE;
        for (int at = from; at < to; at++) {
            int inX = Math.max(sides[at] - east, sides[at + boxes] + west);
            int inY = Math.max(sides[at + 2 * boxes] - north, sides[at + 3 * boxes] + south);
            least = Math.min(least, Math.max(inX, inY));
        }
        return least;
    }
}
