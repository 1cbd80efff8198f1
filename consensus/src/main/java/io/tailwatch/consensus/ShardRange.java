package io.tailwatch.consensus;

import java.util.stream.IntStream;

/** The shards that have all vehicles between them. Their replicas and leaders are spread evenly. */
public record ShardRange(int first, int count) {
    public IntStream shards() {
        return IntStream.range(first, first + count);
    }

    public boolean has(int shard) {
        return shard >= first && shard < first + count;
    }
}
