package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.client.LatestFixes.Placed;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LatestFixesTest {
    private static final Duration MAX_AGE = Duration.ofSeconds(6);

    private final TickChooser chooser = new TickChooser(MAX_AGE);

    private long choose(long timeMillis, long nowMillis) {
        return chooser.choose(5, timeMillis, Schedule.WALL, nowMillis);
    }

    @Test
    void fixesThatArriveTogetherTakeTheOpenTicksInTurn() {
        assertThat(List.of(
                        choose(96_000, 100_100),
                        choose(97_000, 100_150),
                        choose(98_000, 100_200),
                        choose(99_000, 100_250)))
                .containsExactly(99L, 100L, 101L, TickChooser.NONE);
    }

    @Test
    void aTickThatIsAboutToCloseIsPassedOver() {
        assertThat(choose(99_900, 100_400)).isEqualTo(100);
    }

    @Test
    void aFixThatIsSentAgainKeepsItsTick() {
        assertThat(List.of(choose(98_000, 100_600), choose(98_000, 103_000))).containsOnly(100L);
    }

    @Test
    void aFixThatTheClusterWillRefuseKeepsNoOtherBack() {
        assertThat(List.of(choose(500_000, 100_600), choose(50_000, 100_600), choose(99_000, 100_600)))
                .containsExactly(500L, 100L, 100L);
    }

    @Test
    void aPhoneWhoseClockIsAFewSecondsAheadGetsTheRunningTick() {
        assertThat(List.of(choose(104_500, 100_600), choose(105_500, 101_600), choose(109_000, 102_600)))
                .containsExactly(100L, 101L, 109L);
    }

    @Test
    void aVehicleGetsTicksAgainFromAClusterWithLongerOnes() {
        choose(100_000, 100_600);

        assertThat(chooser.choose(5, 102_000, new Schedule(false, 2000, 500), 102_600))
                .isEqualTo(51);
    }

    @Test
    void noVehicleGoesBackHoweverItsFixesOvertakeEachOther() {
        SplittableRandom random = new SplittableRandom(1);
        NavigableMap<Long, Long> timeByTick = new TreeMap<>();
        for (long now = 100_000; now < 10_000_000; now += random.nextInt(4000)) {
            long time = now - random.nextInt(-2000, 12_000);
            long tick = choose(time, now);
            if (tick != TickChooser.NONE
                    && !Objects.equals(timeByTick.get(tick), time)
                    && Schedule.WALL.allowsAge(tick, time, 6000)) {
                assertThat(time).isLessThan((tick + 1) * 1000);
                assertThat(tick).isGreaterThan(Schedule.WALL.lastClosedAt(now));
                assertThat(timeByTick.put(tick, time)).isNull();
            }
        }
        assertThat(List.copyOf(timeByTick.values()))
                .hasSizeGreaterThan(1000)
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void onceAFixHasBeenOvertakenATickIsLeftFreeForTheNextThatIsMissing() {
        assertThat(List.of(choose(100_000, 100_400), choose(102_000, 102_400), choose(101_000, 104_400)))
                .containsExactly(100L, 102L, TickChooser.NONE);

        assertThat(List.of(choose(103_000, 104_400), choose(105_000, 105_400), choose(104_000, 107_000)))
                .containsExactly(104L, 108L, 106L);
    }

    @Test
    void aFixThatLeavesTicksFreeIsNotSentEarly() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        LongSupplier clock = () -> 100_000 + (System.nanoTime() - startNanos) / 1_000_000;
        String status = "{'clock':'wall','tick_ms':1000,'close_delay_ms':500,'now_ms':";
        List<Long> ticksAhead = new CopyOnWriteArrayList<>();
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (exchange.getRequestMethod().equals("GET")) {
                        reply(exchange, 200, status + clock.getAsLong() + "}");
                    } else {
                        JsonNode body = Json.read(exchange.getRequestBody().readAllBytes(), JsonNode.class);
                        ticksAhead.add(body.get("tick").asLong() - clock.getAsLong() / 1000);
                        reply(exchange, 200, "{'rejected':[]}");
                    }
                });
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)))) {
            LatestFixes fixes = new LatestFixes(client, MAX_AGE);
            long now = clock.getAsLong();
            LongStream.of(-3500, -4500, 0)
                    .mapToObj(ago -> fixes.send(List.of(new Fix("cab", 1, 2).madeAt(now + ago))))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        assertThat(ticksAhead).hasSizeGreaterThanOrEqualTo(2).allMatch(ahead -> ahead <= Schedule.MAX_TICKS_AHEAD);
    }

    /** A cluster that finds a latitude of 0 invalid, and else saves a vehicle's newest fix. */
    private static FakeServer judging(LongSupplier clock, long tickMillis) throws IOException {
        return new FakeServer((number, exchange) -> {
            if (exchange.getRequestMethod().equals("GET")) {
                reply(
                        exchange,
                        200,
                        "{'clock':'wall','tick_ms':%d,'close_delay_ms':500,'now_ms':%d}"
                                .formatted(tickMillis, clock.getAsLong()));
                return;
            }
            StringBuilder codes = new StringBuilder();
            for (JsonNode fix : Json.read(exchange.getRequestBody().readAllBytes(), JsonNode.class)
                    .get("positions")) {
                Outcome outcome = fix.get("time").asLong() > 100 * tickMillis + clock.getAsLong()
                        ? Outcome.EARLY
                        : fix.get("lat").asDouble() == 0
                                ? Outcome.INVALID
                                : codes.indexOf("0") < 0 ? Outcome.ACCEPTED : Outcome.CONFLICT;
                codes.append(outcome.code());
            }
            reply(exchange, 200, "{'outcomes':'" + codes + "'}");
        });
    }

    @Test
    void aFixThatTheClusterRefusesKeepsBackNoValidOne() throws IOException, InterruptedException {
        long now = 36_001_000;
        try (FakeServer server = judging(() -> now, 3_600_000);
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)))) {
            LatestFixes fixes = new LatestFixes(client, MAX_AGE);
            Fix valid = new Fix("cab", 1, 2);
            Fix invalid = new Fix("cab", 0, 2);

            assertThat(fixes.send(List.of(
                                    valid.madeAt(now - 4),
                                    valid.madeAt(now - 3),
                                    invalid.madeAt(now - 2),
                                    invalid.madeAt(now - 1),
                                    valid.madeAt(1000 * now)))
                            .join())
                    .map(Placed::outcome)
                    .containsExactly(
                            Outcome.CONFLICT, Outcome.ACCEPTED, Outcome.INVALID, Outcome.INVALID, Outcome.EARLY);

            fixes.send(List.of(new Fix("van", 0, 2).madeAt(now - 1))).join();
            assertThat(fixes.send(List.of(new Fix("van", 1, 2).madeAt(now - 2))).join())
                    .containsExactly(new Placed(10, Outcome.ACCEPTED));
        }
    }

    @Test
    void aCancelledCallIsRepeatedNoMore() throws IOException, InterruptedException {
        BlockingQueue<List<Long>> requests = new LinkedBlockingQueue<>();
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (exchange.getRequestMethod().equals("GET")) {
                        reply(
                                exchange,
                                200,
                                "{'clock':'wall','tick_ms':3600000,'close_delay_ms':500,'now_ms':36001000}");
                        return;
                    }
                    List<JsonNode> vehicles = Json.read(
                                    exchange.getRequestBody().readAllBytes(), JsonNode.class)
                            .findValues("vehicle");
                    requests.add(vehicles.stream().map(JsonNode::asLong).toList());
                    reply(exchange, 200, "{'outcomes':'" + "4".repeat(vehicles.size()) + "'}");
                });
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)))) {
            LatestFixes fixes = new LatestFixes(client, MAX_AGE);
            var cancelled = fixes.send(List.of(new Fix(1, 1, 2).madeAt(36_000_000)));
            requests.take();

            cancelled.cancel(false);
            requests.clear();

            var unused = fixes.send(List.of(new Fix(2, 1, 2).madeAt(36_000_000)));
            // One attempt may have left before.
            int ofCancelled = 0;
            for (int ofOther = 0; ofOther < 6; ) {
                List<Long> vehicles = requests.take();
                ofCancelled += vehicles.contains(1L) ? 1 : 0;
                ofOther += vehicles.contains(2L) ? 1 : 0;
            }
            assertThat(ofCancelled).isLessThan(2);
        }
    }

    @Test
    void slowFirstAnswersDoNotPutTheClockAhead() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        LongSupplier clock = () -> 100_000 + (System.nanoTime() - startNanos) / 1_000_000;
        AtomicInteger asked = new AtomicInteger();
        LongSupplier slowAtFirst = () -> {
            int number = asked.incrementAndGet();
            for (long until = clock.getAsLong() + (number == 1 ? 100 : number == 2 ? 6000 : 0);
                    clock.getAsLong() < until; ) {
                LockSupport.parkNanos(1_000_000);
            }
            return clock.getAsLong();
        };
        try (FakeServer server = judging(slowAtFirst, 1000);
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)))) {
            LatestFixes fixes = new LatestFixes(client, Duration.ofHours(1));

            Placed placed = fixes.send(List.of(new Fix("cab", 1, 2).madeAt(100_000)))
                    .join()
                    .get(0);

            assertThat(placed.tick()).isLessThanOrEqualTo(clock.getAsLong() / 1000 + Schedule.MAX_TICKS_AHEAD);
        }
    }

    @Test
    void everyRepeatNamesTheTickThatTheClustersClockGave() throws IOException, InterruptedException {
        List<JsonNode> bodies = new CopyOnWriteArrayList<>();
        // Ticks of an hour, so that no pause of this test reaches the next.
        String status = "{'clock':'wall','tick_ms':3600000,'close_delay_ms':500,'now_ms':36001000}";
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (exchange.getRequestMethod().equals("GET")) {
                        reply(exchange, 200, status);
                    } else {
                        bodies.add(Json.read(exchange.getRequestBody().readAllBytes(), JsonNode.class));
                        reply(exchange, bodies.size() == 1 ? 504 : 200, "{'rejected':[]}");
                    }
                });
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)))) {
            LatestFixes fixes = new LatestFixes(client, MAX_AGE);
            Fix fix = new Fix("cab", 1, 2);

            assertThat(fixes.send(List.of(fix.madeAt(35_997_000), fix.madeAt(35_998_000)))
                            .join())
                    .containsExactly(new Placed(TickChooser.NONE, Outcome.CONFLICT), new Placed(10, Outcome.ACCEPTED));
            assertThatThrownBy(() -> fixes.send(List.of(fix))).hasMessageContaining("has no time");
        }
        assertThat(bodies).hasSize(2).containsOnly(bodies.get(0));
        assertThat(List.of("/tick", "/max_age_ms", "/positions/0/time"))
                .map(path -> bodies.get(0).at(path).asLong())
                .containsExactly(10L, 6000L, 35_998_000L);
    }
}
