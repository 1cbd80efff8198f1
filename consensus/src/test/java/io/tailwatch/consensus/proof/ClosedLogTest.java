package io.tailwatch.consensus.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.LogPlace;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ClosedLogTest {
    private static final Optional<Fence> BOUND = Optional.of(new Fence(3, new LogPlace(3, 50)));
    private static final ReplicaStatus LEADER = status(90, true);

    @Test
    void noAgeDeletesALogUntilAMajorityHasGoneOnWithoutIt() {
        var log = new ClosedLog(0, 1_000);
        var wentOn = Map.of(1, LEADER, 2, status(51, false));
        assertThat(log.review(Optional.empty(), wentOn, 0)).isEmpty();
        assertThat(log.review(BOUND, wentOn, 5_000)).isEmpty();
        assertThat(log.review(BOUND, wentOn, 5_999)).isEmpty();

        assertThat(log.review(BOUND, Map.of(1, LEADER), 900_000)).isEmpty();
        assertThat(log.review(BOUND, Map.of(1, LEADER, 2, status(49, false)), 900_000))
                .isEmpty();
        assertThat(log.review(BOUND, Map.of(1, status(90, false), 2, status(90, false)), 900_000))
                .isEmpty();
        assertThat(log.review(BOUND, wentOn, 900_000)).isEqualTo(BOUND);
    }

    private static ReplicaStatus status(long lastIndex, boolean leads) {
        return new ReplicaStatus(
                Doubt.NONE, 3, 3, lastIndex, List.of(List.of(0, 1, 2)), 5, true, true, leads, false, false, List.of());
    }
}
