package io.tailwatch.log;

/** How many shards a cluster should have. */
public final class ShardCount {
    /** A cluster that starts small can spread its log over this many shards' replicas as it grows. */
    private static final int LEAST_BY_DEFAULT = 5;

    private static final int MOST_SERVERS_THAT_ALL_LEAD = 24;
    private static final int LEAST_OF_A_LARGE_CLUSTER = 12;

    /** To reshard, the whole log is written twice for some minutes. */
    private static final int LEAST_GROWTH_PERCENT = 140;

    private ShardCount() {}

    /** Of shards or of servers. */
    public static boolean isMuchMore(int count, int than) {
        return 100L * count >= (long) LEAST_GROWTH_PERCENT * than;
    }

    /** For a cluster that succeeds one that was founded with so many shards. Fewer than the least default were chosen. */
    public static int forSuccessor(int theirs, int servers, int replicas) {
        int usual = forServers(servers, replicas);
        return theirs >= LEAST_BY_DEFAULT && isMuchMore(usual, theirs) ? usual : theirs;
    }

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
