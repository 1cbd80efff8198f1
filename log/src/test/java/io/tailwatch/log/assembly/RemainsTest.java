package io.tailwatch.log.assembly;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.transport.links.LocalNetworks;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A shard's replicas on real disks, after a power cut that its leader does not survive. */
@Timeout(120)
class RemainsTest {
    private static final long LAST = 45;

    private final Map<Long, Map<Long, Long>> acknowledged = new TreeMap<>();

    @Test
    void theSurvivorsGiveEveryAcknowledgedPositionThoughOneOfThemWasBehind(@TempDir Path folder) {
        try (var cluster = new LogCluster(folder, 3, 1, Schedule.MANUAL)) {
            int lost = cluster.leader(0);
            int behind = (lost + 1) % 3;
            int ahead = (lost + 2) % 3;
            for (long tick = 0; tick < 40; tick++) {
                save(cluster.log(lost), tick, tick);
                cluster.closeTicks(tick, tick);
            }
            save(cluster.log(lost), LAST, 0);
            cluster.stop(behind);
            save(cluster.log(lost), LAST, 100);
            List.of(ahead, lost).forEach(cluster::stop);

            List.of(behind, ahead).forEach(cluster::start);
            LocalNetworks.await(
                    "the survivors meet",
                    () -> cluster.server(behind).liveness().isUp(ahead));
            ShardedLog log = cluster.log(behind);
            assertThatThrownBy(() -> read(log, 5))
                    .as("while the shard may return")
                    .hasCauseInstanceOf(PositionLog.AwayException.class);
            ShardLine renewed = ShardLine.FIRST.suspending(0, LAST).renewing(0, List.of(), LAST);
            cluster.server(behind)
                    .clock()
                    .grant(new Lease(100, Generations.FIRST.changing(0, _ -> renewed), Tenure.FOUNDER));

            // A server that is slow to answer is left out, and its reader asks again.
            LocalNetworks.await(
                    "every position",
                    () -> LongStream.concat(
                                    acknowledged.keySet().stream().mapToLong(tick -> tick), LongStream.of(20, 3))
                            .allMatch(tick -> log.readPart(0, tick)
                                    .handle((part, _) ->
                                            part != null && byVehicle(part).equals(acknowledged.get(tick)))
                                    .join()));
            assertThatThrownBy(() -> read(log, 40)).hasCauseInstanceOf(PositionLog.AwayException.class);
        }
    }

    @Test
    void aTickIsGivenWholeIfASurvivorHasSeenItsSealCommitted(@TempDir Path folder) {
        try (var cluster = new LogCluster(folder, 3, 1, Schedule.WALL)) {
            long saved = saveInSomeTick(cluster.log(0));
            int leader = cluster.leader(0);
            int survivor = (leader + 1) % 3;
            LocalNetworks.await("its seal", () -> cluster.log(survivor).sealedThrough(0) > saved);
            // The leader still writes seals, which nothing commits.
            List.of(survivor, (leader + 2) % 3).forEach(cluster::stop);
            long unproven = cluster.server(leader).clock().closed() + 1;
            LocalNetworks.await(
                    "its close", () -> System.currentTimeMillis() > Schedule.WALL.closeMillis(unproven) + 300);
            cluster.stop(leader);

            List.of(leader, survivor).forEach(cluster::start);
            ShardLine renewed = ShardLine.FIRST.suspending(0, unproven).renewing(0, List.of(), unproven);
            cluster.server(leader)
                    .clock()
                    .grant(new Lease(unproven, Generations.FIRST.changing(0, _ -> renewed), Tenure.FOUNDER));
            ShardedLog log = cluster.log(leader);

            for (long tick : List.of(saved, saved + 1)) {
                LocalNetworks.await(
                        "the whole tick",
                        () -> log.readTick(0, tick)
                                .handle((whole, _) -> whole != null
                                        && byVehicle(whole).equals(acknowledged.getOrDefault(tick, Map.of())))
                                .join());
            }
            assertThatThrownBy(() -> log.readTick(0, unproven).join())
                    .hasCauseInstanceOf(PositionLog.AwayException.class);
        }
    }

