package io.tailwatch.tools.bench;

import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.UUID;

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
        // In a loop of their own, so that their cache misses overlap.
        Named[] found = new Named[vehicles.length];
        for (int i = 0; i < found.length; i++) {
            found[i] = known.get(vehicles[i]);
        }
        String[] names = new String[vehicles.length];
        for (int i = 0; i < found.length; i++) {
            Named named = found[i] != null ? found[i] : add(vehicles[i]);
            vehicles[i] = named.number;
            names[i] = named.name;
        }
        return new PositionBatch(batch.tick(), vehicles, batch.edgeIds(), batch.offsetsDm(), names);
    }

    private Named add(long id) {
        String name = of(id);
        Named named = new Named(Names.number(name), name);
        known.put(id, named);
        return named;
    }
}
