package io.tailwatch.engine.prediction;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.roads.distance.Plane;
import java.util.function.IntUnaryOperator;

/** Each path's mean place on the {@link Plane} in each block, in 16 bits an axis. Its <em>centre</em> is their mean over a key. */
final class BlockCentres {
    /** So many blocks are placed together, so that their cache misses overlap. */
    private static final int BLOCKS_PER_PASS = 64;

    private final int[][] places = new int[PathStore.MAX_CHUNKS][];
    private final PathStore paths;
    private final Plane plane;
    private final Horizon horizon;
    private final int ring;

    /** A place's unit is two to this power, in decimetres. */
    private final int shift;

    BlockCentres(PathStore paths, Plane plane, Horizon horizon) {
        this.paths = paths;
        this.plane = plane;
        this.horizon = horizon;
        ring = horizon.ringSize();
        shift = Math.max(0, Short.SIZE - Integer.numberOfLeadingZeros(plane.side() - 1));
    }

    void reserve(int slotCount) {
        for (int chunk = Math.ceilDiv(slotCount, PathStore.CHUNK_SLOTS) - 1;
                chunk >= 0 && places[chunk] == null;
                chunk--) {
            places[chunk] = new int[PathStore.CHUNK_SLOTS * ring];
        }
    }

    /** Places {@code blocks} blocks of slot number 0 to {@code count - 1}. The first is numbered as in {@link Horizon#ringPlace}. */
    void place(IntUnaryOperator slots, int count, long cycle, int first, int blocks) {
        int period = horizon.period();
        int ticks = blocks * period;
        int from = (int) (cycle - paths.tick()) + paths.window() - 1 - horizon.keyTicks() + first * period;
        int firstPlace = horizon.ringPlace(cycle, first);
        int[] pass = new int[Math.ceilDiv(BLOCKS_PER_PASS, blocks)];
        long[] points = new long[pass.length * ticks];
        long[] ends = new long[2 * pass.length * blocks];
        long[] located = new long[ends.length];
        Prefetch prefetch = new Prefetch();
        for (int done = 0; done < count; done += pass.length) {
            int some = Math.min(pass.length, count - done);
            for (int i = 0; i < some; i++) {
                pass[i] = slots.applyAsInt(done + i);
            }
            long words = blocks == 1 ? paths.touch(pass, some, from, from + ticks - 1) : paths.touchWhole(pass, some);
            for (int i = 0; i < some; i++) {
                paths.copy(pass[i], from, ticks, points, i * ticks);
            }
            // A block lies on few edges, and its first and last points bring most of them into the cache.
            for (int block = 0; block < some * blocks; block++) {
                ends[2 * block] = points[block * period];
                ends[2 * block + 1] = points[block * period + period - 1];
            }
            plane.locate(ends, 2 * some * blocks, located);
            prefetch.keep(words);
            for (int i = 0; i < some; i++) {
                int slot = pass[i];
                for (int at = i * ticks, place = firstPlace; at < (i + 1) * ticks; at += period) {
                    places[PathStore.chunk(slot)][PathStore.within(slot) * ring + place] = meanPlace(points, at);
                    place = place + 1 == ring ? 0 : place + 1;
                }
            }
        }
    }

    /** Of one block, rounded down. */
    private int meanPlace(long[] points, int at) {
        int period = horizon.period();
        long x = 0;
        long y = 0;
        for (int i = at; i < at + period; i++) {
            long located = plane.locate(points[i]);
            x += Plane.x(located);
            y += Plane.y(located);
        }
        return Grid.place((int) (x >> shift) / period, (int) (y >> shift) / period);
    }

    /** @param points room for a key */
    int centre(Rider rider, PathIndex index, long[] points) {
        if (rider.slot() != Engine.ABSENT) {
            return centre(rider.slot(), index.sparePlace);
        }
        rider.copy(index.tail(), horizon.keyTicks(), points, 0);
        int x = 0;
        int y = 0;
        for (int at = 0; at < horizon.keyTicks(); at += horizon.period()) {
            int place = meanPlace(points, at);
            x += Grid.x(place);
            y += Grid.y(place);
        }
        return Grid.place(x / horizon.blocks(), y / horizon.blocks());
    }

    /** Over the key that lacks this place of the ring. */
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

    /** For a {@link Grid}. Strips of about 400 m are as high as a usual collection. */
    int stripShift() {
        return Math.max(0, 12 - shift);
    }

    /** See {@link Prefetch}. */
    int touch(int slot) {
        return places[PathStore.chunk(slot)][PathStore.within(slot) * ring + ring / 2];
    }

    /**
     * How far apart on either axis two centres can be if the pair's key sums to at most this. True means differ by at
     * most the mean distance, and a centre is rounded down twice, so by less than two units.
     */
    int reach(long keySumDm) {
        return (int) Math.min(Grid.SIDE, ((keySumDm / horizon.keyTicks()) >> shift) + 2);
    }
}
