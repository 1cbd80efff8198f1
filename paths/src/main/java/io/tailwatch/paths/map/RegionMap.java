package io.tailwatch.paths.map;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which server owns which paths. Range i runs from the {@link Cut} {@code (keys[i], vehicles[i])} up to the next, and
 * belongs to {@code owners[i]}. The arrays are never changed.
 *
 * @param servers the servers that have a region, which may be empty
 */
public record RegionMap(long number, int[] servers, long[] keys, long[] vehicles, int[] owners) {
    public RegionMap {
        if (owners.length == 0 || keys.length != owners.length || vehicles.length != owners.length) {
            throw new IllegalArgumentException("map " + number + " needs a key, a vehicle and an owner for each range");
        }
        Set<Integer> known = IntStream.of(servers).boxed().collect(Collectors.toSet());
        for (int i = 0; i < owners.length; i++) {
            Cut start = new Cut(keys[i], vehicles[i]);
            boolean ordered = i == 0 ? start.equals(Cut.FIRST) : start.compareTo(keys[i - 1], vehicles[i - 1]) > 0;
            if (!ordered || start.compareTo(Cut.END) >= 0 || !known.contains(owners[i])) {
                throw new IllegalArgumentException(
                        "map " + number + " has a bad range at " + start + " for server " + owners[i]);
            }
        }
    }

    /** Equal lengths of the curve: a start for when nothing is known of the traffic. */
    public static RegionMap even(long number, int[] servers) {
        long[] keys = new long[servers.length];
        Arrays.setAll(keys, i -> Curve.END * i / servers.length);
        return new RegionMap(number, servers.clone(), keys, new long[servers.length], servers.clone());
    }

    /** Equal numbers of these keys, which must be sorted: a better start, given a guess at where vehicles will be. */
    public static RegionMap sharing(long number, int[] servers, long[] sortedKeys) {
        NavigableMap<Cut, Integer> ownerFrom = new TreeMap<>();
        for (int i = 0; i < servers.length; i++) {
            long key = i == 0 ? 0 : sortedKeys[(int) ((long) sortedKeys.length * i / servers.length)];
            ownerFrom.put(new Cut(key, i), servers[i]);
        }
        return of(number, servers, ownerFrom);
    }

    /** A map from each range's start to its owner. Neighbouring ranges of one owner are joined. */
    public static RegionMap of(long number, int[] servers, NavigableMap<Cut, Integer> ownerFrom) {
        LongArrayList keys = new LongArrayList();
        LongArrayList vehicles = new LongArrayList();
        IntArrayList owners = new IntArrayList();
        ownerFrom.forEach((start, owner) -> {
            if (owners.isEmpty() || owners.getInt(owners.size() - 1) != owner) {
                keys.add(start.key());
                vehicles.add(start.vehicle());
                owners.add(owner.intValue());
            }
        });
        return new RegionMap(number, servers.clone(), keys.toLongArray(), vehicles.toLongArray(), owners.toIntArray());
    }

    /** The same ranges under another number. */
    public RegionMap renumbered(long newNumber) {
        return new RegionMap(newNumber, servers, keys, vehicles, owners);
    }

    public boolean includes(int server) {
        return IntStream.of(servers).anyMatch(member -> member == server);
    }

    public int owner(long key, long vehicle) {
        return owners[rangeOf(key, vehicle)];
    }

    public int rangeOf(long key, long vehicle) {
        int low = 0;
        int high = keys.length - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (keys[middle] < key || (keys[middle] == key && vehicles[middle] <= vehicle)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Where a range starts; for the number of ranges, where the last one ends. */
    public Cut start(int range) {
        return range == keys.length ? Cut.END : new Cut(keys[range], vehicles[range]);
    }

    /** One server's ranges in order, each as its start and then its end. */
    public List<Cut> boundsOf(int server) {
        List<Cut> bounds = new ArrayList<>();
        for (int range = 0; range < owners.length; range++) {
            if (owners[range] == server) {
                bounds.add(start(range));
                bounds.add(start(range + 1));
            }
        }
        return bounds;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RegionMap map
                && number == map.number
                && Arrays.equals(servers, map.servers)
                && Arrays.equals(keys, map.keys)
                && Arrays.equals(vehicles, map.vehicles)
                && Arrays.equals(owners, map.owners);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(number);
    }

    @Override
    public String toString() {
        return "map " + number + " (" + owners.length + " ranges on servers " + Arrays.toString(servers) + ")";
    }
}