    @Test
    void aTickIsReplayedWithWhatTheEarlierOnesDecided(@TempDir Path folder) {
        try (var cluster = new LogCluster(folder, 3, 1, Schedule.MANUAL)) {
            long cab = Names.number("cab");
            PositionLog saving = cluster.log(0);
            saveFix(saving, 1, cab, 10, 5000, "cab", Outcome.ACCEPTED.code());
            cluster.closeTicks(1, 1);
            saveFix(saving, 20, cab, 11, 4000, null, PositionLog.OLDER_THAN_EARLIER);
            saveFix(saving, 20, cab, 12, 6000, null, Outcome.ACCEPTED.code());
            cluster.closeTicks(20, 20);

            PositionLog.TickPositions read = afterLosingTheShard(cluster, 20);
            assertThat(byVehicle(read)).isEqualTo(Map.of(cab, 12L));
            assertThat(read.names().name(0)).isEqualTo("cab");
        }
    }

    @Test
    void andWithANameThatARepeatBroughtAfterTheClose(@TempDir Path folder) {
        try (var cluster = new LogCluster(folder, 3, 1, Schedule.MANUAL)) {
            long cab = Names.number("cab");
            saveFix(cluster.log(0), 1, cab, 10, 5000, null, Outcome.ACCEPTED.code());
            cluster.closeTicks(1, 1);
            LocalNetworks.await("its seal", () -> cluster.log(cluster.leader(0)).sealedThrough(0) >= 1);
            saveFix(cluster.log(0), 1, cab, 10, 5000, "cab", Outcome.ACCEPTED.code());

            assertThat(afterLosingTheShard(cluster, 1).names().name(0)).isEqualTo("cab");
        }
    }

    private static PositionLog.TickPositions afterLosingTheShard(LogCluster cluster, long tick) {
        int leader = cluster.leader(0);
        List.of((leader + 1) % 3, (leader + 2) % 3, leader).forEach(cluster::stop);

        List.of(leader, (leader + 1) % 3).forEach(cluster::start);
        ShardLine renewed = ShardLine.FIRST.suspending(0, LAST).renewing(0, List.of(), LAST);
        cluster.server(leader)
                .clock()
                .grant(new Lease(100, Generations.FIRST.changing(0, _ -> renewed), Tenure.FOUNDER));
        ShardedLog log = cluster.log(leader);
        // A server that is slow to answer is left out, and its reader asks again.
        List<PositionLog.TickPositions> read = new ArrayList<>();
        LocalNetworks.await(
                "the tick",
                () -> log.readPart(0, tick)
                        .handle((part, _) -> part != null && part.points().length > 0 && read.add(part))
                        .join());

        return read.getFirst();
    }

    private static void saveFix(
            PositionLog log, long tick, long vehicle, long point, long millis, String name, byte outcome) {
        long[] stamps = {Stamp.of(millis, Stamp.Kind.FOR_ITS_TICK)};
        LocalNetworks.await(
                "its outcome",
                () -> log.save(
                                        PositionLog.TRUSTED,
                                        tick,
                                        new long[] {vehicle},
                                        new long[] {point},
                                        VehicleNames.of(new String[] {name}),
                                        stamps)
                                .join()[0]
                        == outcome);
    }

    /** On the wall clock a tick may close first. */
    private long saveInSomeTick(PositionLog log) {
        long[] vehicles = {7};
        long[] points = {5};
        long[] tick = {Schedule.WALL.tickAt(System.currentTimeMillis()) + 1};
        LocalNetworks.await("an acknowledgement", () -> {
            byte outcome = log.save(tick[0], vehicles, points).join()[0];
            tick[0] += outcome == Outcome.LATE.code() ? 1 : 0;
            return outcome == Outcome.ACCEPTED.code();
        });
        acknowledged.put(tick[0], Map.of(7L, 5L));
        return tick[0];
    }

    private void save(PositionLog log, long tick, long firstVehicle) {
        long[] vehicles = LongStream.range(firstVehicle, firstVehicle + 20).toArray();
        long[] points = LongStream.of(vehicles).map(vehicle -> vehicle + tick).toArray();
        LocalNetworks.await(
                "an acknowledgement", () -> log.save(tick, vehicles, points).join()[0] == Outcome.ACCEPTED.code());
        acknowledged
                .computeIfAbsent(tick, _ -> new TreeMap<>())
                .putAll(byVehicle(new PositionLog.TickPositions(vehicles, points)));
    }

    private static Map<Long, Long> read(PositionLog log, long tick) {
        return byVehicle(log.readPart(0, tick).join());
    }

    private static Map<Long, Long> byVehicle(PositionLog.TickPositions positions) {
        Map<Long, Long> points = new TreeMap<>();
        for (int i = 0; i < positions.points().length; i++) {
            assertThat(points.put(positions.vehicles()[i], positions.points()[i]))
                    .isNull();
        }
        return points;
    }
}
