package io.tailwatch.server.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.tailwatch.control.QueryLoad;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.transport.ClusterConfig;
import java.lang.management.ManagementFactory;

/**
 * Sizes a starting server's heap for a city's traffic on its map, since one that grows under load makes ticks late.
 * {@link HeapGrowth} touches it. See journal/a-settled-heap.md.
 */
public final class InitialHeap {
    private static final int VEHICLES_PER_NODE = 4;
    private static final int NODES_PER_QUERY = 10;
    private static final long YOUNG_BYTES = 256L << 20;

    /** Each marking adds free room beside all that is in use, garbage too. With four, small servers still grew under load. */
    private static final int HEAP_PER_LIVE_BYTE = 8;

    private static final String LEAST_FREE = "MinHeapFreeRatio";

    private InitialHeap() {}

    /** Gives the size that it asked for, or 0 for a small map. */
    public static long fit(ClusterConfig config, RoadGraph graph) {
        Footprint footprint = Footprint.of(config.members(), config, graph.edgeCount());
        long load = footprint.bytesPerVehicle() * VEHICLES_PER_NODE * graph.nodeCount()
                + footprint.queryCost().of(new QueryLoad(1, 1, MemoryAccount.USUAL_K))
                        * graph.nodeCount()
                        / NODES_PER_QUERY;
        long live = load + Math.min(4 * load, footprint.fixedBytes() + YOUNG_BYTES);
        if (live <= YOUNG_BYTES) {
            return 0;
        }
        growTo(HEAP_PER_LIVE_BYTE * live);
        return HEAP_PER_LIVE_BYTE * live;
    }

    /** Roughly, or to the limit. A running JVM has no setting for its heap's size, but it has one for the share that is free. */
    static void growTo(long bytes) {
        Runtime heap = Runtime.getRuntime();
        if (heap.totalMemory() >= Math.min(bytes, heap.maxMemory())) {
            return;
        }
        if (bytes < heap.maxMemory()) {
            System.gc();
        }
        long used = heap.totalMemory() - heap.freeMemory();
        long free = bytes >= heap.maxMemory() ? 100 : 100 - Math.ceilDiv(100 * used, bytes);
        HotSpotDiagnosticMXBean flags = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        String usual = flags.getVMOption(LEAST_FREE).getValue();
        int most = Integer.parseInt(flags.getVMOption("MaxHeapFreeRatio").getValue());
        flags.setVMOption(LEAST_FREE, Integer.toString(Math.clamp(free, 0, most)));
        System.gc();
        flags.setVMOption(LEAST_FREE, usual);
    }
}
