package io.tailwatch.gateway.streams;

import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.ShardHash;
import java.util.Arrays;

/** Says which {@link CachedName}s are right for one tick. A shard's new generation knows none of the old one's names. */
final class TickNames {
    final long tick;

    private final long[] generationStarts;
    private final long latestStart;

    TickNames(PositionLog log, int shards, long tick) {
        this.tick = tick;
        Layout layout = log.layoutAt(tick, shards);
        generationStarts = new long[layout.count()];
        Arrays.setAll(generationStarts, index -> {
            long start = log.generationStart(layout.firstShard() + index, tick);
            return start < 0 ? tick : start;
        });
        latestStart = Arrays.stream(generationStarts).max().orElseThrow();
    }

    int shardOf(long number) {
        return ShardHash.shardOf(number, generationStarts.length);
    }

    boolean fits(byte[] entry, long number) {
        long from = CachedName.fromTick(entry);
        return CachedName.number(entry) == number
                && from <= tick
                && tick <= CachedName.throughTick(entry)
                && (from >= latestStart || from >= generationStarts[shardOf(number)]);
    }
}
