package io.tailwatch.server.memory;

import io.tailwatch.net.ClusterConfig;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;

/**
 * A collection that is first to touch a page pauses many times longer. So a server starts by growing its heap to what
 * a city's traffic on its map would need, and touching it.
 */
public final class FirstTouch {
    private static final int VEHICLES_PER_NODE = 4;
    private static final int NODES_PER_QUERY = 10;
    private static final long YOUNG_BYTES = 256L << 20;

    /** Just under one of the collector's regions, so that it is never copied. */
    private static final int BLOCK_BYTES = (16 << 20) - 1024;

    private FirstTouch() {}

    public static void growHeap(Platform platform, ClusterConfig config, RoadGraph graph) {
        Footprint footprint =
                new Footprint(config.members().size(), config.shards(), config.window(), graph.edgeCount());
        long load = footprint.bytesPerVehicle() * VEHICLES_PER_NODE * graph.nodeCount()
                + (footprint.bytesPerQuery() + MemoryAccount.USUAL_K * footprint.bytesPerK())
                        * graph.nodeCount()
                        / NODES_PER_QUERY;
        long bytes =
                Math.min(load + Math.min(4 * load, footprint.fixedBytes() + YOUNG_BYTES), platform.heapBytes() * 2 / 3);
        if (bytes > YOUNG_BYTES) {
            touch(platform, (int) (bytes / BLOCK_BYTES));
            System.gc();
        }
    }

    private static void touch(Platform platform, int count) {
        byte[][] blocks = new byte[count][];
        platform.forEach(Priority.SAVING, count, block -> blocks[block] = new byte[BLOCK_BYTES]);
    }
}
