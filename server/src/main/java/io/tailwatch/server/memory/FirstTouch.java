package io.tailwatch.server.memory;

import io.tailwatch.roads.RoadGraph;
import io.tailwatch.transport.ClusterConfig;
import java.util.Arrays;

/**
 * A collection that is first to touch a page pauses many times longer. So a new server starts by growing its heap to what
 * a city's traffic on its map would need, and touching it. {@link HeapGrowth} sees to the rest.
 */
public final class FirstTouch {
    private static final int VEHICLES_PER_NODE = 4;
    private static final int NODES_PER_QUERY = 10;
    private static final long YOUNG_BYTES = 256L << 20;

    /** Just under one of the collector's regions, so that it is never copied. */
    private static final int BLOCK_BYTES = (16 << 20) - 1024;

    private FirstTouch() {}

    public static void growHeap(ClusterConfig config, RoadGraph graph) {
        Footprint footprint = Footprint.of(config.members(), config, graph.edgeCount());
        long load = footprint.bytesPerVehicle() * VEHICLES_PER_NODE * graph.nodeCount()
                + (footprint.bytesPerQuery() + MemoryAccount.USUAL_K * footprint.bytesPerK())
                        * graph.nodeCount()
                        / NODES_PER_QUERY;
        growHeapToHold(load + Math.min(4 * load, footprint.fixedBytes() + YOUNG_BYTES));
    }

    /** The collector sees so much alive, and adds the free room that it wants beside it. Under load that would cost ticks. */
    static void growHeapToHold(long bytes) {
        if (bytes > YOUNG_BYTES) {
            collectBeside(touch(bytes));
            System.gc();
        }
    }

    private static void collectBeside(byte[][] blocks) {
        System.gc();
        Arrays.fill(blocks, null);
    }

    /** Touches that much of the heap, or two thirds of it, and leaves it free. */
    public static void growHeap(long bytes) {
        if (bytes > YOUNG_BYTES) {
            Arrays.fill(touch(bytes), null);
            System.gc();
        }
    }

    private static byte[][] touch(long bytes) {
        byte[][] blocks = new byte[(int) (Math.min(bytes, Runtime.getRuntime().maxMemory() * 2 / 3) / BLOCK_BYTES)][];
        Arrays.parallelSetAll(blocks, _ -> new byte[BLOCK_BYTES]);
        return blocks;
    }
}
