package io.tailwatch.paths;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.store.HeapBytes;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Plane;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Random inputs for this package's tests. */
public final class Samples {
    private Samples() {}

    /** A plane with a point's edge as its x and its offset as its y. */
    public record Grid(int side) implements Plane {
        @Override
        public long locate(long point) {
            return Point.of(Point.edge(point) & (side - 1), Point.offset(point) & (side - 1));
        }
    }

    /** Copies out of the heap, and spoils what is released, as using its room again would. */
    public static final class ReusedScratch implements Scratch {
        public final Set<HeapBytes> copies = ConcurrentHashMap.newKeySet();

        public long bytes() {
            return copies.stream().mapToLong(HeapBytes::length).sum();
        }

        @Override
        public Copy copy(byte[] bytes) {
            var heap = new HeapBytes(bytes.clone());
            copies.add(heap);
            return new Copy() {
                @Override
                public int length() {
                    return heap.length();
                }

                @Override
                public long longAt(int at) {
                    return heap.longAt(at);
                }

                @Override
                public void read(int from, byte[] into, int at, int length) {
                    heap.read(from, into, at, length);
                }

                @Override
                public void release() {
                    assertThat(copies.remove(heap)).isTrue();
                    Arrays.fill(heap.array(), (byte) 0x5A);
                }
            };
        }
    }

    /** Any number of bits is as likely as any other, so every width of code and of escape comes up. */
    public static long anyPoint(SplittableRandom random) {
        return Point.of(anyWidth(random), anyWidth(random));
    }

    /** A map cut at, or right beside, the places of the given paths. */
    public static RegionMap mapAround(long number, int[] servers, List<Cut> paths, SplittableRandom random) {
        TreeMap<Cut, Integer> owners = new TreeMap<>(Map.of(Cut.FIRST, servers[random.nextInt(servers.length)]));
        for (int cuts = random.nextInt(12); cuts > 0 && !paths.isEmpty(); cuts--) {
            Cut path = paths.get(random.nextInt(paths.size()));
            long vehicle = random.nextBoolean() ? 0 : Math.max(0, path.vehicle() + random.nextInt(-1, 2));
            owners.put(new Cut(path.key(), vehicle), servers[random.nextInt(servers.length)]);
        }
        return RegionMap.of(number, servers, owners);
    }

    private static int anyWidth(SplittableRandom random) {
        return random.nextInt(20) == 0 ? Integer.MAX_VALUE : random.nextInt() >>> random.nextInt(1, 32);
    }
}
