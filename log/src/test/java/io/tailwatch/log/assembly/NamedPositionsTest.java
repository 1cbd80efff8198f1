package io.tailwatch.log.assembly;

import static io.tailwatch.log.PositionLog.NAME_TAKEN;
import static io.tailwatch.log.PositionLog.TRUSTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.ShardHash;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.testkit.Clashes;
import io.tailwatch.transport.links.LocalNetworks;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class NamedPositionsTest {
    private static final byte ACCEPTED = Outcome.ACCEPTED.code();
    private static final String FIRST = Clashes.ONE.first();
    private static final String SECOND = Clashes.ONE.second();
    private static final long NUMBER = Clashes.ONE.number();

    @Test
    void theFirstNameHoldsItsNumberAtEveryGatewayAndUnderTheNextLeader() {
        var cluster = new SimulatedLog(1, 3, 3, Schedule.WALL);
        int shard = ShardHash.shardOf(NUMBER, 3);
        long tick = cluster.tick();

        assertThat(cluster.await(save(cluster.log(0), tick, "7", FIRST, "van", SECOND, Long.toString(NUMBER))))
                .containsExactly(ACCEPTED, ACCEPTED, ACCEPTED, NAME_TAKEN, ACCEPTED);
        cluster.elect(shard, (shard + 1) % 3);
        cluster.advance(3000);

        PositionLog log = cluster.log(1);
        assertThat(cluster.await(save(log, cluster.tick(), SECOND, FIRST))).containsExactly(NAME_TAKEN, ACCEPTED);
        assertThat(cluster.await(save(log, tick, SECOND, FIRST)))
                .as("sent again after the close")
                .containsExactly(NAME_TAKEN, ACCEPTED);
        assertThat(Overload.outcomeOf(NAME_TAKEN)).isEqualTo(Outcome.INVALID);
        assertThat(cluster.await(log.recent(NUMBER, FIRST))).hasSize(2);
        assertThat(cluster.await(log.recent(NUMBER, SECOND))).isEmpty();
        VehicleNames names = cluster.await(log.names(shard, tick, new long[] {NUMBER + 1, NUMBER}))
                .names();
        assertThat(Arrays.asList(names.name(0), names.name(1))).containsExactly(null, FIRST);
        assertThat(cluster.await(log.readTick(shard, tick)).names().isEmpty()).isTrue();
    }

    @Test
    void aPositionThatWasSavedByNumberGetsItsNameFromARepeatAfterTheClose() {
        var cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);
        long tick = cluster.tick();
        assertThat(cluster.await(save(cluster.log(0), tick, Long.toString(NUMBER))))
                .containsExactly(ACCEPTED);
        cluster.advance(3000);

        assertThat(cluster.await(save(cluster.log(1), tick, FIRST, SECOND, "van")))
                .containsExactly(ACCEPTED, NAME_TAKEN, Outcome.LATE.code());

        cluster.elect(0, 1);
        cluster.advance(3000);
        assertThat(cluster.await(cluster.log(2).readTick(0, tick, tick)).names().name(0))
                .isEqualTo(FIRST);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/replay-saved-a-refused-fix.md",
            withExceptions = AssertionError.class)
    void andSoDoesAReaderThatHadThatTickAlready() {
        var cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);
        long tick = cluster.tick();
        cluster.await(save(cluster.log(0), tick, Long.toString(NUMBER)));
        cluster.await(cluster.log(2).readTick(0, tick, tick));
        cluster.await(save(cluster.log(1), tick, FIRST));

        assertThat(LongStream.rangeClosed(tick + 1, tick + 3))
                .anyMatch(later -> !cluster.await(cluster.log(2).readTick(0, later, tick))
                        .names()
                        .isEmpty());
    }

    @Test
    void eachGenerationAnswersForItsOwnTicks() {
        var cluster = new SimulatedLog(1, 3, 1, Schedule.WALL);
        long last = SimulatedLog.FIRST_TICK + 1;
        cluster.renew(ShardLine.FIRST.suspending(0, last - Lease.TICKS).renewing(0, List.of(), last));
        PositionLog log = cluster.log(2);

        assertThat(cluster.await(save(log, last, FIRST))).containsExactly(ACCEPTED);
        assertThat(cluster.await(save(log, last + 1, SECOND))).containsExactly(ACCEPTED);

        assertThat(cluster.await(log.names(0, last, new long[] {NUMBER}))
                        .names()
                        .name(0))
                .isEqualTo(FIRST);
        PositionLog.HeldNames renewed = cluster.await(log.names(0, last + 1, new long[] {NUMBER}));
        assertThat(renewed.names().name(0)).isEqualTo(SECOND);
        assertThat(renewed.fromTick())
                .isEqualTo(log.generationStart(0, last + 1))
                .isEqualTo(last + 1);
        assertThat(cluster.await(log.recent(NUMBER, SECOND))).containsExactly(new PositionLog.Saved(last + 1, 0));
    }

    @Test
    void namesTakeRoomButAKnownOneAlwaysPasses() {
        var cluster = new SimulatedLog(1, 1, 1, Schedule.WALL);
        cluster.shardVehicles = 1000;
        String[] names = longNames(1000);

        byte[] codes = cluster.await(save(cluster.log(0), cluster.tick(), names));

        int admitted = Collections.frequency(Town.outcomes(codes), Outcome.ACCEPTED);
        assertThat(admitted).isBetween(270, 290);
        assertThat(codes[admitted]).isEqualTo(Overload.NO_MEMORY.code());
        assertThat(cluster.log(0).roomOfNames() + admitted).isBetween(950L, 1010L);
        cluster.advance(1000);
        assertThat(cluster.await(save(cluster.log(0), cluster.tick(), Arrays.copyOf(names, admitted))))
                .containsOnly(ACCEPTED);
    }

    @Test
    void aKnownNumberCannotBringANameThatHasNoRoom() {
        var cluster = new SimulatedLog(1, 1, 1, Schedule.WALL);
        cluster.shardVehicles = 1000;
        String[] names = longNames(1000);
        long[] numbers = Arrays.stream(names).mapToLong(Names::number).toArray();
        assertThat(cluster.await(cluster.log(0).save(cluster.tick(), numbers, new long[1000])))
                .containsOnly(ACCEPTED);

        assertThatThrownBy(() -> cluster.await(save(cluster.log(0), cluster.tick() + 1, names)))
                .hasMessageContaining("memory is full");
    }

    /** Their names alone are larger than any entry may be. */
    @Test
    void acknowledgedNamesSurviveAPowerCutAndTheLossOfTheirGeneration(@TempDir Path folder) {
        String[] names = longNames(6000);
        try (var cluster = new LogCluster(folder, 3, 1, Schedule.MANUAL)) {
            for (long tick : new long[] {0, 1, 5000}) {
                LocalNetworks.await(
                        "an acknowledgement",
                        () -> Town.outcomes(save(cluster.log(0), tick, names).join()).stream()
                                .allMatch(Outcome.ACCEPTED::equals));
            }
            IntStream.range(0, 3).forEach(cluster::stop);
            IntStream.range(0, 3).forEach(cluster::start);
            cluster.awaitLeaders();
            cluster.closeTicks(1, -1);

            assertThat(namesIn(cluster.log(1).readTick(0, 1, 1).join())).containsOnly(names);
            assertThat(namesIn(cluster.log(1).readTick(0, 1, 0).join())).isEmpty();

            ShardLine renewed = ShardLine.FIRST.suspending(0, 6000).renewing(0, List.of(), 6000);
            cluster.server(1)
                    .clock()
                    .grant(new Lease(7000, Generations.FIRST.changing(0, _ -> renewed), Tenure.FOUNDER));
            for (long tick : new long[] {1, 5000}) {
                LocalNetworks.await(
                        "every name",
                        () -> cluster.log(1)
                                .readPart(0, tick)
                                .handle((part, _) ->
                                        part != null && namesIn(part).size() == names.length)
                                .join());
            }
        }
    }

    private static List<String> namesIn(PositionLog.TickPositions positions) {
        List<String> names = IntStream.range(0, positions.vehicles().length)
                .filter(positions.names()::has)
                .mapToObj(positions.names()::name)
                .toList();
        for (int i = 0; i < names.size(); i++) {
            assertThat(Names.number(names.get(i))).isEqualTo(positions.vehicles()[i]);
        }
        return names;
    }

    private static String[] longNames(int count) {
        return IntStream.range(0, count).mapToObj(i -> "🚕".repeat(250) + i).toArray(String[]::new);
    }

    private static CompletableFuture<byte[]> save(PositionLog log, long tick, String... ids) {
        return log.save(
                TRUSTED,
                tick,
                Arrays.stream(ids).mapToLong(Names::number).toArray(),
                new long[ids.length],
                VehicleNames.of(Arrays.stream(ids).map(Names::nameOf).toArray(String[]::new)));
    }
}
