package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StateOutageTest {
    @Test
    void aTaskWithOtherWorkDoesNotWaitForADeadBrokerAndLosesNoEntry(@TempDir Path folder) throws Exception {
        try (Kafka kafka = new Kafka(folder, List.of("-Xmx500m", "-XX:TieredStopAtLevel=1"));
                State state = new StateTopic(new Settings(
                        Settings.definition(),
                        Map.of(Settings.SERVERS, "http://" + kafka.address, Settings.BROKERS, kafka.address)))) {
            kafka.worker.kill();
            state.add(Entry.ofDevice("known"));
            kafka.await("the first entry", () -> state.write(State.PATIENCE));
            kafka.broker.kill();

            // With the whole patience for each, they would take 400 s.
            assertTimeoutPreemptively(Duration.ofSeconds(30), () -> {
                for (int device = 0; device < 200; device++) {
                    state.add(Entry.ofDevice("new-" + device));
                    assertThat(state.write(State.A_MOMENT)).isFalse();
                }
            });

            kafka.broker.start();
            List<Entry> read = new ArrayList<>();
            kafka.await("all entries", () -> state.write(State.A_MOMENT) && state.catchUp(read::add));
            assertThat(read.stream().distinct()).hasSize(201);
        }
    }
}
