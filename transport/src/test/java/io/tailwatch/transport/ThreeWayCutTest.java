package io.tailwatch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ThreeWayCutTest {
    @Test
    @ExpectedToFail(
            value = "three servers that are cut from each other all stand aside",
            withExceptions = AssertionError.class)
    void oneOfThreeServersThatAreCutFromEachOtherKeepsServing() {
        var cluster = new SteppedDetectors(5, 5);
        cluster.cut = (from, to) -> from < 3 && to < 3;
        cluster.time.advance(Duration.ofSeconds(10));
        List<Long> serving = new ArrayList<>();
        for (int look = 0; look < 200; look++) {
            cluster.time.advance(Duration.ofMillis(25));
            serving.add(cluster.all.stream().filter(Liveness::hasMajority).count());
        }
        assertThat(serving).containsOnly(3L);
    }
}
