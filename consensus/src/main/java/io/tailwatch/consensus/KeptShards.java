package io.tailwatch.consensus;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which shards the control log keeps.
 *
 * @param version rises with each change
 * @param current two while the cluster is resharding
 * @param succeeded they only serve the past
 * @param next no shard has had this number or a higher one, so a lower one that is not kept is forgotten
 */
public record KeptShards(int version, List<ShardRange> current, List<ShardRange> succeeded, int next) {
    public static KeptShards atFounding(int shards) {
        return new KeptShards(0, List.of(new ShardRange(0, shards)), List.of(), shards);
    }

    public Stream<ShardRange> all() {
        return Stream.concat(succeeded.stream(), current.stream());
    }

    public boolean has(int shard) {
        return all().anyMatch(range -> range.has(shard));
    }
}
