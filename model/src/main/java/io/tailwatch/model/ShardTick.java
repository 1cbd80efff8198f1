package io.tailwatch.model;

import java.util.List;

/**
 * What a shard's log has for a tick. One without positions to give stands for every tick since the one before it.
 *
 * @param batches none is empty, or larger than a cluster takes
 * @param times for each batch, the Unix milliseconds at which its fixes were made, with 0 where that is unknown. Empty if none is known.
 */
public record ShardTick(long tick, Mark mark, List<PositionBatch> batches, List<long[]> times) {
    public ShardTick(long tick, Mark mark, List<PositionBatch> batches) {
        this(tick, mark, batches, List.of());
    }

    public enum Mark {
        WHOLE,
        /** Whole, but the shard was not running then. If its disks were rolled back, the tick once had more. */
        LEAPT,
        /** The replicas that have it cannot be read now. Ask again later. */
        AWAY,
        /** It has left the log, or this cluster never had it. */
        GONE,
        /** What is left of a tick that is away, for a reader that asks. It may lack acknowledged positions, and have others. */
        PART;

        public boolean isWhole() {
            return this == WHOLE || this == LEAPT;
        }
    }
}
