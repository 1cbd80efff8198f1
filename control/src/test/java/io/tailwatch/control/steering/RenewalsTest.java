package io.tailwatch.control.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Generation;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.model.Schedule;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The one shard loses its leader at the start of tick 1003. */
class RenewalsTest {
    private static final int OLD = Groups.of(0, 0);
    private static final List<Run> FOUNDERS = List.of(new Run(0, 10), new Run(2, 12));

    private final SteeredCluster cluster = new SteeredCluster(3);

    @BeforeEach
    void loseTheLeader() {
        cluster.advance(3000);
        cluster.groups.founders = FOUNDERS;
        cluster.groups.leaderless.add(OLD);
    }

    @Test
    void anElectionChangesNothing() {
        cluster.advance(1900);
        cluster.groups.leaderless.clear();
        cluster.advance(5000);
        assertThat(cluster.proposed).noneMatch(Command.Suspend.class::isInstance);
    }

    @Test
    void aShardThatReturnsWithinItsLeaseGoesOn() {
        cluster.advance(29_000);
        assertThat(line().isSuspended()).isTrue();
        cluster.groups.leaderless.clear();
        cluster.advance(60_000);
        assertThat(line().isSuspended()).isFalse();
        assertThat(line().newest().number()).isZero();
    }

    @Test
    void aLostShardIsRenewedJustBeforeItsLeaseEndsAndTheOldGenerationIsForgottenWithItsTicks() {
        cluster.advance(31_000);
        assertThat(line().newest()).isEqualTo(new Generation(1, 1036, 1032, FOUNDERS));
        cluster.advance(240_000);
        assertThat(line().generations()).map(Generation::number).containsExactly(0, 1);
        cluster.advance(5000);
        assertThat(line().generations()).map(Generation::number).containsExactly(1);
    }

    @Test
    void aShardThatIsReplayingItsLogIsNeverRenewed() {
        cluster.groups.replaying.add(OLD);
        cluster.advance(120_000);
        cluster.groups.replaying.clear();
        cluster.advance(20_000);
        assertThat(line().newest().number()).isZero();
        cluster.advance(6000);
        assertThat(line().newest().firstTick()).isEqualTo(1036);
    }

    @Test
    void longTicksDoNotPutOffARenewal() {
        var slow = new SteeredCluster(3, new Schedule(false, 5000, 200));
        slow.advance(3000);
        slow.groups.founders = FOUNDERS;
        slow.groups.leaderless.add(OLD);

        slow.advance(37_000);

        Generation newest = slow.clusterState().generations().of(0).newest();
        assertThat(newest.number()).isEqualTo(1);
        assertThat(newest.firstTick() * 5000).isLessThanOrEqualTo(slow.nowMillis());
    }

    @Test
    void norDoesAControlLeadThatComesAndGoes() {
        for (int turn = 0; turn < 4; turn++) {
            cluster.groups.leads = false;
            cluster.advance(1000);
            cluster.groups.leads = true;
            cluster.advance(7000);
        }
        assertThat(line().newest().number()).isEqualTo(1);
    }

    @Test
    void aShardGetsItsTimeAgainAfterAnOutageOfTheControlGroup() {
        cluster.advance(5000);
        cluster.groups.leaderless.add(Groups.CONTROL);
        cluster.advance(60_000);
        cluster.groups.leaderless.remove(Groups.CONTROL);

        cluster.advance(24_000);
        assertThat(line().newest().number()).isZero();
        cluster.advance(2000);
        assertThat(line().newest().number()).isEqualTo(1);
    }

    @Test
    void oneDiskIsTooFewForANewGeneration() {
        cluster.groups.founders = FOUNDERS.subList(0, 1);
        cluster.advance(60_000);
        assertThat(line().newest().number()).isZero();
    }

    @Test
    void aGenerationThatNeverElectsIsSucceededToo() {
        cluster.groups.leaderless.add(Groups.of(0, 1));
        cluster.advance(65_000);
        assertThat(line().newest().number()).isEqualTo(2);
    }

    /** As after an upgrade from a release whose shards went on saving without the control group. */
    @Test
    void noGenerationBeginsAtATickThatPassedWhileTheControlGroupStoodStill() {
        cluster.groups.leads = false;
        cluster.advance(100_000);
        cluster.stalls = Command.Fix.class::isInstance;
        cluster.groups.leads = true;
        cluster.advance(40_000);
        assertThat(line().isSuspended()).isFalse();
        cluster.release();
        cluster.advance(30_000);
        assertThat(line().newest().firstTick()).isEqualTo(1174);
    }

    private ShardLine line() {
        return cluster.clusterState().generations().of(0);
    }
}
