package io.tailwatch.server.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Drain.Cause;
import io.tailwatch.transport.Drain.Work;
import org.junit.jupiter.api.Test;

class DrainPolicyTest {
    private static final int STEP_MILLIS = 100;

    private final DrainPolicy drainPolicy = new DrainPolicy(0);
    private long now;

    @Test
    void theLongerADiskIsSlowTheMoreItsServerGivesUp() {
        assertThat(after(1, Cause.SLOW_DISK).givenUp()).containsExactly(Work.LEADS);
        assertThat(after(3, Cause.SLOW_DISK).givenUp()).containsExactly(Work.LEADS, Work.REGION, Work.CLIENTS);
        assertThat(after(22, Cause.SLOW_DISK).givenUp()).containsExactly(Work.values());
    }

    @Test
    void aSlowLinkStaysTheCauseThoughItsDiskSeemsSlowToo() {
        assertThat(after(1, Cause.SLOW_LINK).isUrgent()).isTrue();
        assertThat(after(1, Cause.SLOW_DISK).cause()).isEqualTo(Cause.SLOW_LINK);
    }

    @Test
    void eachRelapseDoublesTheWaitUntilTheServerHasStayedWell() {
        for (int seconds : new int[] {10, 20, 40, 80, 160, 160}) {
            after(1, Cause.SLOW_LINK);
            assertThat(after(seconds - 1, Cause.NONE).cause()).isEqualTo(Cause.SLOW_LINK);
            assertThat(after(2, Cause.NONE)).isEqualTo(Drain.NONE);
        }
        after(30, Cause.NONE);
        after(1, Cause.SLOW_LINK);
        assertThat(after(11, Cause.NONE)).isEqualTo(Drain.NONE);
    }

    @Test
    void aDiskThatKeepsFailingLosesItsReplicasAndReturnsOnceItWorks() {
        for (int round = 0; round < 3; round++) {
            assertThat(after(1, Cause.FAILING_DISK).givenUp()).containsExactly(Work.LEADS);
            assertThat(after(25, Cause.FAILING_DISK).givenUp()).containsExactly(Work.values());
            assertThat(after(11, Cause.NONE)).isEqualTo(Drain.NONE);
        }
    }

    @Test
    void replicasStayOffADiskThatWasFullAfterTheRestHasReturned() {
        assertThat(after(1, Cause.FULL_DISK).givenUp()).containsExactly(Work.values());
        assertThat(after(11, Cause.NONE)).isEqualTo(Drain.NONE.with(Work.REPLICAS));
        assertThat(after(600, Cause.NONE)).isEqualTo(Drain.NONE);
    }

    @Test
    void theEvidenceIsOfTheCauseThatIsNamedAndOutlastsIt() {
        after(1, Cause.SLOW_LINK);
        after(1, Cause.SLOW_DISK);
        assertThat(after(5, Cause.NONE).cause()).isEqualTo(Cause.SLOW_LINK);
        assertThat(drainPolicy.evidence()).isEqualTo(Cause.SLOW_LINK.label());
    }

    private Drain after(int seconds, Cause seen) {
        Drain drain = Drain.NONE;
        for (long end = now + 1000L * seconds; now < end; now += STEP_MILLIS) {
            drain = drainPolicy.review(new Finding(seen, 0, seen.label()), now);
        }
        return drain;
    }
}
