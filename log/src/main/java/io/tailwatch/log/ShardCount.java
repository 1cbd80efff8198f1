package io.tailwatch.log;

/** How many shards a cluster should have. */
public final class ShardCount {
    /** A cluster that starts small can spread its log over this many shards' replicas as it grows. */
    public static final int LEAST_BY_DEFAULT = 5;

    private static final int MOST_SERVERS_THAT_ALL_LEAD = 24;
    private static final int LEAST_OF_A_LARGE_CLUSTER = 12;

    private ShardCount() {}

    /**
     * Each shard costs syncs, and a call from every server in every round and tick. So there are only enough to give
     * each server an equal share: of the leaders too, or in a large cluster of the replicas alone.
     */
    public static int forServers(int servers, int replicas) {
        return servers <= MOST_SERVERS_THAT_ALL_LEAD
                ? servers * Math.ceilDiv(LEAST_BY_DEFAULT, servers)
                : servers * Math.ceilDiv(LEAST_OF_A_LARGE_CLUSTER * replicas, servers) / replicas;
    }
}
