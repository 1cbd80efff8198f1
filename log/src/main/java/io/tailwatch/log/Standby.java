package io.tailwatch.log;

import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Drain;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Does in the pauses between ticks what reads would otherwise wait for. A leader works ahead. A follower is kept ready whenever it
 * may soon lead, since keying every path from nothing takes a good part of a tick. A server that leads a shard follows too many to key
 * them all the time, so it starts when a leader is leaving or overdue. On the log's loop.
 */
final class Standby {
    /** A healthy follower has applied a tick's seal well before this part of a tick after the close, and an election comes well after it. */
    private static final int OVERDUE_DIVISOR = 7;

    private final LogParts parts;

    /** By shard, the last tick that this was done for. */
    private final long[] practised;

    private volatile boolean busy;

    Standby(LogParts parts) {
        this.parts = parts;
        practised = new long[parts.shards().count()];
        Arrays.fill(practised, -1);
    }

    /** Every few milliseconds. */
    void tend() {
        for (int shard = 0; shard < practised.length && !busy && !parts.clock().manual(); shard++) {
            int group = currentGroup(shard);
            ShardMachine machine = parts.replicas().get(group);
            long sealed = machine == null ? -1 : machine.table().sealed();
            if (machine == null || sealed <= practised[shard]) {
                continue;
            }
            boolean leads = leads(group);
            if (leads ? isInPause(sealed) : mayLeadSoon(group, sealed)) {
                practised[shard] = sealed;
                busy = true;
                // A leader's next reads wait for this, so it must not starve.
                parts.platform()
                        .workers(leads ? Priority.LIVE : Priority.BACKGROUND)
                        .execute(() -> {
                            practise(machine, sealed, leads);
                            busy = false;
                        });
            }
        }
    }

    /** Most results are out by then, and there is time to end before the next close. */
    private boolean isInPause(long sealed) {
        return sealed == parts.clock().closed()
                && parts.clock().millisSinceClose(sealed)
                        >= parts.clock().schedule().tickMillis() / 4;
    }

    /** Keying takes cores from any search, so it waits until none is left. But none can start while a shard has no seal. */
    private boolean mayLeadSoon(int group, long sealed) {
        TickClock clock = parts.clock();
        Shards shards = parts.shards();
        long closed = clock.closed();
        // One that is far behind has better things to do.
        if (sealed < closed - 1) {
            return false;
        }
        int leader = shards.leader(group);
        long sinceClose = clock.millisSinceClose(closed);
        if (leader == Shards.NOBODY || sealed < closed) {
            return leader == Shards.NOBODY || sinceClose > clock.schedule().tickMillis() / OVERDUE_DIVISOR;
        }
        return sinceClose >= clock.schedule().searchMillis()
                && (Drain.of(shards.liveness(), leader).givesUp(Drain.Work.LEADS)
                        || IntStream.range(0, shards.count())
                                .map(this::currentGroup)
                                .noneMatch(this::leads));
    }

    private int currentGroup(int shard) {
        return parts.shards().groupAt(shard, parts.clock().closed());
    }

    private boolean leads(int group) {
        return parts.shards().groups().leads(group);
    }

    private static void practise(ShardMachine machine, long tick, boolean leads) {
        try {
            if (leads) {
                machine.paths().workAhead(tick);
            } else {
                machine.paths().standBy(tick);
            }
        } catch (PositionTable.ExpiredException | Scratch.DamagedException closedOrJustRestoredOrDamaged) {
            // No region could read this tick here either.
        }
    }
}
