package io.tailwatch.matching;

import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;

/**
 * A few bytes about each path's key, from which a pair's floor follows without a single road distance. For each block
 * it holds every landmark lane's sum, and the mean place on the {@link Plane}, all cut down to 16 bits.
 */
final class Sketches {
    /** A rider's sketch. */
    static final class Sketch {
        private final short[] lanes;
        private int centre;

        Sketch(Horizon horizon) {
            lanes = new short[horizon.blocks() * Landmarks.LANES + LaneGaps.PADDING];
        }

        int centre() {
            return centre;
        }
    }

    /** A lane's unit for each tick of a block, at most. Gaps of up to 2^15 units, 50 km or more, do not wrap. */
    private static final int LANE_UNIT_DM = 31;

    private final short[][] lanes = new short[PathStore.MAX_CHUNKS][];
    private final int[][] places = new int[PathStore.MAX_CHUNKS][];
    private final Horizon horizon;

    private final int blocks;
    private final int size;
    private final int laneShift;
    private final int placeShift;

    Sketches(RoadIndex roads, Horizon horizon) {
        this.horizon = horizon;

        blocks = horizon.blocks();
        size = blocks * Landmarks.LANES;
        laneShift = Math.min(Short.SIZE, 31 - Integer.numberOfLeadingZeros(horizon.period() * LANE_UNIT_DM));
        placeShift = Math.max(0, Integer.numberOfTrailingZeros(roads.plane().side()) - Short.SIZE);
    }

    void reserve(int slotCount) {
        for (int chunk = PathStore.chunk(slotCount + PathStore.CHUNK_SLOTS - 1) - 1;
                chunk >= 0 && lanes[chunk] == null;
                chunk--) {
            lanes[chunk] = newShelf(PathStore.CHUNK_SLOTS);
            places[chunk] = new int[PathStore.CHUNK_SLOTS * blocks];
        }
    }

    /** Takes one block of a path from the sketcher. */
    void draw(int slot, int ringPlace, Sketcher sketcher, int block) {
        int at = PathStore.within(slot) * blocks + ringPlace;
        places[PathStore.chunk(slot)][at] =
                drawBlock(sketcher, block, lanes[PathStore.chunk(slot)], PathStore.within(slot) * size + ringPlace);
    }

    /** Sketches a rider whose key is in the sketcher's points. */
    void draw(Sketch rider, long epoch, Sketcher sketcher) {
        sketcher.sum(blocks);
        int x = 0;
        int y = 0;
        for (int block = 0; block < blocks; block++) {
            int place = drawBlock(sketcher, block, rider.lanes, horizon.ringPlace(epoch, block));
            x += Grid.x(place);
            y += Grid.y(place);
        }
        rider.centre = Grid.place(x / blocks, y / blocks);
    }

    private int drawBlock(Sketcher sketcher, int block, short[] out, int firstLane) {
        for (int lane = 0; lane < Landmarks.LANES; lane++) {
            out[firstLane + lane * blocks] = (short) (sketcher.laneSum(block, lane) >> laneShift);
        }
        return sketcher.place(block, placeShift);
    }

    void copy(int slot, Sketch rider) {
        shelve(slot, rider.lanes, 0);
        rider.centre = centre(slot);
    }

    /** See {@link Prefetch}. */
    int touch(int slot) {
        short[] chunk = lanes[PathStore.chunk(slot)];

        return chunk[PathStore.within(slot) * size]
                + chunk[PathStore.within(slot) * size + size / 2]
                + chunk[PathStore.within(slot) * size + size + 2];
    }

    /** The same for some of a grid's entries. */
    long touch(Grid grid, int from, int to) {
        long words = 0;
        for (int i = from; i < to; i++) {
            words += touch(Grid.slotOf(grid.entry(i)));
        }
        return words;
    }

    /** The same for a rider, whose places are wanted too. The slot may be {@link Engine#ABSENT}. */
    int touchWhole(int slot) {
        return slot < 0 ? 0 : touch(slot) + places[PathStore.chunk(slot)][PathStore.within(slot) * blocks];
    }

    /** The path's mean place over the key. */
    int centre(int slot) {
        int[] blockPlaces = places[PathStore.chunk(slot)];
        int first = PathStore.within(slot) * blocks;
        int x = 0;
        int y = 0;
        for (int block = first; block < first + blocks; block++) {
            x += Grid.x(blockPlaces[block]);
            y += Grid.y(blockPlaces[block]);
        }
        return Grid.place(x / blocks, y / blocks);
    }

    /**
     * A floor for the pair's distances summed over the key. In one block that sum is at least the gap between the two
     * sums of any lane. Rounding both down widens a gap by less than one unit, which is taken off, and wrapping can
     * only narrow it.
     */
    long floor(Sketch rider, int slot) {
        return floorOf(gaps(rider.lanes, 0, slot));
    }

    /** The same for every path that is at most {@code spread} {@link #apart} from a shelved one. */
    long floor(Sketch rider, short[] shelf, int place, int spread) {
        return floorOf(LaneGaps.BEST.sum(rider.lanes, 0, shelf, place * size, blocks) - spread);
    }

    private long floorOf(int gaps) {
        return (long) Math.max(0, gaps - blocks) << laneShift;
    }

    /** Room for copies of this many paths' lanes. */
    short[] newShelf(int count) {
        return new short[count * size + LaneGaps.PADDING];
    }

    void shelve(int slot, short[] shelf, int place) {
        System.arraycopy(lanes[PathStore.chunk(slot)], PathStore.within(slot) * size, shelf, place * size, size);
    }

    /** The gaps between two paths' sketches, in lane units. */
    int apart(int slot, int other) {
        return gaps(lanes[PathStore.chunk(slot)], PathStore.within(slot) * size, other);
    }

    private int gaps(short[] sketch, int at, int slot) {
        return LaneGaps.BEST.sum(sketch, at, lanes[PathStore.chunk(slot)], PathStore.within(slot) * size, blocks);
    }

    /**
     * How far apart on either axis two centres can be if the pair's key sums to at most this. True means differ by at
     * most the mean distance, and a centre is rounded down twice, so by less than two units.
     */
    int reach(long keySumDm) {
        return (int) Math.min(Grid.SIDE, ((keySumDm / horizon.keyTicks()) >> placeShift) + 2);
    }
}
