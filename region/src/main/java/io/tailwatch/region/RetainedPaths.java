package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongToIntFunction;

/**
 * The paths that a region had of the shards that it has left out. They stay as silent vehicles, in this region whoever comes to
 * own their keys, so that their riders keep a list. A shard's go with the load that has it again, so a region that holds any
 * lacks a shard, and has no part in an exact result. See journal/best-effort.md.
 */
final class RetainedPaths {
    private final Engine engine;
    private final int window;
    private final Map<Integer, BitSet> byShard = new HashMap<>();
    private final BitSet slots = new BitSet();
    private final BitSet superseded = new BitSet();

    RetainedPaths(Engine engine, int window) {
        this.engine = engine;
        this.window = window;
    }

    boolean includes(int slot) {
        return slots.get(slot);
    }

    void adopt(int shard, int[] released) {
        for (int slot : released) {
            byShard.computeIfAbsent(shard, _ -> new BitSet()).set(slot);
            slots.set(slot);
        }
    }

    /** Deals them to new shards. */
    void reshard(LongToIntFunction shardOf) {
        byShard.clear();
        slots.stream()
                .forEach(slot -> byShard.computeIfAbsent(
                                shardOf.applyAsInt(engine.path(slot).vehicle()), _ -> new BitSet())
                        .set(slot));
    }

    /** For a shard that the next load reads. */
    void supersede(int shard) {
        BitSet own = byShard.remove(shard);
        if (own != null) {
            superseded.or(own);
        }
    }

    /** Before a load of the same tick or the next: forgets those that it must remove, and gives their slots. */
    int[] takeLeaving(boolean nextTick) {
        int[] leaving = slots.stream()
                .filter(slot -> superseded.get(slot) || (nextTick && engine.silentTicks(slot) + 1 >= window))
                .toArray();
        Arrays.stream(leaving).forEach(slots::clear);
        byShard.values().forEach(own -> own.and(slots));
        superseded.clear();
        return leaving;
    }

    /** Within the load of the next tick. */
    void appendSilence() {
        int[] all = slots.stream().toArray();
        long[] points = new long[all.length];
        Arrays.fill(points, Point.NONE);
        engine.append(all, points, all.length);
    }
}
