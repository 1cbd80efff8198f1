package io.tailwatch.tools.replay;

import io.tailwatch.model.Query;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.PlannedLoad;
import io.tailwatch.tools.recording.Positions;
import java.util.List;

/**
 * Fits a replay's cluster to its recording. The limits are measured in journal/starts.md and journal/replay.md.
 *
 * @param work in positions; each match that is written counts as several
 * @param measured whether the servers' CPU times will be reported
 */
public record ReplaySize(double work, long positionsPerTick, boolean measured) {
    private static final int WORK_OF_A_MATCH = 5;

    /** With less, each server spends more on optimising its code than it gains. */
    private static final long LIGHT_WORK_PER_SERVER = 15_000_000;

    /** With less, matching takes as much CPU either way. With more, light servers would overstate it. */
    private static final long LIGHT_WORK_IF_MEASURED = 1_500_000;

    /** With fewer in a tick, a shard's Raft entries and path reads cost more than its positions do. */
    private static final int POSITIONS_PER_SHARD = 32_768;

    /** Shards spread the log's work over cores. More than those can run at once only add Raft entries. */
    private static final int CORES_PER_SHARD = 2;

    public static ReplaySize of(Positions positions, List<Query> queries, boolean measured) {
        double matches = queries.stream()
                .mapToDouble(query -> query.k() * (query.untilTick() - query.fromTick() + 1.0))
                .sum();
        return new ReplaySize(
                positions.count() + WORK_OF_A_MATCH * matches,
                positions.count() / Math.max(1, positions.ticks().length),
                measured);
    }

    public PlannedLoad plannedLoad(ClusterSettings settings) {
        long limit = measured ? LIGHT_WORK_IF_MEASURED : LIGHT_WORK_PER_SERVER * settings.serverCount();
        return work <= limit ? PlannedLoad.LIGHT : PlannedLoad.RUSH;
    }

    /** Measured servers each get a shard, so that their shares of the log are alike. */
    public ClusterSettings fit(ClusterSettings settings, int cores) {
        int servers = settings.serverCount();
        long wanted = Math.min(
                Math.ceilDiv(positionsPerTick, POSITIONS_PER_SHARD),
                (long) servers * Math.ceilDiv(cores, CORES_PER_SHARD * servers));
        return settings.withShardsAtMost(Math.max(wanted, measured ? servers : 1));
    }
}
