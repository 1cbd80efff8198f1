package io.tailwatch.consensus.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.SetLiveness;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.repair.Moves.State;
import io.tailwatch.consensus.repair.Moves.Step;
import io.tailwatch.consensus.repair.RollCall.Answer;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.DiskRoom;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.LocalNetworks;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovesTest {
    private static final int GROUP = 1;
    private static final ClusterConfig THREE = LocalNetworks.config(3, 1, 6, Schedule.MANUAL);
    private static final ClusterConfig FIVE = LocalNetworks.config(5, 1, 6, Schedule.MANUAL);

    /** Server 0, whose followers keep up while they are up. */
    private static final class Led implements Moves.Leader {
        final SetLiveness liveness;
        final TargetPlacement placement;
        final LeaderDirectory directory;
        final Moves moves;
        final Set<Integer> sick = new HashSet<>();
        final Set<Integer> behind = new HashSet<>();
        final Map<Integer, Answer> answers = new HashMap<>();
        List<Integer> voters = List.of(0, 1, 2);

        Led(ClusterConfig config) {
            liveness = new SetLiveness(config.members());
            placement = new TargetPlacement(config, liveness, Duration.ofSeconds(24));
            directory = new LeaderDirectory(config, liveness);
            moves = new Moves(
                    0,
                    GROUP,
                    liveness,
                    directory,
                    placement,
                    new CopyQueue(directory, placement, Duration.ZERO),
                    config.schedule(),
                    Duration.ZERO,
                    0);
            placement.refresh(0);
        }

        void hear(LeaderDirectory.Claim claim) {
            liveness.speaker = claim.leader();
            directory.refresh(List.of(claim));
        }

        Optional<Step> tend(long now) {
            placement.refresh(now);
            moves.toCall(this, now).stream()
                    .filter(server -> liveness.isUp(server) && !sick.contains(server))
                    .forEach(server ->
                            moves.rollCall().noteAnswer(server, answers.getOrDefault(server, Answer.SOUND), now));
            return moves.tend(this, now);
        }

        @Override
        public boolean leads() {
            return true;
        }

        @Override
        public List<Integer> voters() {
            return voters;
        }

        @Override
        public boolean votersSettled() {
            return true;
        }

        @Override
        public long keptUpMillis(int follower) {
            return follower != 0 && liveness.isUp(follower) && !behind.contains(follower) ? 0 : -1;
        }
    }

    @Test
    void aDeadVoterLosesItsVoterSlotAndGetsItBackAtOnce() {
        Led led = new Led(THREE);
        led.liveness.down.add(2);
        assertThat(led.tend(7_999)).isEmpty();
        assertThat(led.tend(8_000)).contains(new Step.Drop(List.of(0, 1)));
        led.voters = List.of(0, 1);
        led.moves.ended(true, 8_010);

        led.liveness.down.clear();
        assertThat(led.tend(9_000)).contains(new Step.Readmit(List.of(0, 1, 2)));
        led.moves.ended(false, 9_010);
        assertThat(led.moves.state()).isEqualTo(State.BACKING_OFF);
        assertThat(led.tend(9_020)).contains(new Step.Readmit(List.of(0, 1, 2)));
    }

    @Test
    void soDoesOneWhoseServerIsUpAndWhoseReplicaDoesNotAnswer() {
        Led led = new Led(THREE);
        led.sick.add(2);
        for (long now = 0; now < 8_000; now += 200) {
            assertThat(led.tend(now)).isEmpty();
        }
        assertThat(led.tend(8_000)).contains(new Step.Drop(List.of(0, 1)));
        led.voters = List.of(0, 1);
        led.moves.ended(true, 8_010);
        assertThat(led.tend(9_000)).isEmpty();

        led.sick.clear();
        assertThat(led.tend(9_200)).contains(new Step.Readmit(List.of(0, 1, 2)));
    }

    @ParameterizedTest
    @CsvSource({
        "IN_DOUBT, ENOUGH, true", "IN_DOUBT, TIGHT, true", "IN_DOUBT, SHORT, false",
        "NO_FILES, ENOUGH, true", "NO_FILES, TIGHT, false", "NO_FILES, SHORT, false"
    })
    void oneThatIsNotSoundIsNeverReadmittedAtOnceAndCatchesUpIfItFits(Answer answer, DiskRoom room, boolean catchesUp) {
        Led led = new Led(THREE);
        led.voters = List.of(0, 1);
        led.answers.put(2, answer);
        led.liveness.speaker = 2;
        room.announce(led.liveness);

        assertThat(led.tend(9_000))
                .isEqualTo(catchesUp ? Optional.of(new Step.CatchUp(List.of(0, 1, 2))) : Optional.empty());
    }

    @Test
    void oneThatAnswersKeepsItsVoterSlotHoweverFarItIsBehind() {
        Led led = new Led(THREE);
        led.behind.add(2);
        for (long now = 0; now < 60_000; now += 200) {
            assertThat(led.tend(now)).isEmpty();
        }
    }

    @Test
    void aLeadersOwnPauseCountsAgainstNobody() {
        Led led = new Led(THREE);
        led.sick.add(2);
        assertThat(led.tend(0)).isEmpty();
        assertThat(led.tend(60_000)).isEmpty();
    }

    @Test
    void oneThatHasJustBeenReadmittedIsNotDroppedBeforeThePlacementHearsOfIt() {
        Led led = new Led(THREE);
        led.liveness.down.add(2);
        led.placement.refresh(8_000);
        led.liveness.down.clear();

        assertThat(led.moves.tend(led, 8_010)).isEmpty();
    }

    @Test
    void aLeaderWithoutAMajorityHandsOverAndWaitsAfterAFailure() {
        Led led = new Led(THREE);
        led.liveness.majority = false;
        led.liveness.down.add(1);
        Step toTwo = new Step.HandOver(OptionalInt.of(2));
        assertThat(led.tend(999)).isEmpty();
        assertThat(led.tend(1_000)).contains(toTwo);
        assertThat(led.tend(1_100)).isEmpty();
        led.moves.ended(false, 1_200);
        assertThat(led.tend(2_199)).isEmpty();
        assertThat(led.tend(2_200)).contains(toTwo);
        led.moves.notBegun(2_200);
        assertThat(led.tend(2_201)).contains(toTwo);
    }

    @Test
    void aReplicaCatchesUpOnlyOnADiskThatHasRoomForIt() {
        Led led = new Led(FIVE);
        List.of(3, 4).forEach(spare -> led.answers.put(spare, Answer.NO_FILES));
        led.voters = List.of(0, 1);
        led.liveness.down.addAll(List.of(2, 3));
        led.liveness.speaker = 4;
        for (DiskRoom room : List.of(DiskRoom.SHORT, DiskRoom.TIGHT)) {
            room.announce(led.liveness);
            assertThat(led.tend(30_000)).isEmpty();
        }

        DiskRoom.ENOUGH.announce(led.liveness);
        assertThat(led.tend(30_000)).contains(new Step.CatchUp(List.of(0, 1, 4)));
        DiskRoom.TIGHT.announce(led.liveness);
        assertThat(led.tend(31_000)).isEmpty();
        DiskRoom.SHORT.announce(led.liveness);
        assertThat(led.tend(32_000)).contains(new Step.GiveUpCatchUp());
    }

    @Test
    void aCopyToAStandInIsGivenUpForAServerThatIsBackWithItsFiles() {
        for (Answer answer : List.of(Answer.IN_DOUBT, Answer.NO_FILES)) {
            Led led = new Led(FIVE);
            List<Integer> places = led.placement.of(GROUP);
            int absent = places.getLast();
            led.voters = places.stream().filter(server -> server != absent).toList();
            IntStream.range(0, 5).forEach(server -> led.answers.put(server, Answer.NO_FILES));
            led.liveness.down.add(absent);
            assertThat(led.tend(30_000)).containsInstanceOf(Step.CatchUp.class);
            assertThat(led.moves.copyingTo()).hasSize(1).doesNotContain(absent);

            led.answers.put(absent, answer);
            led.liveness.down.clear();
            if (answer == Answer.NO_FILES) {
                assertThat(led.tend(40_000)).isEmpty();
            } else {
                assertThat(led.tend(40_000)).contains(new Step.GiveUpCatchUp());
                led.moves.ended(false, 40_000);
                assertThat(led.tend(41_000)).containsInstanceOf(Step.CatchUp.class);
                assertThat(led.moves.joining()).containsExactly(absent);
                assertThat(led.moves.copyingTo()).as("it waits for no copy").isEmpty();
            }
        }
    }

    @Test
    void aMoveThatIsNoLongerWantedIsGivenUp() {
        Led led = inThreeZones(Set.of(1));
        assertThat(led.tend(1_000)).contains(new Step.CatchUp(List.of(0, 2, 4)));

        led.placement.place(Set.of(), Set.of());
        assertThat(led.tend(1_200)).contains(new Step.GiveUpCatchUp());
    }

    @Test
    void aCopyWaitsItsTurnAndYieldsToAShardAtMoreRisk() {
        Led led = inThreeZones(Set.of(1));
        List<Integer> none = List.of();
        List<Integer> two = List.of(2, 3);
        var repair = new LeaderDirectory.Claim(GROUP + 1, 1, 2, two, two, none, List.of(4), false);
        led.hear(repair);
        assertThat(led.tend(1_000)).isEmpty();
        assertThat(led.moves.copyingTo()).containsExactly(4);

        led.hear(new LeaderDirectory.Claim(GROUP + 1, 1, 2, two, two, none, none, false));
        assertThat(led.tend(1_200)).contains(new Step.CatchUp(List.of(0, 2, 4)));
        assertThat(led.tend(1_400)).isEmpty();

        led.hear(repair);
        assertThat(led.tend(1_600)).contains(new Step.GiveUpCatchUp());
        led.moves.ended(false, 1_600);
        assertThat(led.moves.copyingTo()).isEmpty();
    }

    @Test
    void theVotersThatAMoveAsksForSurviveTheZoneInWhichItHappens() {
        Led led = inThreeZones(Set.of(1));

        List<Integer> asked = ((Step.CatchUp) led.tend(1_000).orElseThrow()).voters();

        assertThat(asked).filteredOn(voter -> voter % 3 != 1).hasSizeGreaterThan(asked.size() / 2);
    }

    @Test
    void aLeaderThatIsToLeaveHandsOverBeforeTheMove() {
        assertThat(inThreeZones(Set.of(0)).tend(1_000)).containsInstanceOf(Step.HandOver.class);
    }

    @Test
    void ofTwoThatLeaveEachIsSwappedWithinItsZone() {
        for (int behind : List.of(1, 2)) {
            Led led = inThreeZones(Set.of(1, 2));
            led.behind.add(behind);
            assertThat(led.tend(1_000)).contains(new Step.CatchUp(List.of(0, 3 - behind, behind + 3)));
        }
    }

    @Test
    void aSwapWaitsForAVoterThatIsBehindAndIsGivenUpIfThatGoesDown() {
        Led led = inThreeZones(Set.of(1, 3, 5));
        led.behind.add(2);
        assertThat(led.tend(1_000)).isEmpty();
        led.behind.clear();
        assertThat(led.tend(1_200)).contains(new Step.CatchUp(List.of(0, 2, 4)));
        assertThat(led.tend(1_400)).isEmpty();
        led.liveness.down.add(2);
        assertThat(led.tend(1_600)).contains(new Step.GiveUpCatchUp());
    }

    private static Led inThreeZones(Set<Integer> retiring) {
        List<Member> members = IntStream.range(0, 6)
                .mapToObj(id -> new Member(id, "", 0, 0, "zone-" + id % 3))
                .toList();
        Led led = new Led(new ClusterConfig(ClusterConfig.FORMAT, "test", members, 1, 6, Schedule.MANUAL, "cost"));
        led.placement.place(retiring, Set.of());
        return led;
    }

    @Test
    void stepsComeOneAtATimeAndNoDropCostsTheMajority() {
        Set<State> seen = EnumSet.noneOf(State.class);
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            Led led = new Led(FIVE);
            List<Integer> asked = null;
            for (long now = 0; now < 300_000; now += random.nextInt(2_000)) {
                int server = 1 + random.nextInt(4);
                if (random.nextInt(10) == 0 && !led.liveness.down.remove(server)) {
                    led.liveness.down.add(server);
                }
                led.liveness.majority = led.liveness.down.size() < 3;
                Step step = led.tend(now).orElse(null);
                seen.add(led.moves.state());
                if (step != null) {
                    assertThat(asked != null).as("seed %d", seed).isEqualTo(step instanceof Step.GiveUpCatchUp);
                    asked = asked == null ? votersAfter(step, led) : asked;
                }
                if (asked != null && random.nextBoolean()) {
                    boolean succeeded = random.nextInt(4) > 0;
                    led.voters = succeeded ? asked : led.voters;
                    led.moves.ended(succeeded, now);
                    assertThat(led.moves.joining()).isEmpty();
                    asked = null;
                }
            }
        }
        assertThat(seen).containsExactly(State.values());
    }

    private static List<Integer> votersAfter(Step step, Led led) {
        return switch (step) {
            case Step.Drop(List<Integer> voters) -> {
                assertThat(led.voters).containsAll(voters).hasSize(voters.size() + 1);
                assertThat(voters).contains(0).hasSizeGreaterThan(1);
                assertThat(led.moves.ready(led, voters)).hasSizeGreaterThan(voters.size() / 2);
                yield voters;
            }
            case Step.Readmit(List<Integer> voters) -> {
                assertThat(voters.size() / 2).as("a majority is no larger").isEqualTo(led.voters.size() / 2);
                yield voters;
            }
            case Step.CatchUp(List<Integer> voters) -> {
                assertThat(voters).doesNotHaveDuplicates().contains(0).hasSizeGreaterThanOrEqualTo(led.voters.size());
                assertThat(led.voters).containsAll(voters.subList(0, voters.size() - 1));
                assertThat(led.moves.ready(led, voters)).hasSizeGreaterThan(voters.size() / 2);
                assertThat(led.moves.joining()).containsExactly(voters.getLast());
                yield voters;
            }
            default -> led.voters;
        };
    }
}
