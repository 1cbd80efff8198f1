package io.tailwatch.log.read;

import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.replica.LentWorkers;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.handoff.PathServer;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Drain;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Does in the pauses between ticks what reads would otherwise wait for. Every replica gets the keys, and one that regions read works ahead. Another
 * practises serving if it may soon lead, or if its server leads nothing that would keep that code compiled. On the log's loop.
 */
public final class ReadWarmer {
    private final LogParts parts;
    private final Window window;
    private final KeyRelay relay;
    private final LentWorkers workers;
    private final LongSupplier searched;

    /** By shard, the last tick that this was begun for. */
    private final Map<Integer, Long> tended = new HashMap<>();

    private final BitSet busy = new BitSet();

    /** @param searched the newest tick whose searches have ended on this server */
    public ReadWarmer(LogParts parts, Window window, LongSupplier searched) {
        this.parts = parts;
        this.window = window;
        this.searched = searched;
        relay = new KeyRelay(parts, window);
        workers = new LentWorkers(parts.platform());
    }

    /** At {@link #earliestMillis}, and often while searches go on. */
    public void tend() {
        if (!parts.clock().manual()) {
            currentShards().filter(shard -> !busy.get(shard)).forEach(this::tend);
        }
    }

    private void tend(int shard) {
        int group = currentGroup(shard);
        ShardMachine machine = parts.replicas().get(group);
        long sealed = machine == null ? -1 : machine.table().sealed();
        if (machine == null || sealed <= tended.getOrDefault(shard, -1L) || !hasTime(sealed)) {
            return;
        }
        tended.put(shard, sealed);
        busy.set(shard);
        CompletableFuture<Void> keyed = CompletableFuture.completedFuture(null);
        for (long epoch = window.epochOf(sealed); epoch <= window.newestKeyedEpoch(sealed); epoch += window.period()) {
            long wanted = epoch;
            keyed = keyed.thenCompose(_ -> getKeys(group, machine, wanted, sealed));
        }
        parts.loop().then(keyed.thenCompose(_ -> prepare(group, machine, sealed)), _ -> busy.clear(shard));
    }

    /** This work takes cores from any search, so it waits until none is left. A replica that is far behind has better things to do. */
    private boolean hasTime(long sealed) {
        TickClock clock = parts.clock();
        Schedule schedule = clock.schedule();
        return sealed >= clock.closed() - 1
                && clock.millisSinceClose(sealed)
                        >= (searched.getAsLong() >= sealed
                                ? earliestMillis(schedule)
                                : schedule.searchMillis() - schedule.searchSlackMillis());
    }

    /** After a close. */
    public static long earliestMillis(Schedule schedule) {
        return schedule.tickMillis() / 4;
    }

    /** A follower asks a tick after the last key tick, or the leader would key at its bidding, amid its own searches. */
    private CompletableFuture<Void> getKeys(int group, ShardMachine machine, long epoch, long sealed) {
        PathServer paths = machine.paths();
        boolean serves = serves(group, paths, sealed);
        boolean lacks =
                serves ? !paths.keysCheaply(epoch) : !paths.hasKeys(epoch) && sealed > window.lastKeyTick(epoch);
        if (!lacks || !relay.isUsed()) {
            return CompletableFuture.completedFuture(null);
        }
        return relay.ask(group, epoch)
                .thenCompose(keys -> run(Priority.BACKGROUND, machine, () -> {
                    keys.ifPresent(given -> paths.adoptKeys(epoch, given));
                    if (keys.isPresent() && serves) {
                        paths.learnToKey(epoch);
                    }
                }));
    }

    private CompletableFuture<Void> prepare(int group, ShardMachine machine, long sealed) {
        PathServer paths = machine.paths();
        if (serves(group, paths, sealed)) {
            // The next reads wait for what is done just before an epoch, so that must not starve.
            Priority priority = window.epochOf(sealed + 1) > sealed ? Priority.LIVE : Priority.BACKGROUND;
            return run(priority, machine, () -> paths.workAhead(sealed));
        }
        boolean practises = mayLeadSoon(group) && (!relay.isUsed() || paths.hasKeys(window.epochOf(sealed)));
        return run(Priority.BACKGROUND, machine, () -> {
            paths.rest(sealed);
            if (practises) {
                paths.warmUp(sealed);
            }
        });
    }

    /** A distant leader's follower serves the regions near it. They fetch by an epoch's keys before it could have copied those. */
    private boolean serves(int group, PathServer paths, long sealed) {
        return leads(group) || (parts.shards().nearReplica(group) != Shards.NOBODY && paths.hasReadersAt(sealed - 1));
    }

    private boolean mayLeadSoon(int group) {
        Shards shards = parts.shards();
        int leader = shards.leader(group);
        return leader == Shards.NOBODY
                || Drain.of(shards.liveness(), leader).givesUp(Drain.Work.LEADS)
                || currentShards().map(this::currentGroup).noneMatch(this::leads);
    }

    /** With those that are being filled, so that their first tick finds its keys. */
    private IntStream currentShards() {
        return parts.shards().layouts().currentShards();
    }

    private int currentGroup(int shard) {
        return parts.shards().groupAt(shard, parts.clock().closed());
    }

    private boolean leads(int group) {
        return group != Shards.FORGOTTEN && parts.shards().groups().leads(group);
    }

    private CompletableFuture<Void> run(Priority priority, ShardMachine machine, Runnable work) {
        var done = new CompletableFuture<Void>();
        workers.start(priority, () -> {
            try {
                work.run();
            } catch (RuntimeException e) {
                // Otherwise it is closed, just restored or damaged, and no region could read this tick here either.
                if (!(e instanceof PositionTable.ExpiredException)
                        && machine.damage().isEmpty()) {
                    throw e;
                }
            }
            done.complete(null);
        });
        return done;
    }
}
