package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PositionsIntakeTest {
    /** The stub's own clock stands at this, 250 ms before the close of the tick before. */
    private static final long NOW = 1_800_000_000_250L;

    private static final long OLDEST_OPEN = NOW / 1000 - 1;

    private final StubCluster cluster = new StubCluster(1000, 500);

    PositionsIntakeTest() throws IOException {
        cluster.clock = () -> NOW;
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private StubWorker worker(Map<String, String> more) {
        Settings settings = cluster.settings(PositionsSink.definition(), more);
        return new StubWorker(2, worker -> new PositionsIntake(settings, worker, worker::endsOf));
    }

    private static void write(StubWorker worker, Object device, long tick) {
        worker.write(
                0, NOW, device.toString(), "{'device':'%s','time':%d,'edge':3,'offset_m':1}".formatted(device, tick));
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 404})
    void aProxysAnswerIsAnOutage(int status) throws InterruptedException {
        cluster.proxy = method -> method.equals("POST") ? status : 200;
        try (StubWorker worker = worker(Map.of())) {
            write(worker, 1, OLDEST_OPEN);
            worker.runUntil(() -> cluster.turnedAway.get() >= 2 || worker.hasCommittedAll());
            assertThat(worker.committed(0)).isZero();
            cluster.proxy = method -> 200;
            worker.drain();
            assertThat(cluster.saved).hasSize(1);
        }
    }

    @Test
    void theNewestOfATickCountsThoughOneHasTheNameAndAnotherItsNumber() throws InterruptedException {
        String fix = "{'device':'%s','time':%d,'edge':%d,'offset_m':1}";
        try (StubWorker worker = worker(Map.of())) {
            worker.write(0, NOW, "older", fix.formatted("cab", OLDEST_OPEN * 1000 + 100, 3));
            worker.write(0, NOW, "newer", fix.formatted(Names.number("cab"), OLDEST_OPEN * 1000 + 300, 4));
            worker.drain();
            assertThat(cluster.batches).isNotEmpty().allMatch(batch -> batch.edgeIds()[0] == 4);
        }
    }

    @Test
    void aPartitionThatWasGivenUpInAnOutageIsReadWhenItComesBack() throws InterruptedException {
        cluster.majority = false;
        try (StubWorker worker = worker(Map.of())) {
            worker.step(1);
            worker.revoke(0);
            cluster.majority = true;
            worker.write(1, NOW, "bad", "{}");
            worker.runUntil(() -> worker.committed(1) == 1);
            worker.assignAll();
            write(worker, 1, OLDEST_OPEN);
            worker.drain();
            assertThat(cluster.saved).hasSize(1);
        }
    }

    @Test
    void withAGreatestAgeAPositionOnAnEdgeTakesItsTimeToTheCluster() throws InterruptedException {
        try (StubWorker worker = worker(Map.of(PositionsSink.MAX_AGE_MS, "6000", PositionsSink.HOLD_MS, "0"))) {
            write(worker, 1, OLDEST_OPEN - 3);
            worker.drain();
            assertThat(cluster.times).containsOnly((OLDEST_OPEN - 3) * 1000);
            assertThat(cluster.batches).allMatch(batch -> batch.edgeIds()[0] == 3 && batch.offsetsDm()[0] == 10);
        }
    }

    @Test
    void withAGreatestAgeAndNoHoldEveryDeliveryNamesTheTickOfKafkasTimestamp() throws InterruptedException {
        long running = NOW / 1000;
        for (long later : new long[] {0, 1000}) {
            cluster.clock = () -> NOW + later;
            cluster.batches.clear();
            try (StubWorker worker = worker(Map.of(PositionsSink.MAX_AGE_MS, "6000", PositionsSink.HOLD_MS, "0"))) {
                write(worker, 1, running - 6);
                write(worker, 2, running - 7);
                write(worker, 3, running + 1);
                worker.drain();
                assertThat(cluster.batches).extracting(PositionBatch::tick).containsOnly(running, running + 1);
                assertThat(cluster.saved).containsExactlyInAnyOrder(List.of(1L, running), List.of(3L, running + 1));
                assertThat(worker.refusals).isEqualTo(Map.of("2", "late"));
            }
        }
    }

    @Test
    void withAGreatestAgeEveryDeliveryNamesTheTickOfTheHoldOrALaterOneOfKafkasTimestamp() throws InterruptedException {
        long running = NOW / 1000;
        for (long later : new long[] {0, 1000}) {
            cluster.clock = () -> NOW + later;
            try (StubWorker worker = worker(Map.of(PositionsSink.MAX_AGE_MS, "6000"))) {
                for (long age : new long[] {2, 3, 6, 7}) {
                    write(worker, 1, running - age);
                }
                worker.drain();
                assertThat(cluster.saved)
                        .containsExactlyInAnyOrder(
                                List.of(1L, running + 2), List.of(1L, running + 1), List.of(1L, running));
                assertThat(worker.refusals).isEqualTo(Map.of("1", "late"));
            }
        }
    }

    @Test
    void aBacklogThatTheHoldStillHasTimeForIsReadInOrder() throws InterruptedException {
        int records = 2 * BacklogSkipper.LEAST_PASSED;
        try (StubWorker worker = worker(Map.of(PositionsSink.HOLD_MS, "30000"))) {
            for (int device = 0; device < records; device++) {
                write(worker, device, OLDEST_OPEN - 28);
            }
            // By then they are older than any open tick.
            Thread.sleep(2000);
            worker.runUntil(() -> cluster.saved.size() == records);
            assertThat(worker.farthestSeek).isLessThan(BacklogSkipper.LEAST_PASSED);
        }
    }

    @Test
    void withAHoldPositionsThatOvertakeEachOtherKeepTheirOrderAndNoneIsSentEarly() throws InterruptedException {
        long running = NOW / 1000;
        try (StubWorker worker = worker(Map.of(PositionsSink.HOLD_MS, "4000"))) {
            write(worker, 1, running);
            write(worker, 1, running - 2);
            write(worker, 1, running - 3);
            worker.runUntil(() -> cluster.saved.size() == 2);
            assertThat(cluster.batches).extracting(PositionBatch::tick).containsOnly(running + 1, running + 2);
            assertThat(worker.committed(0)).isZero();

            cluster.clock = () -> NOW + 2000;
            worker.drain();
            assertThat(cluster.saved)
                    .containsExactlyInAnyOrder(
                            List.of(1L, running + 1), List.of(1L, running + 2), List.of(1L, running + 4));
            assertThat(worker.refusals).isEmpty();
        }
    }

    @Test
    void aPositionIsSavedInItsOwnTickOrInNone() throws InterruptedException {
        cluster.lastClosedTick = millis -> OLDEST_OPEN - 1;
        try (StubWorker worker = worker(Map.of())) {
            write(worker, 1, OLDEST_OPEN);
            write(worker, 2, OLDEST_OPEN - 1);
            worker.drain();
            assertThat(cluster.saved).containsExactly(List.of(1L, OLDEST_OPEN));
            assertThat(worker.refusals).isEqualTo(Map.of("2", "late"));
        }
    }

    @Test
    void aDeviceIsSentWithItsName() throws InterruptedException {
        try (StubWorker worker = worker(Map.of())) {
            write(worker, "ana", OLDEST_OPEN);
            write(worker, 7, OLDEST_OPEN);
            worker.drain();
            assertThat(cluster.batches.element().names()).containsExactly("ana", null);
        }
    }

    @Test
    void ofADevicesFixesThatComeTogetherTheNewestIsSentFirst() throws InterruptedException {
        try (StubWorker worker = worker(Map.of())) {
            for (int millis : new int[] {100, 900, 500}) {
                worker.write(
                        0,
                        NOW,
                        "",
                        "{'device':1,'time':%d,'edge':%d,'offset_m':1}".formatted(1000 * OLDEST_OPEN + millis, millis));
            }
            worker.drain();
            assertThat(cluster.batches.element().edgeIds()).hasSize(3).startsWith(900);
        }
    }

    @Test
    void recordsThatFindNoRoomAreNotCommittedAndComeAgain() throws InterruptedException {
        cluster.majority = false;
        try (StubWorker worker = worker(Map.of())) {
            write(worker, 1, OLDEST_OPEN + 1);
            write(worker, 2, OLDEST_OPEN + 1);
            for (int poll = 0; poll < 3; poll++) {
                worker.step(1);
                assertThat(worker.committed(0)).isZero();
            }
            cluster.lastClosedTick = millis -> OLDEST_OPEN;
            cluster.majority = true;
            worker.drain();
            assertThat(cluster.saved).hasSize(2);
        }
    }

    /** So it is after a resume in a quiet topic, until the next flush. */
    @Test
    void whatWasTakenIsSavedThoughConnectCallsNoMore() throws InterruptedException {
        cluster.lastClosedTick = millis -> OLDEST_OPEN;
        cluster.proxy = method -> method.equals("POST") ? 404 : 200;
        try (StubWorker worker = worker(Map.of())) {
            write(worker, 1, OLDEST_OPEN + 1);
            worker.runUntil(() -> cluster.turnedAway.get() > 0);
            cluster.proxy = method -> 200;
            while (cluster.saved.isEmpty()) {
                Thread.sleep(5);
            }
        }
    }

    @Test
    void aPartitionThatIsGivenUpGetsNoMoreDeadLetters() throws InterruptedException {
        cluster.proxy = method -> method.equals("POST") ? 503 : 200;
        try (StubWorker worker = worker(Map.of())) {
            write(worker, 1, OLDEST_OPEN - 5);
            worker.write(1, NOW, "2", "{'device':2,'time':%d,'edge':3,'offset_m':1}".formatted(OLDEST_OPEN - 5));
            worker.runUntil(() -> cluster.turnedAway.get() > 0);
            worker.revoke(0);
            cluster.proxy = method -> 200;
            worker.runUntil(() -> worker.committed(1) == 1);
            assertThat(worker.refusals).isEqualTo(Map.of("2", "late"));
        }
    }
}
