package io.tailwatch.log.reshard;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog.TickPositions;
import io.tailwatch.log.batch.PackedPositions;
import io.tailwatch.log.batch.Save;
import io.tailwatch.log.forward.Splitter;
import io.tailwatch.log.leader.ShardLeader;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.read.PathQuestion;
import io.tailwatch.log.read.SliceReads;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.log.shards.ByGroup;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Failures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the old layout's sealed ticks, one at a time, into the new shards that this server leads. A tick is sealed only once
 * all of it is saved, so the seal tells the next leader where to go on. On the log's loop.
 */
public final class Filler {
    /** Of a tick that could not be read or saved. */
    private static final long RETRY_NANOS = 100_000_000;

    /** A copy that has failed so many times in a row is worth a line in the log. */
    private static final int NOTABLE_FAILURES = 50;

    private static final Logger LOG = LoggerFactory.getLogger(Filler.class);

    private final LogParts parts;
    private final SliceReads reads;
    private final ByGroup<ShardLeader> leaders;
    private final LongSupplier searched;
    private final Runnable onCopied;

    /** By group, the read of the tick that is being copied. */
    private final Map<Integer, CompletableFuture<?>> underWay = new HashMap<>();

    /** By group, since its last copy. */
    private final Map<Integer, Integer> failures = new HashMap<>();

    private long retryAtNanos;

    /** @param searched the newest tick whose searches have ended on this server */
    public Filler(
            LogParts parts, SliceReads reads, ByGroup<ShardLeader> leaders, LongSupplier searched, Runnable onCopied) {
        this.parts = parts;
        this.reads = reads;
        this.leaders = leaders;
        this.searched = searched;
        this.onCopied = onCopied;
        retryAtNanos = parts.nanos();
    }

    /** Every few milliseconds. */
    public void tend() {
        Generations generations = parts.shards().generations();
        Layout layout = generations.layouts(parts.shards().founding()).newest();
        underWay.forEach((group, read) -> {
            if (generations.copyingInto(group).isEmpty()
                    || !parts.shards().groups().leads(group)) {
                read.cancel(false);
            }
        });
        if (layout.isCopying() && parts.nanos() - retryAtNanos >= 0) {
            layout.shards()
                    .map(shard -> parts.shards().groupAt(shard, layout.copiedFrom()))
                    .filter(group -> !underWay.containsKey(group)
                            && parts.shards().groups().leads(group))
                    .forEach(group -> copyNext(layout, group));
        }
    }

    private void copyNext(Layout layout, int group) {
        ShardMachine machine = parts.replicas().get(group);
        // Until its first seal a group takes every tick for one of the far future.
        if (machine == null || machine.table().sealed() < layout.copiedFrom() - 1) {
            return;
        }
        ShardLeader leader = leaders.get(group);
        long tick = leader.copiedThrough(layout) + 1;
        if (tick >= layout.firstTick() || !isDue(layout, tick)) {
            return;
        }
        CompletableFuture<TickPositions> read =
                reads.read(layout.sliceOf(Groups.shardOf(group)), tick, PathQuestion.Kind.NEWEST_POSITIONS, tick);
        underWay.put(group, read);
        CompletableFuture<Boolean> saved = read.thenApplyAsync(
                        positions -> pack(tick, positions), parts.platform().workers(Priority.LIVE))
                .thenCompose(batches -> parts.loop().call(() -> leader.copy(tick, batches)));
        parts.loop().when(saved, (isWhole, failure) -> {
            underWay.remove(group);
            if (failure == null && isWhole) {
                failures.remove(group);
                onCopied.run();
                tend();
            } else {
                if (failures.merge(group, 1, Integer::sum) == NOTABLE_FAILURES) {
                    LOG.warn(
                            "Tick {} cannot be copied into {}: {}",
                            tick,
                            Groups.name(group),
                            failure == null ? "not all of it was saved" : Failures.cause(failure));
                }
                retryAtNanos = parts.nanos() + RETRY_NANOS;
            }
        });
    }

    /** Copies leave the cores to a tick's searches, but for the last two, which the layout's own first tick waits for. */
    private boolean isDue(Layout layout, long tick) {
        return tick + 2 >= layout.firstTick()
                || searched.getAsLong() >= tick
                || parts.clock().millisSinceClose(tick)
                        >= parts.clock().schedule().tickMillis() / 2;
    }

    private static List<PackedPositions> pack(long tick, TickPositions positions) {
        return Splitter.batchesOf(
                new Save(tick, positions.vehicles(), positions.points(), positions.names(), positions.stamps()));
    }
}
