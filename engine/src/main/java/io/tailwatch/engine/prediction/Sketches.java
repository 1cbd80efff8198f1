package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * A few bytes about each path's key, from which a pair's floor follows without a single road distance. For each block
 * it holds the mean of every reading and the mean place on the {@link Plane}, all in the 16 bits of a {@link Scale}.
 */
final class Sketches {
    /** So many blocks are sketched together, so that their cache misses overlap. */
    static final int BLOCKS_PER_PASS = 128;

    /** A rider's sketch. After its readings comes a row that is all ones for the blocks of its key. */
    static final class Sketch {
        private final short[] readings;
        private int centre;

        Sketch(Horizon horizon) {
            readings = new short[size(horizon.ringSize()) + horizon.ringSize() + SketchGaps.PADDING];
        }

        int centre() {
            return centre;
        }
    }

    final Scale scale;
    private final short[][] readings = new short[PathStore.MAX_CHUNKS][];
    private final int[][] places = new int[PathStore.MAX_CHUNKS][];
    private final Horizon horizon;
    private final int ring;
    private final int size;

    Sketches(RoadIndex roads, Horizon horizon) {
        this.horizon = horizon;
        ring = horizon.ringSize();
        size = size(ring);
        scale = Scale.of(roads, horizon.period());
    }

    /** A sketch has the first landmark's reading in every block, then the second's, and so on. */
    static int size(int blocks) {
        return blocks * Landmarks.LANDMARKS;
    }

    void reserve(int slotCount) {
        for (int chunk = PathStore.chunk(slotCount + PathStore.CHUNK_SLOTS - 1) - 1;
                chunk >= 0 && readings[chunk] == null;
                chunk--) {
            readings[chunk] = new short[PathStore.CHUNK_SLOTS * size + SketchGaps.PADDING];
            places[chunk] = new int[PathStore.CHUNK_SLOTS * ring];
        }
    }

    /** Sketches {@code blocks} blocks of slot number 0 to {@code count - 1}. The first is numbered as in {@link Horizon#ringPlace}. */
    void draw(
            PathStore paths, IntUnaryOperator slots, int count, long cycle, int first, int blocks, Sketcher sketcher) {
        int ticks = blocks * horizon.period();
        int from = (int) (cycle - paths.tick()) + paths.window() - 1 - horizon.keyTicks() + first * horizon.period();
        int firstPlace = horizon.ringPlace(cycle, first);
        int[] pass = new int[Math.ceilDiv(BLOCKS_PER_PASS, blocks)];
        Prefetch prefetch = new Prefetch();
        for (int done = 0; done < count; done += pass.length) {
            int some = Math.min(pass.length, count - done);
            for (int i = 0; i < some; i++) {
                pass[i] = slots.applyAsInt(done + i);
            }
            prefetch.keep(blocks == 1 ? paths.touch(pass, some, from, from + ticks - 1) : paths.touchWhole(pass, some));
            for (int i = 0; i < some; i++) {
                paths.copy(pass[i], from, ticks, sketcher.points(), i * ticks);
            }
            sketcher.read(some * blocks);
            for (int i = 0; i < some; i++) {
                int slot = pass[i];
                for (int block = i * blocks, place = firstPlace; block < (i + 1) * blocks; block++) {
                    sketcher.draw(block, chunk(slot), start(slot) + place, ring);
                    places[PathStore.chunk(slot)][PathStore.within(slot) * ring + place] = sketcher.place(block);
                    place = place + 1 == ring ? 0 : place + 1;
                }
            }
        }
    }

    /** Sketches a rider whose key is in the sketcher's points. */
    void draw(Sketch rider, long cycle, Sketcher sketcher) {
        int blocks = horizon.blocks();
        sketcher.read(blocks);
        int x = 0;
        int y = 0;
        for (int block = 0; block < blocks; block++) {
            sketcher.draw(block, rider.readings, horizon.ringPlace(cycle, block), ring);
            int place = sketcher.place(block);
            x += Grid.x(place);
            y += Grid.y(place);
        }
        rider.centre = Grid.place(x / blocks, y / blocks);
        markKey(rider, cycle);
    }

    void copy(int slot, long cycle, Sketch rider) {
        System.arraycopy(chunk(slot), start(slot), rider.readings, 0, size);
        rider.centre = centre(slot, sparePlace(cycle));
        markKey(rider, cycle);
    }

    private void markKey(Sketch rider, long cycle) {
        Arrays.fill(rider.readings, size, size + ring, (short) -1);
        rider.readings[size + sparePlace(cycle)] = 0;
    }

    /** The place in the ring that is no part of this cycle's key. */
    int sparePlace(long cycle) {
        return horizon.ringPlace(cycle, horizon.blocks());
    }

    private short[] chunk(int slot) {
        return readings[PathStore.chunk(slot)];
    }

    private int start(int slot) {
        return PathStore.within(slot) * size;
    }

    private int place(int slot, int ringPlace) {
        return places[PathStore.chunk(slot)][PathStore.within(slot) * ring + ringPlace];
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

    /** The same for a rider, whose places are wanted too. */
    int touchWhole(int slot) {
        return touch(slot) + place(slot, 0) + place(slot, ring - 1);
    }

    /** The path's mean place over the key that lacks this place of the ring. */
    int centre(int slot, int sparePlace) {
        int[] blockPlaces = places[PathStore.chunk(slot)];
        int first = PathStore.within(slot) * ring;
        int x = -Grid.x(blockPlaces[first + sparePlace]);
        int y = -Grid.y(blockPlaces[first + sparePlace]);
        for (int block = first; block < first + ring; block++) {
            x += Grid.x(blockPlaces[block]);
            y += Grid.y(blockPlaces[block]);
        }
        return Grid.place(x / horizon.blocks(), y / horizon.blocks());
    }

    /**
     * A floor for the pair's distances summed over the key. In one block that sum is at least the gap between the two
     * sums of any reading. Rounding both down widens a gap by less than one unit, which is taken off.
     */
    long floor(Sketch rider, int slot) {
        int gaps = SketchGaps.BEST.sum(rider.readings, chunk(slot), start(slot), ring);
        return (long) Math.max(0, gaps - horizon.blocks()) << scale.readingShift();
    }

    /**
     * How far apart on either axis two centres can be if the pair's key sums to at most this. True means differ by at
     * most the mean distance, and a centre is rounded down twice, so by less than two units.
     */
    int reach(long keySumDm) {
        return (int) Math.min(Grid.SIDE, ((keySumDm / horizon.keyTicks()) >> scale.placeShift()) + 2);
    }
}
