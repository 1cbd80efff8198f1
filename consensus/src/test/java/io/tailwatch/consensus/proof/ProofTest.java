package io.tailwatch.consensus.proof;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.LogPlace;
import io.tailwatch.consensus.SetLiveness;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.proof.Proof.State;
import io.tailwatch.consensus.proof.Proof.Step;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.links.LocalNetworks;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProofTest {
    private static final ClusterConfig CONFIG = LocalNetworks.config(5, 1, 6, Schedule.MANUAL);
    private static final List<Integer> VOTERS = List.of(0, 1, 2);
    private static final long TERM = 3;
    private static final Proof.Survey WIDE = new Proof.Survey(Set.of(1, 2, 3, 4), true);

    /** An open follower on server 0, which has heard from no leader. It is empty if its status is absent. */
    private record Open(ReplicaStatus own) implements OwnReplica {
        @Override
        public boolean isOpen() {
            return !isEmpty();
        }

        @Override
        public boolean isEmpty() {
            return own.equals(ReplicaStatus.ABSENT);
        }

        @Override
        public boolean isDamaged() {
            return false;
        }

        @Override
        public boolean hasFence() {
            return own.fenced();
        }

        @Override
        public LogPlace committed() {
            return own.last();
        }

        @Override
        public long votersIndex() {
            return own.votersIndex();
        }

        @Override
        public Optional<ReplicaStatus> status() {
            return Optional.of(own);
        }

        @Override
        public boolean caughtUp() {
            return own.fenced();
        }

        @Override
        public boolean isLeader() {
            return false;
        }

        @Override
        public long silentMillis() {
            return Long.MAX_VALUE;
        }

        @Override
        public long term() {
            return own.term();
        }

        @Override
        public List<Integer> voters() {
            return own.voters();
        }
    }

    private final SetLiveness liveness = new SetLiveness(CONFIG.members());
    private final Proof proof = newProof();
    private final OwnReplica restarted = new Open(status(10, false));

    @Test
    void aRestartedReplicaAsksItsVotersAndNeedsBoth() {
        assertThat(proof.tend(restarted, true, 0)).isEmpty();
        assertThat(proof.tend(restarted, false, 0)).contains(new Proof.Survey(Set.copyOf(VOTERS), false));
        assertThat(proof.weigh(restarted, WIDE, Map.of(1, status(20, true)), 6_000))
                .isEmpty();
        assertThat(proof.problem().orElseThrow()).contains("It waits for servers [2]");

        assertThat(proof.weigh(restarted, WIDE, Map.of(1, status(20, true), 2, status(30, true)), 7_000))
                .containsExactly(new Step.TakeFence(new Fence(TERM, new LogPlace(TERM, 30))), new Step.Replay());
        assertThat(proof.state()).isEqualTo(State.PROVEN);
        assertThat(proof.problem()).isEmpty();
    }

    @Test
    void aRestartedReplicaLeavesElectionsForAWhileToOneThatWasRunningAndIsNotBehindIt() {
        proof.weigh(restarted, WIDE, Map.of(1, status(9, true), 2, status(10, false)), 0);
        assertThat(proof.defers(0)).isFalse();

        proof.weigh(restarted, WIDE, Map.of(1, status(10, true), 2, status(10, false)), 0);
        assertThat(proof.defers(2_999)).isTrue();
        assertThat(proof.defers(3_000)).isFalse();
    }

    @Test
    void restartedReplicasAloneWaitForEveryServerThatIsUpAndThenBump() {
        Map<Integer, ReplicaStatus> answers = Map.of(1, status(10, false), 2, status(10, false));
        assertThat(proof.weigh(restarted, WIDE, answers, 100)).containsExactly(new Step.Replay());
        assertThat(proof.state()).isEqualTo(State.RESUMING);
        assertThat(proof.tend(restarted, false, 200).orElseThrow().servers()).hasSize(5);
        assertThat(proof.weigh(restarted, WIDE, answers, 5_099)).containsExactly(new Step.Replay());

        long bumped = UnprovenRestart.bump(TERM, liveness.nowMillis());
        assertThat(proof.weigh(restarted, WIDE, answers, 5_100))
                .containsExactly(
                        new Step.RaiseTerm(bumped),
                        new Step.TakeFence(new Fence(bumped, new LogPlace(TERM, 10))),
                        new Step.Replay());
    }

    @Test
    void aReplicaThatIsNoVoterLeavesTheBumpToTheVoters() {
        List<List<Integer>> two = List.of(List.of(1, 2));
        var stopped = new ReplicaStatus(
                Doubt.NONE, TERM, TERM, 20, two, 15, false, false, false, false, ReplicaStatus.Delay.NONE, List.of());
        var resumed = new ReplicaStatus(
                Doubt.NONE, 9, TERM, 20, two, 15, true, true, false, false, ReplicaStatus.Delay.NONE, List.of());
        ReplicaStatus none = ReplicaStatus.ABSENT;

        assertThat(proof.weigh(restarted, WIDE, Map.of(1, stopped, 2, stopped, 3, none, 4, none), 0))
                .containsExactly(new Step.Replay());
        assertThat(proof.weigh(restarted, WIDE, Map.of(1, resumed, 2, stopped), 100))
                .contains(new Step.TakeFence(new Fence(9, resumed.last())));
    }

    @Test
    void filesInDoubtGoOnceTheyHaveLongHadNoVoteButSoundOnesWaitForTheirVoterSlot() {
        var leader = new ReplicaStatus(
                Doubt.NONE,
                TERM,
                TERM,
                20,
                List.of(List.of(1, 2)),
                15,
                true,
                true,
                true,
                false,
                ReplicaStatus.Delay.NONE,
                List.of());
        OwnReplica copy = new Open(new ReplicaStatus(
                Doubt.UNPROVEN,
                TERM,
                TERM,
                10,
                List.of(VOTERS),
                0,
                false,
                false,
                false,
                false,
                ReplicaStatus.Delay.NONE,
                List.of()));

        assertThat(proof.weigh(restarted, WIDE, Map.of(1, leader), 60_000)).doesNotContain(new Step.Delete());
        assertThat(proof.weigh(copy, WIDE, Map.of(1, status(20, true)), 60_000)).doesNotContain(new Step.Delete());
        proof.restartWait(60_000);
        assertThat(proof.weigh(copy, WIDE, Map.of(1, leader), 61_000)).doesNotContain(new Step.Delete());
        assertThat(proof.weigh(copy, WIDE, Map.of(1, leader), 120_000)).containsExactly(new Step.Delete());
    }

    @Test
    void aReplicaWhoseEntriesWereUndoneStopsForGood() {
        assertThat(proof.weigh(restarted, WIDE, Map.of(1, resumedAt(10)), 0)).containsExactly(new Step.Stop());
        proof.restartWait(1);
        assertThat(proof.tend(restarted, false, 9_000)).isEmpty();
        assertThat(proof.state()).isEqualTo(State.UNDONE);
    }

    @Test
    void anEmptiedVoterThatTheGroupWasLeavingFindsOutInSecondsAndAStrangerAsksOnce() {
        var placement = new TargetPlacement(CONFIG, liveness, Duration.ofSeconds(25));
        int holder = placement.of(1).getFirst();
        int self = IntStream.range(0, 5)
                .filter(id -> !placement.of(1).contains(id))
                .findFirst()
                .orElseThrow();
        OwnReplica empty = new Open(ReplicaStatus.ABSENT);
        for (List<Integer> voters : List.of(List.of(self, holder), placement.of(1))) {
            var own = new Proof(
                    self, 1, liveness, new LeaderDirectory(CONFIG, liveness), placement, Duration.ofSeconds(1), 0);
            var word = new ReplicaStatus(
                    Doubt.NONE,
                    TERM,
                    TERM,
                    9,
                    List.of(voters),
                    5,
                    true,
                    true,
                    false,
                    true,
                    ReplicaStatus.Delay.NONE,
                    List.of());
            assertThat(own.tend(empty, false, 1_500)).isEmpty();
            Proof.Survey first = own.tend(empty, false, 2_000).orElseThrow();
            assertThat(first.servers()).containsExactlyInAnyOrderElementsOf(placement.of(1));
            assertThat(own.weigh(empty, first, Map.of(holder, word), 2_010)).isEmpty();
            assertThat(own.tend(empty, false, 2_050).isPresent()).isEqualTo(voters.contains(self));
        }
    }

    @Test
    void itAsksEveryServerIfNoneThatShouldHoldAReplicaHasOneYet() {
        var placement = new TargetPlacement(CONFIG, liveness, Duration.ofSeconds(25));
        int self = IntStream.range(0, 5)
                .filter(id -> !placement.of(1).contains(id))
                .findFirst()
                .orElseThrow();
        var own = new Proof(
                self, 1, liveness, new LeaderDirectory(CONFIG, liveness), placement, Duration.ofSeconds(1), 0);
        OwnReplica empty = new Open(ReplicaStatus.ABSENT);

        Proof.Survey first = own.tend(empty, false, 2_000).orElseThrow();
        assertThat(own.weigh(empty, first, Map.of(placement.of(1).getFirst(), ReplicaStatus.ABSENT), 2_010))
                .isEmpty();

        assertThat(own.tend(empty, false, 2_050)).map(Proof.Survey::wide).contains(true);
    }

    @Test
    void onlyALeaderThatKnowsOfLaterVotersDropsIt() {
        assertThat(proof.weigh(restarted, WIDE, Map.of(1, leaderOfOthers(4)), 0))
                .isEmpty();
        assertThat(proof.weigh(restarted, WIDE, Map.of(1, leaderOfOthers(6)), 0))
                .containsExactly(new Step.Delete());
    }

    /** Entry 50 was committed by this replica and one other, and this one's disk has gone back. */
    @Test
    void noAnswersGiveAFenceBelowWhatWasAcknowledged() {
        Set<State> seen = EnumSet.noneOf(State.class);
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            Proof tried = newProof();
            int holder = 1 + random.nextInt(2);
            for (long now = 0; now < 30_000; now += random.nextInt(2_000)) {
                OwnReplica own = new Open(status(random.nextInt(50), false));
                if (random.nextInt(8) == 0) {
                    tried.restartWait(now);
                }
                seen.add(tried.state());
                liveness.majority = random.nextInt(5) > 0;
                Map<Integer, ReplicaStatus> answers = new HashMap<>();
                answers.put(holder, status(50, random.nextInt(3) == 0));
                answers.put(3 - holder, random.nextInt(4) == 0 ? ReplicaStatus.ABSENT : status(20, false));
                answers.put(3, ReplicaStatus.ABSENT);
                answers.put(4, ReplicaStatus.ABSENT);
                answers.keySet().removeIf(_ -> random.nextInt(3) == 0);
                if (random.nextInt(40) == 0) {
                    answers.put(3, random.nextBoolean() ? leaderOfOthers(6) : resumedAt(1));
                }
                for (Step step : tried.weigh(own, tried.tend(own, false, now).orElse(WIDE), answers, now)) {
                    if (step instanceof Step.TakeFence(Fence fence)) {
                        assertThat(fence.last().index()).as("seed %d", seed).isGreaterThanOrEqualTo(50);
                    }
                }
            }
        }
        assertThat(seen).containsExactly(State.values());
    }

    private Proof newProof() {
        return new Proof(
                0,
                1,
                liveness,
                new LeaderDirectory(CONFIG, liveness),
                new TargetPlacement(CONFIG, liveness, Duration.ofSeconds(25)),
                Duration.ofSeconds(1),
                0);
    }

    private static ReplicaStatus status(long lastIndex, boolean fenced) {
        return new ReplicaStatus(
                Doubt.NONE,
                TERM,
                TERM,
                lastIndex,
                List.of(VOTERS),
                5,
                fenced,
                fenced,
                false,
                false,
                ReplicaStatus.Delay.NONE,
                List.of());
    }

    private static ReplicaStatus leaderOfOthers(long votersIndex) {
        List<List<Integer>> others = List.of(List.of(1, 2, 3));
        return new ReplicaStatus(
                Doubt.NONE,
                TERM,
                TERM,
                60,
                others,
                votersIndex,
                true,
                true,
                true,
                false,
                ReplicaStatus.Delay.NONE,
                List.of());
    }

    private static ReplicaStatus resumedAt(long index) {
        long bumped = UnprovenRestart.bump(TERM, 1_000);
        List<UnprovenRestart> restarts = List.of(new UnprovenRestart(bumped, index));
        return new ReplicaStatus(
                Doubt.NONE,
                bumped,
                bumped,
                60,
                List.of(VOTERS),
                5,
                true,
                true,
                false,
                false,
                ReplicaStatus.Delay.NONE,
                restarts);
    }
}
