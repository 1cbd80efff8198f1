package io.tailwatch.log;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads one vehicle's positions from its shard's leader, after an entry has proved that it still leads. */
record VehicleReads(LogParts parts, List<ShardLeader> leaders, int window) {
    /** Fails if no leader answers within about a second. */
    CompletableFuture<List<PositionLog.Saved>> recent(long vehicle) {
        return ask(vehicle, parts.nanos() + Rounds.PATIENCE.toNanos()).thenApply(reply -> {
            var saved = new ArrayList<PositionLog.Saved>();
            for (var in = new ByteReader(reply); in.hasMore(); ) {
                saved.add(new PositionLog.Saved(in.unsigned(), in.unsigned()));
            }
            return saved;
        });
    }

    /** The window of the last closed tick, and whatever is saved for ticks still open. */
    CompletableFuture<byte[]> serve(byte[] request) {
        var in = new ByteReader(request);
        long vehicle = in.unsigned();
        parts.clock().hearOfClose(in.signed());
        return leaders.get(parts.shards().of(vehicle))
                .provenReplica()
                .thenApplyAsync(machine -> positions(machine, vehicle), parts.lookups());
    }

    private byte[] positions(ShardMachine machine, long vehicle) {
        var out = new ByteWriter(16 * window);
        machine.table()
                .positions(vehicle, machine.table().sealed() - window + 1)
                .forEach((tick, point) -> out.unsigned(tick).unsigned(point));
        if (machine.isClosed()) {
            throw new IllegalStateException("the replica is gone");
        }
        return out.toArray();
    }

    private CompletableFuture<byte[]> ask(long vehicle, long giveUpAt) {
        byte[] request = new ByteWriter(16)
                .unsigned(vehicle)
                .signed(parts.clock().toldClosed())
                .toArray();
        int leader = parts.shards().leader(parts.shards().of(vehicle));
        CompletableFuture<byte[]> call = leader == Shards.NOBODY
                ? CompletableFuture.failedFuture(new NotSentException("the vehicle's shard has no leader within reach"))
                : parts.peers().call(leader, Topic.READ_VEHICLE, request, Rounds.PATIENCE);
        return call.exceptionallyComposeAsync(
                failure ->
                        parts.nanos() - giveUpAt < 0 ? ask(vehicle, giveUpAt) : CompletableFuture.failedFuture(failure),
                retry -> parts.loop().after(Rounds.POLL.multipliedBy(2), retry));
    }
}
