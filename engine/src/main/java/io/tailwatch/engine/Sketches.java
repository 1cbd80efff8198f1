package io.tailwatch.engine;

import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;

/**
 * A few bytes about each path's key, from which a pair's floor follows without a single road distance. For each block
 * it holds the mean of every landmark lane and the mean place on the {@link Plane}, all in the 16 bits of a {@link Scale}.
 */
final class Sketches {
    /** A rider's sketch. */
    static final class Sketch {
        private final short[] lanes;
        private int centre;

        Sketch(Horizon horizon) {
            lanes = new short[size(horizon.blocks()) + LaneGaps.PADDING];
        }

        int centre() {
            return centre;
        }
    }

    final Scale scale;
    private final short[][] lanes = new short[PathStore.MAX_CHUNKS][];
    private final int[][] places = new int[PathStore.MAX_CHUNKS][];
    private final Horizon horizon;

    private final int blocks;
    private final int size;

    Sketches(RoadIndex roads, Horizon horizon) {
        this.horizon = horizon;
        blocks = horizon.blocks();
        size = size(blocks);
        scale = Scale.of(roads, horizon.period());
    }

    /** A sketch has every block of its first lane, then of its second, and so on. */
    static int size(int blocks) {
        return blocks * Landmarks.LANES;
    }

    void reserve(int slotCount) {
        for (int chunk = PathStore.chunk(slotCount + PathStore.CHUNK_SLOTS - 1) - 1;
                chunk >= 0 && lanes[chunk] == null;
                chunk--) {
            lanes[chunk] = new short[PathStore.CHUNK_SLOTS * size + LaneGaps.PADDING];
            places[chunk] = new int[PathStore.CHUNK_SLOTS * blocks];
        }
    }

    /** Takes one block of a path from the sketcher. */
    void draw(int slot, int ringPlace, Sketcher sketcher, int block) {
        sketcher.draw(block, chunk(slot), start(slot) + ringPlace, blocks);
        places[PathStore.chunk(slot)][PathStore.within(slot) * blocks + ringPlace] = sketcher.place(block);
    }

    /** Sketches a rider whose key is in the sketcher's points. */
    void draw(Sketch rider, long epoch, Sketcher sketcher) {
        sketcher.read(blocks);
        int x = 0;
        int y = 0;
        for (int block = 0; block < blocks; block++) {
            sketcher.draw(block, rider.lanes, horizon.ringPlace(epoch, block), blocks);
            int place = sketcher.place(block);
            x += Grid.x(place);
            y += Grid.y(place);
        }
        rider.centre = Grid.place(x / blocks, y / blocks);
    }

    void copy(int slot, Sketch rider) {
        System.arraycopy(chunk(slot), start(slot), rider.lanes, 0, size);
        rider.centre = centre(slot);
    }

    private short[] chunk(int slot) {
        return lanes[PathStore.chunk(slot)];
    }

    private int start(int slot) {
        return PathStore.within(slot) * size;
    }

    private int place(int slot, int ringPlace) {
        return places[PathStore.chunk(slot)][PathStore.within(slot) * blocks + ringPlace];
    }

    /** See {@link Prefetch}. */
    int touch(int slot) {
        short[] chunk = chunk(slot);
        return chunk[start(slot)] + chunk[start(slot) + size / 2] + chunk[start(slot) + size - 1];
    }

    long touch(int[] slots, int count) {
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += touch(slots[i]);
        }
        return words;
    }

    /** The same for a rider, whose places are wanted too. The slot may be {@link Engine#ABSENT}. */
    int touchWhole(int slot) {
        return slot < 0 ? 0 : touch(slot) + place(slot, 0) + place(slot, blocks - 1);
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
     * sums of any lane. Rounding both down widens a gap by less than one unit, which is taken off.
     */
    long floor(Sketch rider, int slot) {
        int gaps = LaneGaps.BEST.sum(rider.lanes, 0, chunk(slot), start(slot), blocks);
        return (long) Math.max(0, gaps - blocks) << scale.laneShift();
    }

    /**
     * How far apart on either axis two centres can be if the pair's key sums to at most this. True means differ by at
     * most the mean distance, and a centre is rounded down twice, so by less than two units.
     */
    int reach(long keySumDm) {
        return (int) Math.min(Grid.SIDE, ((keySumDm / horizon.keyTicks()) >> scale.placeShift()) + 2);
    }
}
