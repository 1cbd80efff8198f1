package io.tailwatch.log;

/** Which shard a vehicle belongs to. Part of the stored format. */
public final class ShardHash {
    private ShardHash() {}

    /** The mixing is MurmurHash3's, so that ids with any pattern spread evenly. */
    public static int shardOf(long vehicle, int shards) {
        long hash = (vehicle ^ (vehicle >>> 33)) * 0xff51afd7ed558ccdL;
        hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return shardAt(hash >>> 32, shards);
    }

    static int shardAt(long hash, int shards) {
        return (int) ((hash * shards) >>> 32);
    }

    static long firstHashOf(int shard, int shards) {
        return Math.ceilDiv((long) shard << 32, shards);
    }
}
