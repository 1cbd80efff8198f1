package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.server.standby.ShardCopier.Progress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Adds the copiers' reports up to the ticks that are here from every shard. */
final class CopyTracker {
    private final Map<Integer, Long> through = new HashMap<>();
    private long lostThrough = -1;
    private long offMapTick = -1;

    /** A report counts only if it leaves no gap after what is known. */
    void note(Progress report, Tenure.Copy copy) {
        long known = throughOf(report.shard(), copy);
        if (report.source().equals(copy.source()) && report.from() <= known + 1 && report.through() > known) {
            through.put(report.shard(), report.through());
            // Another copier may have saved what this one gave up.
            lostThrough = report.lostThrough() > known ? Math.max(lostThrough, report.lostThrough()) : lostThrough;
            offMapTick = Math.max(offMapTick, report.offMapTick());
        }
    }

    /** @param lastTick the newest whose queries are here */
    Optional<Command.Copied> next(Tenure.Copy copy, int shards, long lastTick, boolean alike, long lead) {
        long tick = lastTick;
        for (int shard = 0; shard < shards; shard++) {
            tick = Math.min(tick, throughOf(shard, copy));
        }
        long knownFrom = lostThrough > copy.through() ? Math.min(lostThrough, tick) + 1 : 0;
        Long offMap = offMapTick > copy.through() ? Long.valueOf(Math.min(offMapTick, tick)) : null;
        return tick > copy.through()
                ? Optional.of(new Command.Copied(copy.source(), tick, knownFrom, alike, lead, offMap))
                : Optional.empty();
    }

    private long throughOf(int shard, Tenure.Copy copy) {
        return Math.max(copy.through(), through.getOrDefault(shard, -1L));
    }
}
