package io.tailwatch.simulation.clients;

import io.tailwatch.faults.check.CheckFindings;
import io.tailwatch.faults.check.Rule;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.log.ShardHash;
import io.tailwatch.log.Slice;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.runtime.Futures;
import io.tailwatch.simulation.cluster.SimulatedServer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Reads recent ticks of single shards at any server, as an archive or a standby does. Unlike a region, it waits for no view. */
public final class Exports {
    private record Read(int server, int shard, long[] vehicles) {}

    private final Crew crew;
    private final int shards;
    private final Map<Long, List<Read>> readsByTick = new HashMap<>();

    public Exports(Crew crew) {
        this.crew = crew;
        shards = crew.cluster.config.shards();
    }

    public void start() {
        crew.world.every(300, this::read);
    }

    /** Every position that was ever accepted must be in each read of its shard and tick. */
    public void check(List<Event> history, CheckFindings findings) {
        readsByTick.forEach((tick, reads) -> reads.stream()
                .filter(read -> read.vehicles.length
                        > LongStream.of(read.vehicles)
                                .filter(new Slice(read.shard, shards)::holds)
                                .distinct()
                                .count())
                .forEach(read -> findings.breach(
                        Rule.UNEXPECTED,
                        "server %d exported a vehicle of tick %d twice, or in another shard",
                        read.server,
                        tick)));
        for (Event event : history) {
            if (event instanceof Event.Sent sent) {
                PositionBatch batch = PositionBatchCodec.decode(sent.batch());
                Outcome[] outcomes = RecordedReplies.outcomes(sent.exchange(), batch.size());
                for (int i = 0; i < outcomes.length; i++) {
                    if (outcomes[i] == Outcome.ACCEPTED) {
                        requireExported(batch.tick(), batch.vehicles()[i], findings);
                    }
                }
            }
        }
    }

    private void requireExported(long tick, long vehicle, CheckFindings findings) {
        for (Read read : readsByTick.getOrDefault(tick, List.of())) {
            if (read.shard == ShardHash.shardOf(vehicle, shards)
                    && LongStream.of(read.vehicles).noneMatch(exported -> exported == vehicle)) {
                findings.breach(
                        Rule.LOST_POSITION,
                        "server %d exported tick %d without vehicle %d",
                        read.server,
                        tick,
                        vehicle);
            }
        }
    }

    private void read() {
        int id = crew.anyServer();
        int shard = crew.world.random().nextInt(shards);
        long tick = crew.tick() - crew.world.random().nextInt(12);
        SimulatedServer.Running server = crew.cluster.server(id).running();
        if (server != null && !crew.isFinishing()) {
            server.eventLoop()
                    .execute(() -> Futures.ifSucceeds(
                            server.core().log().readTickUnlessAway(shard, tick),
                            positions -> readsByTick
                                    .computeIfAbsent(tick, _ -> new ArrayList<>())
                                    .add(new Read(id, shard, positions.vehicles()))));
        }
    }
}
