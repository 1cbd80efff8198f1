package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Outcome;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PositionsIntakeTest {
    /** The stub's own clock stands at this, 250 ms before the close of the tick before. */
    private static final long NOW = 1_800_000_000_250L;

    private static final long OLDEST_OPEN = NOW / 1000 - 1;

    private final StubCluster cluster = new StubCluster(1000, 500);
    private final MemoryState state = new MemoryState();

    PositionsIntakeTest() throws IOException {
        cluster.clock = () -> NOW;
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private StubWorker worker(Map<String, String> more) {
        Settings settings = cluster.settings(PositionsSink.definition(), more);
        return new StubWorker(2, worker -> new PositionsIntake(settings, worker, state.open(), worker::endsOf));
    }

    private static void write(StubWorker worker, Object device, long tick) {
        worker.write(
                0, NOW, device.toString(), "{'device':'%s','time':%d,'edge':3,'offset_m':1}".formatted(device, tick));
    }

    @Test
    void aPositionJustBeforeItsCloseIsNotCarried() throws InterruptedException {
        try (StubWorker worker = worker(Map.of(PositionsSink.CARRY_MS, "60000"))) {
            write(worker, 1, OLDEST_OPEN);
            worker.drain();
            assertThat(cluster.saved).containsExactly(List.of(1L, OLDEST_OPEN));
        }
    }

    /** The cluster answers so for a device that has moved, and for one that has not. */
    @ParameterizedTest
    @EnumSource(names = {"CONFLICT", "ACCEPTED"})
    void aLatePositionIsCarriedThoughAnEarlierOneWasCarriedIntoItsTick(Outcome answer) throws InterruptedException {
        cluster.clock = System::currentTimeMillis;
        long first = cluster.schedule.tickAt(System.currentTimeMillis()) - 3;
        cluster.ofASecondPosition = answer;
        // So no pause of the test makes a carried position late.
        cluster.lastClosedTick = millis -> first;
        try (StubWorker worker = worker(Map.of(PositionsSink.CARRY_MS, "60000"))) {
            write(worker, 1, first);
            worker.drain();
            long filled = cluster.saved.iterator().next().get(1);
            cluster.lastClosedTick = millis -> filled;
            cluster.clock = () -> System.currentTimeMillis() + 15_000;
            // Other devices' ticks show when the task has learned that time.
            for (long other = 2; cluster.saved.stream().allMatch(one -> one.get(1) < filled + 15); other++) {
                write(worker, other, filled);
                worker.drain();
            }
            write(worker, 1, filled);
            worker.drain();
            assertThat(worker.refusals).doesNotContainKey("1");
            assertThat(cluster.saved).filteredOn(one -> one.get(0) == 1).hasSize(2);
        }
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
    void onlyANewDeviceWaitsForTheStateTopic() throws InterruptedException {
        try (StubWorker worker = worker(Map.of())) {
            write(worker, "known", OLDEST_OPEN);
            worker.drain();
            state.down = true;
            write(worker, "new", OLDEST_OPEN + 1);
            write(worker, "known", OLDEST_OPEN + 1);
            worker.runUntil(() -> cluster.saved.size() > 1);
            assertThat(cluster.saved).allMatch(position -> position.get(0) == Ids.of("known"));
            assertThat(worker.committed(0)).isEqualTo(1);
            state.down = false;
            worker.drain();
            assertThat(cluster.saved).hasSize(3);
        }
    }

    @Test
    void aNameThatKafkaHasLostIsWrittenAgain() throws InterruptedException {
        try (StubWorker worker = worker(Map.of())) {
            write(worker, "ana", OLDEST_OPEN);
            worker.drain();
            state.loseAll();
            for (int tick = 1; tick <= 2; tick++) {
                write(worker, "ana", OLDEST_OPEN + tick);
                worker.drain();
            }
            assertThat(state.keys).containsExactly("{\"format\":1,\"device\":\"ana\"}");
        }
    }

    @Test
    void aPartitionThatWasPausedThroughARebalanceIsResumed() throws InterruptedException {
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

    @Test
    void twoDevicesWithOneHashAreNeverSavedAsOneVehicle() throws InterruptedException {
        try (StubWorker worker = worker(Map.of())) {
            write(worker, "car-0bf78e0e51069037", OLDEST_OPEN);
            worker.drain();
            worker.restart();
            write(worker, "car-20d67af0a5be8ee3", OLDEST_OPEN + 1);
            worker.drain();
            assertThat(cluster.saved).extracting(position -> position.get(0)).doesNotHaveDuplicates();
            assertThat(worker.refusals).isEqualTo(Map.of("car-20d67af0a5be8ee3", "invalid"));
            assertThat(state.keys).hasSize(1);
        }
    }
}
