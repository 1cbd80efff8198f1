package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.kafka.Shipments.Origin;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShipmentsTest {
    @Test
    void aRenewalMakesRoomOnceAndSettlesNothing() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Settings settings = settingsFor(silent.getLocalPort());
            try (TailwatchClient client = settings.newClient();
                    OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
                Shipments shipments = new Shipments(client, tally, null);
                send(shipments, 8, 9, 10);
                shipments.setAsideBefore(10);
                assertThat(shipments.size()).isEqualTo(1);

                send(shipments, 9);
                shipments.setAsideBefore(10);
                assertThat(shipments.size()).isEqualTo(2);
                assertThat(shipments.unsettled()).hasSize(4);
            }
        }
    }

    /** One that has been sent can be set aside. */
    @ParameterizedTest
    @CsvSource({"0, false", "5, false", "60, true"})
    void aFixFromAClockThatIsALittleAheadWaitsForItsTick(long secondsAhead, boolean isSent) throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Settings settings = settingsFor(silent.getLocalPort());
            try (TailwatchClient client = settings.newClient();
                    OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
                Shipments shipments = new Shipments(client, tally, Duration.ofSeconds(6), 4000);
                long made = 100 + secondsAhead;
                shipments.add(made + 4, new Position(Records.of("{}"), null, 7, 1000 * made, null, 3, 0), Origin.NEW);
                shipments.send(Schedule.WALL, 100_000);
                shipments.setAsideBefore(1000);

                assertThat(shipments.size()).isEqualTo(isSent ? 0 : 1);
            }
        }
    }

    @Test
    @Timeout(120)
    void aShardWithoutALeaderTakesNoRoomFromTheOthersAndOnlyItsClosedTicksAreLetGo() throws Exception {
        AtomicBoolean leaderless = new AtomicBoolean(true);
        HttpServer server = serveAllButOddVehiclesWhile(leaderless);
        Settings settings = settingsFor(server.getAddress().getPort());
        try (TailwatchClient client = settings.newClient();
                OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
            Shipments shipments = new Shipments(client, tally, null);
            long half = 5000;
            long ticks = Shipments.MOST_SET_ASIDE / half + 1;
            SinkRecord record = Records.of("{}");
            for (long tick = 0; tick < ticks; tick++) {
                for (int vehicle = 0; vehicle < 2 * half; vehicle++) {
                    shipments.add(tick, new Position(record, null, vehicle, 1000 * tick, null, 3, 0), Origin.NEW);
                }
            }
            shipments.send(Schedule.WALL, 0);
            settleUntil(shipments, () -> tally.of("saved") == ticks * half);
            List<SinkRecord> owed = new ArrayList<>();
            shipments.letGo(-1, owed::add);
            assertThat(owed).isEmpty();
            assertThat(shipments.size()).isEqualTo(half);

            shipments.letGo(ticks, owed::add);
            assertThat(owed).hasSize((int) half);
            assertThat(shipments.size()).isZero();
            assertThat(shipments.unsettled())
                    .hasSize(Shipments.MOST_SET_ASIDE)
                    .allMatch(position -> position.vehicle() % 2 == 1);

            leaderless.set(false);
            settleUntil(shipments, () -> shipments.unsettled().findAny().isEmpty());
            assertThat(tally.of("unknown")).isZero();
            assertThat(tally.of("saved")).isEqualTo((2 * ticks - 1) * half);
        } finally {
            server.stop(0);
        }
    }

    @Test
    @Timeout(120)
    void anOutageStopsTheReadingSoonAndTheFirstOutcomeAfterItMakesRoom() throws Exception {
        HttpServer server = serveAllButOddVehiclesWhile(new AtomicBoolean(true));
        Settings settings = settingsFor(server.getAddress().getPort());
        try (TailwatchClient client = settings.newClient();
                OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
            Shipments shipments = new Shipments(client, tally, null);
            send(
                    shipments,
                    LongStream.generate(() -> 9)
                            .limit(Shipments.MOST_IN_AN_OUTAGE)
                            .toArray());
            shipments.settle(0, 8);
            assertThat(shipments.isFull()).isFalse();
            shipments.settle(Shipments.OUTAGE_MILLIS, 9);
            assertThat(shipments.isFull()).isTrue();

            shipments.add(8, new Position(Records.of("{}"), null, 2, 8000, null, 3, 0), Origin.NEW);
            shipments.send(Schedule.WALL, 0);
            settleUntil(shipments, () -> tally.of("saved") == 1);
            assertThat(shipments.size()).isZero();
            assertThat(shipments.unsettled()).hasSize(Shipments.MOST_IN_AN_OUTAGE);
        } finally {
            server.stop(0);
        }
    }

    @Test
    @Timeout(120)
    void aPositionThatWasSentBeforeIsUnknownOnceItsTickHasLeftTheLog() throws Exception {
        try (StubCluster cluster = new StubCluster(1000, 500)) {
            Settings settings = cluster.settings(PositionsSink.definition(), Map.of());
            try (TailwatchClient client = settings.newClient();
                    OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
                Shipments shipments = new Shipments(client, tally, null);
                Position position = new Position(Records.of("{}"), null, 1, 8000, null, 3, 0);
                shipments.add(8, position, Origin.OWED);
                shipments.add(8, position, Origin.PASSED_OVER);
                shipments.send(Schedule.WALL, 0);
                settleUntil(shipments, () -> shipments.unsettled().findAny().isEmpty());
                assertThat(List.of(tally.of("unknown"), tally.of("expired"))).containsOnly(1L);
            }
        }
    }

    /** The cluster's oldest open tick is 10. */
    @ParameterizedTest
    @Timeout(120)
    @CsvSource({
        "NEW, 10, false, 0, 1",
        "NEW, 9, true, 0, -1",
        "NEW, 9, true, 3000, -1",
        "NEW, 9, false, 0, -1",
        "NEW, 9, false, 3000, 0",
        "WRITTEN_LATE, 9, true, 0, 0",
        "PASSED_OVER, 9, true, 0, 0",
        "OWED, 9, true, 0, 0"
    })
    void neitherReplayBacklogNorAnOutageMakeATaskLookSlow(
            Origin origin, long tick, boolean isSentAfterItsClose, long answerMillis, long surplus) throws Exception {
        try (StubCluster cluster = new StubCluster(1000, 500)) {
            cluster.lastClosedTick = millis -> 9;
            Settings settings = cluster.settings(PositionsSink.definition(), Map.of());
            try (TailwatchClient client = settings.newClient();
                    OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
                Shipments shipments = new Shipments(client, tally, null);
                long sentMillis = cluster.schedule.closeMillis(tick) + (isSentAfterItsClose ? 1 : -1);
                shipments.add(tick, new Position(Records.of("{}"), null, 1, 1000 * tick, null, 3, 0), origin);
                shipments.send(cluster.schedule, sentMillis);
                while (shipments.unsettled().findAny().isPresent()) {
                    Thread.sleep(10);
                    shipments.settle(sentMillis + answerMillis, 9);
                }
                assertThat(tally.of(tick > 9 ? "saved" : "late")).isOne();
                assertThat(shipments.timelySurplus()).isEqualTo(surplus);
            }
        }
    }

    @Test
    void oneDevicesOldTrackTakesNoRoomFromThePresentAndStaysOwed() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Settings settings = settingsFor(silent.getLocalPort());
            try (TailwatchClient client = settings.newClient();
                    OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
                Shipments shipments = new Shipments(client, tally, null);
                ReplayBacklog replayBacklog = new ReplayBacklog((partition, offset) -> {}, tally);
                List<SinkRecord> track = LongStream.range(0, 216_000)
                        .mapToObj(offset -> new SinkRecord("topic", 0, null, null, null, "{}", offset))
                        .toList();
                long now = Schedule.WALL.closeMillis(1_000_000);
                for (SinkRecord record : track) {
                    replayBacklog.pass(record, now);
                    shipments.add(record.kafkaOffset(), new Position(record, null, 1, 0, null, 3, 0), Origin.NEW);
                }
                for (int round = 0; round < 20; round++) {
                    shipments.send(Schedule.WALL, now);
                }
                shipments.letGoOfPutOff(Schedule.WALL, now, replayBacklog);
                assertThat(shipments.size()).isLessThan(1000);

                replayBacklog.steer(Schedule.WALL, now, 0, true);
                long readAgain = track.stream()
                        .skip(replayBacklog.firstOwed(StubWorker.partition(0)))
                        .filter(record -> replayBacklog.pass(record, now) == ReplayBacklog.Kind.PASSED_OVER)
                        .count();
                assertThat(readAgain + shipments.unsettled().count()).isEqualTo(track.size());
            }
        }
    }

    @ParameterizedTest
    @Timeout(120)
    @CsvSource({"0, expired", "9000000000, early"})
    void aTaskKeepsUpWithManyDevicesWhoseClocksAreEachWrongInTheirOwnWay(long firstTick, String outcome)
            throws Exception {
        try (StubCluster cluster = new StubCluster(1000, 500)) {
            Settings settings = cluster.settings(PositionsSink.definition(), Map.of());
            try (TailwatchClient client = settings.newClient();
                    OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
                Shipments shipments = new Shipments(client, tally, null);
                int devices = 100;
                for (int round = 0; round < 5; round++) {
                    for (int device = 0; device < devices; device++) {
                        long tick = firstTick + 1000L * device + round;
                        shipments.add(
                                tick,
                                new Position(Records.of("{}"), null, device, 1000 * tick, null, 3, 0),
                                Origin.NEW);
                    }
                    shipments.send(cluster.schedule, cluster.clock.getAsLong());
                    settleUntil(shipments, () -> shipments.size() == 0);
                }
                assertThat(shipments.unsettled().count()).isLessThanOrEqualTo(devices);
                assertThat(tally.of(outcome) + shipments.unsettled().count()).isEqualTo(5L * devices);
            }
        }
    }

    @ParameterizedTest
    @Timeout(120)
    @ValueSource(ints = {401, 403, 413})
    void aRefusalThatTheServersOrAProxyMayTakeBackIsOutwaited(int status) throws Exception {
        try (StubCluster cluster = new StubCluster(1000, 500)) {
            cluster.lastClosedTick = millis -> 9;
            // Enough for the client to call it final.
            cluster.proxy = method -> cluster.turnedAway.get() < 20 ? status : 200;
            Settings settings = cluster.settings(PositionsSink.definition(), Map.of());
            try (TailwatchClient client = settings.newClient();
                    OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
                Shipments shipments = new Shipments(client, tally, null);
                send(shipments, 10);
                for (long millis = 0; tally.of("saved") == 0; millis += 1000) {
                    Thread.sleep(10);
                    shipments.settle(millis, 9);
                }
                assertThat(cluster.turnedAway).hasValue(20);
            }
        }
    }

    /** The cluster tells the first tick's conflicts, and withholds the second's. */
    @Test
    @Timeout(60)
    void theOutcomesOfAnIdThatManyDevicesShareFollowFromItsSavedPosition() throws Exception {
        AtomicBoolean hasSavedTheSecond = new AtomicBoolean();
        HttpServer server = serve((batch, index) -> {
            if (batch.tick() == 0) {
                return index == 0 ? Outcome.ACCEPTED : Outcome.CONFLICT;
            }
            return hasSavedTheSecond.getAndSet(true) ? Outcome.UNAVAILABLE : Outcome.ACCEPTED;
        });
        Settings settings = settingsFor(server.getAddress().getPort());
        try (TailwatchClient client = settings.newClient();
                OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
            Shipments shipments = new Shipments(client, tally, null);
            int devices = 2 * SharedIds.LEAST_CONFLICTS;
            for (long tick = 0; tick < 2; tick++) {
                for (int device = 0; device <= devices; device++) {
                    var position = new Position(Records.of("{}"), null, 7, 0, null, 3, device % devices);
                    shipments.add(tick, position, Origin.NEW);
                }
                shipments.send(Schedule.WALL, 0);
                while (shipments.unsettled().findAny().isPresent()) {
                    Thread.sleep(10);
                    shipments.settle(1000 * (tick + 1), -1);
                    shipments.settle(1000 * (tick + 1) + 500, -1);
                }
            }
            // The second tick has its saved position twice.
            assertThat(tally.of("saved")).isEqualTo(3);
            assertThat(tally.of("conflict")).isEqualTo(2L * devices - 1);
        } finally {
            server.stop(0);
        }
    }

    /** Another task has saved the id's position, and takes the cluster's ration of conflicts. */
    @Test
    @Timeout(120)
    void theRecordsOfAnIdThatIsSharedOverTasksAreGivenUpOnceTheirTickHasClosed() throws Exception {
        HttpServer server = serve((batch, index) -> Outcome.UNAVAILABLE);
        Settings settings = settingsFor(server.getAddress().getPort());
        try (TailwatchClient client = settings.newClient();
                OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
            Shipments shipments = new Shipments(client, tally, null);
            for (int record = 0; record < 21 + 20; record++) {
                long vehicle = record % 2 == 0 ? 7 : 8;
                shipments.add(0, new Position(Records.of("{}"), null, vehicle, 0, null, 3, record), Origin.NEW);
                if (record % 10 == 0) {
                    shipments.send(Schedule.WALL, 0);
                }
            }
            shipments.settle(9000, 7);
            shipments.settle(20_000, -1);
            assertThat(shipments.unsettled()).hasSize(41);

            shipments.settle(30_000, 7);
            assertThat(tally.of("unknown")).isEqualTo(21);
            assertThat(shipments.unsettled()).hasSize(20).allMatch(position -> position.vehicle() == 8);
        } finally {
            server.stop(0);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, ACCEPTED", "true, CONFLICT"})
    void aSharedIdsFixOfAnotherTimeIsNoRepeatIfTimesAreSent(boolean sendsTimes, Outcome outcome) {
        SharedIds shared = new SharedIds(sendsTimes);
        var saved = new Position(Records.of("{}"), null, 7, 0, null, 3, 0);
        IntStream.range(0, SharedIds.LEAST_CONFLICTS).forEach(i -> shared.conflicted(saved));
        shared.accepted(0, saved);

        assertThat(shared.outcomeOf(0, new Position(Records.of("{}"), null, 7, 1, null, 3, 0)))
                .isEqualTo(outcome);
    }

    private static Settings settingsFor(int port) {
        return Records.settings(PositionsSink.definition(), Map.of(Settings.SERVERS, "http://127.0.0.1:" + port));
    }

    private static HttpServer serveAllButOddVehiclesWhile(AtomicBoolean leaderless) throws IOException {
        return serve((batch, index) ->
                leaderless.get() && batch.vehicles()[index] % 2 == 1 ? Outcome.UNAVAILABLE : Outcome.ACCEPTED);
    }

    private static HttpServer serve(BiFunction<PositionBatch, Integer, Outcome> judge) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/v1/positions", exchange -> {
            PositionBatch batch =
                    PositionBatchCodec.decode(exchange.getRequestBody().readAllBytes());
            String outcomes = IntStream.range(0, batch.size())
                    .mapToObj(index -> judge.apply(batch, index))
                    .map(outcome -> Byte.toString(outcome.code()))
                    .collect(Collectors.joining());
            byte[] reply = Json.write(Map.of("outcomes", outcomes));
            exchange.sendResponseHeaders(200, reply.length);
            exchange.getResponseBody().write(reply);
            exchange.close();
        });
        server.start();
        return server;
    }

    private static void settleUntil(Shipments shipments, BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            Thread.sleep(10);
            shipments.settle(Shipments.OUTAGE_MILLIS, 9);
        }
    }

    private static void send(Shipments shipments, long... ticks) {
        for (long tick : ticks) {
            shipments.add(tick, new Position(Records.of("{}"), null, 1, 1000 * tick, null, 3, 0), Origin.NEW);
        }
        shipments.send(Schedule.WALL, 0);
    }
}
