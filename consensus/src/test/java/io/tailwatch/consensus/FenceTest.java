package io.tailwatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Fence.Leeway;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FenceTest {
    private static final List<Integer> MEMBERS = List.of(0, 1, 2, 3);

    /** Once 3 is dropped, 0 and 1 commit without either witness. */
    @Test
    void votersInTheMiddleOfAChangeMustVouchInEachSet() {
        ReplicaStatus joint = status(Doubt.NONE, 20, List.of(List.of(0, 1, 2), List.of(0, 1, 2, 3)));
        ReplicaStatus later = status(Doubt.NONE, 90, List.of(List.of(0, 1, 2)));

        assertThat(Fence.from(1, MEMBERS, Map.of(1, ReplicaStatus.ABSENT, 2, joint, 3, joint), Leeway.COPIES))
                .isEmpty();
        assertThat(Fence.from(1, MEMBERS, Map.of(0, later, 1, ReplicaStatus.ABSENT, 2, joint, 3, joint), Leeway.NONE))
                .contains(new Fence(3, later.last(), Leeway.NONE));
    }

    @Test
    void aSoleVoterHearsEveryServerFirst() {
        ReplicaStatus own = status(Doubt.NONE, 20, List.of(List.of(0)));
        ReplicaStatus none = ReplicaStatus.ABSENT;

        assertThat(Fence.from(0, MEMBERS, Map.of(0, own, 1, none, 2, none), Leeway.EXPIRED))
                .isEmpty();
        assertThat(Fence.from(0, MEMBERS, Map.of(0, own, 1, none, 2, none, 3, none), Leeway.NONE))
                .contains(new Fence(3, own.last(), Leeway.NONE));
    }

    @Test
    void copiesFromDifferentTimesNeedTheOperatorIfALaterOneMayLieElsewhere() {
        List<List<Integer>> voters = List.of(List.of(0, 1, 2));
        ReplicaStatus newest = status(Doubt.UNPROVEN, 30, voters);
        var copies = Map.of(0, status(Doubt.OLD_COPY, 10, voters), 1, status(Doubt.UNPROVEN, 20, voters), 2, newest);

        assertThat(Fence.from(2, MEMBERS, copies, Leeway.COPIES)).isEmpty();
        assertThat(Fence.from(2, voters.getFirst(), copies, Leeway.COPIES))
                .contains(new Fence(3, newest.last(), Leeway.COPIES));
    }

    @Test
    void serversWithoutAReplicaProveNothing() {
        assertThat(Fence.from(0, List.of(0), Map.of(0, ReplicaStatus.ABSENT), Leeway.COPIES))
                .isEmpty();
    }

    @Test
    void aLeapClearsEveryEarlierOneAndKeepsItsKindThroughElections() {
        long now = 1_800_000_000_000L;
        long forgotten = UnprovenRestart.leap(3, now, true) + 100_000;
        long afterARestore = UnprovenRestart.leap(3, now + 1, false);
        long withASlowClock = UnprovenRestart.leap(forgotten, now - 60_000, false);

        assertThat(List.of(afterARestore, withASlowClock))
                .allMatch(term -> term > forgotten + UnprovenRestart.LEAST_LEAP);
        assertThat(UnprovenRestart.millisOf(forgotten)).isEqualTo(now);
        assertThat(new UnprovenRestart(forgotten, 5).followsExpiry()).isTrue();
        assertThat(new UnprovenRestart(afterARestore + 7, 5).followsExpiry()).isFalse();
        assertThat(new UnprovenRestart(600_003, 5).followsExpiry()).isFalse();
    }

    private static ReplicaStatus status(Doubt doubt, long lastIndex, List<List<Integer>> voterSets) {
        return new ReplicaStatus(doubt, 3, 3, lastIndex, voterSets, 0, false, false, false, false, List.of());
    }
}
