package io.tailwatch.log.lease;

import io.tailwatch.consensus.Run;
import java.util.List;

/**
 * One Raft group in a shard's line. It has the shard's ticks from its first until the next generation's first.
 *
 * @param namedAtTick the newest fixed tick when the control log named it
 * @param founders the only processes that may begin its group empty; none for the cluster's own founding
 */
public record Generation(int number, long firstTick, long namedAtTick, List<Run> founders) {
    static final Generation FIRST = new Generation(0, 0, 0, List.of());
}
