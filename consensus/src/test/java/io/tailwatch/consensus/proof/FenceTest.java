package io.tailwatch.consensus.proof;

import static org.assertj.core.api.Assertions.assertThat;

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

        assertThat(Fence.from(1, MEMBERS, Map.of(1, ReplicaStatus.ABSENT, 2, joint, 3, joint)))
                .isEmpty();
        assertThat(Fence.from(1, MEMBERS, Map.of(0, later, 1, ReplicaStatus.ABSENT, 2, joint, 3, joint)))
                .contains(new Fence(3, later.last()));
    }

    @Test
    void aSoleVoterHearsEveryServerFirst() {
        ReplicaStatus own = status(Doubt.NONE, 20, List.of(List.of(0)));
        ReplicaStatus none = ReplicaStatus.ABSENT;

        assertThat(Fence.from(0, MEMBERS, Map.of(0, own, 1, none, 2, none))).isEmpty();
        assertThat(Fence.from(0, MEMBERS, Map.of(0, own, 1, none, 2, none, 3, none)))
                .contains(new Fence(3, own.last()));
    }

    /** Its disk may be a snapshot from before the group went on to other voters, and its partner was dropped. */
    @Test
    void aRestartedVoterOfTwoWhosePartnerHasNoFilesHearsEveryServerFirst() {
        List<List<Integer>> pair = List.of(List.of(0, 1));
        ReplicaStatus restarted = status(Doubt.NONE, 20, pair);
        ReplicaStatus working = new ReplicaStatus(
                Doubt.NONE, 3, 3, 20, pair, 0, true, true, false, false, ReplicaStatus.Delay.NONE, List.of());
        ReplicaStatus none = ReplicaStatus.ABSENT;
        Fence fence = new Fence(3, restarted.last());

        for (int self : List.of(0, 1)) {
            assertThat(Fence.from(self, MEMBERS, Map.of(0, restarted, 1, none, 2, none)))
                    .isEmpty();
            assertThat(Fence.from(self, MEMBERS, Map.of(0, restarted, 1, none, 2, none, 3, none)))
                    .contains(fence);
            assertThat(Fence.from(self, MEMBERS, Map.of(0, restarted, 1, restarted)))
                    .contains(fence);
        }
        assertThat(Fence.from(1, MEMBERS, Map.of(0, working, 1, none))).contains(fence);
    }

    /** The second may have been dead while the group moved, and the third dropped. */
    @Test
    void twoVotersOfThreeHearEveryServerFirstIfOneOfThemHasRestarted() {
        List<List<Integer>> three = List.of(List.of(0, 1, 2));
        ReplicaStatus restarted = status(Doubt.NONE, 20, three);
        ReplicaStatus working = new ReplicaStatus(
                Doubt.NONE, 3, 3, 20, three, 0, true, true, false, false, ReplicaStatus.Delay.NONE, List.of());
        ReplicaStatus none = ReplicaStatus.ABSENT;

        for (ReplicaStatus second : List.of(restarted, working)) {
            assertThat(Fence.from(0, MEMBERS, Map.of(0, restarted, 1, second, 2, none)))
                    .isEmpty();
            assertThat(Fence.from(0, MEMBERS, Map.of(0, restarted, 1, second, 2, none, 3, none)))
                    .isPresent();
            assertThat(Fence.from(0, MEMBERS, Map.of(0, restarted, 1, second, 2, restarted)))
                    .isPresent();
        }
        assertThat(Fence.from(2, MEMBERS, Map.of(0, working, 1, working, 2, none)))
                .isPresent();
    }

    @Test
    void copiesGoOnOnlyIfEveryVoterAnswersAndNoneIsOutdated() {
        List<List<Integer>> voters = List.of(List.of(0, 1, 2));
        ReplicaStatus copy = status(Doubt.UNPROVEN, 20, voters);
        ReplicaStatus newest = status(Doubt.UNPROVEN, 30, voters);
        ReplicaStatus outdated = status(Doubt.OLD_COPY, 10, voters);

        assertThat(Fence.from(2, MEMBERS, Map.of(0, copy, 1, copy, 2, newest))).contains(new Fence(3, newest.last()));
        assertThat(Fence.from(2, MEMBERS, Map.of(1, copy, 2, newest))).isEmpty();
        assertThat(Fence.from(2, MEMBERS, Map.of(0, outdated, 1, copy, 2, newest)))
                .isEmpty();
    }

    @Test
    void fourOfFiveBearOneTornLogAndNoWorse() {
        List<Integer> five = List.of(0, 1, 2, 3, 4);
        ReplicaStatus whole = status(Doubt.NONE, 20, List.of(five));
        ReplicaStatus torn = status(Doubt.UNPROVEN, 21, List.of(five));

        for (int self = 0; self < 4; self++) {
            assertThat(Fence.from(self, five, Map.of(0, whole, 1, whole, 2, whole, 3, torn)))
                    .contains(new Fence(3, torn.last()));
            assertThat(Fence.from(self, five, Map.of(0, whole, 1, whole, 2, torn, 3, torn)))
                    .isEmpty();
        }
        for (Doubt worse : List.of(Doubt.OLD_COPY, Doubt.LOST)) {
            assertThat(Fence.from(0, five, Map.of(0, whole, 1, whole, 2, whole, 3, status(worse, 10, List.of(five)))))
                    .isEmpty();
        }
        assertThat(Fence.from(0, five, Map.of(0, whole, 1, whole, 3, torn))).isEmpty();
    }

    @Test
    void serversWithoutAReplicaProveNothing() {
        assertThat(Fence.from(0, List.of(0), Map.of(0, ReplicaStatus.ABSENT))).isEmpty();
    }

    @Test
    void aBumpClearsEveryEarlierOne() {
        long now = 1_800_000_000_000L;
        long expiry = ((2 * now + 1) << 19) + 100_000;
        long later = UnprovenRestart.bump(3, now + 1);
        long withASlowClock = UnprovenRestart.bump(expiry, now - 60_000);

        assertThat(List.of(later, withASlowClock)).allMatch(term -> term > expiry + UnprovenRestart.LEAST_BUMP);
        assertThat(UnprovenRestart.millisOf(expiry)).isEqualTo(now);
    }

    private static ReplicaStatus status(Doubt doubt, long lastIndex, List<List<Integer>> voterSets) {
        return new ReplicaStatus(
                doubt, 3, 3, lastIndex, voterSets, 0, false, false, false, false, ReplicaStatus.Delay.NONE, List.of());
    }
}
