package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ClusterTimeTest {
    private static final long DAY = 86_400_000;

    private static void assertNotBelieved(Consumer<StubCluster> flaw) throws Exception {
        try (StubCluster owner = new StubCluster(1000, 10_000);
                StubCluster other = new StubCluster(1000, 500)) {
            other.clock = () -> System.currentTimeMillis() + DAY;
            flaw.accept(other);
            owner.majority = false;
            try (ClusterTime time = new ClusterTime(Records.settings(
                    Settings.definition(true), Map.of(Settings.SERVERS, other.url() + "," + owner.url())))) {
                while (other.statuses.get() < 4 && time.latest() == null) {
                    Thread.sleep(5);
                }
                assertThat(time.latest()).isNull();
                owner.majority = true;
                ClusterTime.Reading reading = await(time);
                assertThat(reading.schedule()).isEqualTo(owner.schedule);
                assertThat(reading.nowMillis()).isLessThan(System.currentTimeMillis() + DAY / 2);
            }
        }
    }

    private static ClusterTime.Reading await(ClusterTime time) throws InterruptedException {
        while (time.latest() == null) {
            Thread.sleep(5);
        }
        return Objects.requireNonNull(time.latest());
    }

    @Test
    void aServerWithoutAMajorityIsNotBelieved() throws Exception {
        assertNotBelieved(server -> server.majority = false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"following", "handed_over"})
    void aClusterThatOwnsNoTicksIsNotBelieved(String role) throws Exception {
        assertNotBelieved(server -> server.role = role);
    }

    @Test
    void aProxysAnswerIsOutwaited() throws Exception {
        try (StubCluster cluster = new StubCluster(1000, 500)) {
            AtomicInteger requests = new AtomicInteger();
            cluster.proxy = method -> requests.incrementAndGet() <= 4 ? 404 : 200;
            try (ClusterTime time = new ClusterTime(cluster.settings(Settings.definition(true), Map.of()))) {
                assertThat(await(time).schedule()).isEqualTo(cluster.schedule);
            }
        }
    }
}
