package io.tailwatch.log.read;

import io.tailwatch.log.PositionLog;
import io.tailwatch.log.leader.ShardLeader;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.log.replica.ShardMachine;
import io.tailwatch.log.shards.ByGroup;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Rounds;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one vehicle's positions from the leader of each generation that has some of the window, after an entry has proved
 * that it still leads.
 */
public record VehicleReads(LogParts parts, ByGroup<ShardLeader> leaders, int window) {
    /** Fails if some leader does not answer within about a second. */
    public CompletableFuture<List<PositionLog.Saved>> recent(long vehicle, @Nullable String name) {
        return ask(vehicle, name == null ? "" : name, parts.nanos() + Rounds.PATIENCE.toNanos());
    }

    /** The window of the last closed tick, and whatever is saved for ticks still open. */
    public CompletableFuture<byte[]> serve(byte[] request) {
        var in = new ByteReader(request);
        int group = in.unsignedInt();
        long vehicle = in.unsigned();
        parts.clock().hearOfClose(in.signed());
        String name = in.text();
        return leaders.get(group)
                .provenReplica()
                .thenApplyAsync(machine -> positions(machine, vehicle, name), parts.lookups());
    }

    private byte[] positions(ShardMachine machine, long vehicle, String name) {
        var out = new ByteWriter(16 * window);
        machine.table()
                .positions(vehicle, machine.table().sealed() - window + 1)
                .forEach((tick, point) -> out.unsigned(tick).unsigned(point));
        boolean isAnothers = machine.table().isHeldByAnother(vehicle, name);
        if (machine.isClosed()) {
            throw new IllegalStateException("the replica is gone");
        }
        return isAnothers ? new byte[0] : out.toArray();
    }

    private CompletableFuture<List<PositionLog.Saved>> ask(long vehicle, String name, long giveUpAt) {
        return askEachGeneration(vehicle, name)
                .exceptionallyComposeAsync(
                        failure -> parts.nanos() - giveUpAt < 0
                                ? ask(vehicle, name, giveUpAt)
                                : CompletableFuture.failedFuture(failure),
                        retry -> parts.loop().after(Rounds.POLL.multipliedBy(2), retry));
    }

    private CompletableFuture<List<PositionLog.Saved>> askEachGeneration(long vehicle, String name) {
        TickClock clock = parts.clock();
        Shards shards = parts.shards();
        Lease view = clock.lease();
        Layouts layouts = view.generations().layouts(shards.founding());
        LongToIntFunction groupAt =
                tick -> Shards.groupAt(view.generations(), layouts.at(tick).shardOf(vehicle), tick);
        long first = Math.max(0, clock.closed() - window + 1);
        long last = clock.manual()
                ? first
                : clock.schedule().tickAt(parts.liveness().nowMillis()) + Schedule.MAX_TICKS_AHEAD;
        // Past the lease, a generation that this view does not show may have taken positions.
        if (!clock.manual() && !clock.isLeased(view, groupAt.applyAsInt(last), last)) {
            return CompletableFuture.failedFuture(new NotSentException("the vehicle's shard has no lease"));
        }
        return Futures.all(LongStream.rangeClosed(first, last)
                        .mapToInt(groupAt)
                        .distinct()
                        // A new layout's shard also has copies of the old one's ticks.
                        .mapToObj(group -> call(group, vehicle, name)
                                .thenApply(reply ->
                                        savedIn(reply, tick -> tick >= first && groupAt.applyAsInt(tick) == group)))
                        .toList())
                .thenApply(replies -> replies.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<byte[]> call(int group, long vehicle, String name) {
        int leader = group == Shards.FORGOTTEN ? Shards.NOBODY : parts.shards().leader(group);
        if (leader == Shards.NOBODY) {
            return CompletableFuture.failedFuture(
                    new NotSentException("the vehicle's shard has no leader within reach"));
        }
        byte[] request = new ByteWriter(24)
                .unsigned(group)
                .unsigned(vehicle)
                .signed(parts.clock().toldClosed())
                .text(name)
                .toArray();
        return parts.peers().call(leader, Topic.READ_VEHICLE, request, Rounds.PATIENCE);
    }

    private static List<PositionLog.Saved> savedIn(byte[] reply, LongPredicate isWanted) {
        var saved = new ArrayList<PositionLog.Saved>();
        for (var in = new ByteReader(reply); in.hasMore(); ) {
            saved.add(new PositionLog.Saved(in.unsigned(), in.unsigned()));
        }
        saved.removeIf(position -> !isWanted.test(position.tick()));
        return saved;
    }
}
