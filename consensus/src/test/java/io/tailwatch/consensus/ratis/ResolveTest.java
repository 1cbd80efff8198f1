package io.tailwatch.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.SetLiveness;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Server 0 follows server 1. */
class ResolveTest {
    private static final long TERM = 7;

    private final SetLiveness liveness = new SetLiveness(List.of());
    private final Resolve resolve = new Resolve(liveness);

    @Test
    void aLeaderThatWakesAmidTheElectionIsRefusedForItsLength() {
        for (long stall = 1000; stall < 3000; stall += 1000) {
            assertThat(refusesAt(stall - 1)).isFalse();
            liveness.down.add(1);
            assertThat(refusesAt(stall)).isTrue();
            liveness.down.clear();
            assertThat(refusesAt(stall + Resolve.MILLIS - 1)).isTrue();
            assertThat(resolve.holdsAgainst(TERM + 1, stall + 1)).isFalse();
            assertThat(refusesAt(stall + Resolve.MILLIS)).isFalse();
        }
    }

    @Test
    void aLeaderThatStaysSuspectedCanStillPassOnItsLog() {
        liveness.down.add(1);
        assertThat(refusesAt(0)).isTrue();
        assertThat(refusesAt(Resolve.MILLIS)).isFalse();
    }

    @Test
    void itIsNotRefusedIfNobodyCouldBeElected() {
        liveness.down.addAll(List.of(1, 2));
        assertThat(refusesAt(0)).isFalse();
    }

    private boolean refusesAt(long millis) {
        resolve.review(1, TERM, List.of(0, 1, 2), millis);
        return resolve.holdsAgainst(TERM, millis);
    }
}
