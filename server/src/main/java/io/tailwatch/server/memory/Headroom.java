package io.tailwatch.server.memory;

/**
 * What the cluster holds, and how much more it would admit. Either room shrinks as the other is used.
 *
 * @param vehicles those with a position in the log, estimated from the fullest shard
 * @param roomForQueries at k = 10
 * @param smallestHeapBytes the heap that sets the limits
 */
public record Headroom(
        long vehicles, long roomForVehicles, long queries, long roomForQueries, long smallestHeapBytes) {}
