package io.tailwatch.tools.bench;

import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.UUID;
import java.util.stream.IntStream;

/** Names one fleet's vehicles. It remembers them, since hashing a city's names would take most of a core. */
final class Uuids {
    private record Named(long number, String name) {}

    private final Long2ObjectOpenHashMap<Named> known = new Long2ObjectOpenHashMap<>();

    /** The same for an id each time, and like a random one of version 4. */
    static String of(long id) {
        long high = HashCommon.murmurHash3(id + 1);
        long low = HashCommon.murmurHash3(high);
        return new UUID((high & ~0xF000L) | 0x4000L, (low >>> 2) | Long.MIN_VALUE).toString();
    }

    /** It takes over the batch's arrays. */
    PositionBatch name(PositionBatch batch) {
        if (known.size() > 2 * batch.size()) {
            known.clear();
        }
        long[] vehicles = batch.vehicles();
        String[] names = new String[vehicles.length];
        long[] ids = vehicles.clone();
        // The map is only read meanwhile.
        int[] newcomers = IntStream.range(0, ids.length)
                .parallel()
                .filter(i -> {
                    Named named = known.get(ids[i]);
                    names[i] = named == null ? of(ids[i]) : named.name;
                    vehicles[i] = named == null ? Names.number(names[i]) : named.number;
                    return named == null;
                })
                .toArray();
        for (int i : newcomers) {
            known.put(ids[i], new Named(vehicles[i], names[i]));
        }
        return new PositionBatch(batch.tick(), vehicles, batch.edgeIds(), batch.offsetsDm(), names);
    }
}
