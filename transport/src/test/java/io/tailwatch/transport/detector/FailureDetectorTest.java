package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Liveness.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are simulated. */
@ParameterizedClass
@ValueSource(ints = {3, 5, 9, 40, 100})
class FailureDetectorTest {
    private final int servers;
    private final SteppedDetectors cluster;

    FailureDetectorTest(int servers) {
        this.servers = servers;
        cluster = new SteppedDetectors(servers, servers);
        assertThat(cluster.allUp()).isTrue();
    }

    @Test
    void aServerSendsNoMoreBeatsInALargerCluster() {
        long before = cluster.notes;
        for (byte second = 0; second < 5; second++) {
            byte[] value = {second};
            cluster.all.forEach(detector -> detector.gossip("tick", value));
            cluster.time.advance(Duration.ofSeconds(1));
            assertThat(cluster.all)
                    .allMatch(detector -> IntStream.range(0, servers)
                            .allMatch(id -> Arrays.equals(
                                    value, detector.announced(id, "tick").orElse(null))));
        }
        assertThat((cluster.notes - before) / 5 / servers).isLessThanOrEqualTo(80);
        assertThat(cluster.suspected).isEmpty();
    }

    @Test
    void anAnnouncementReachesEveryoneAtTheNextStep() {
        cluster.all.get(1).announce("leads", new byte[] {1});
        assertThat(cluster.millisUntil(() -> cluster.all.stream()
                        .allMatch(all -> all.announced(1, "leads").isPresent())))
                .isLessThanOrEqualTo(30);
    }

    @Test
    void onePausedServerIsLostEverywhereWithinTheTickAndBlamesNobody() {
        cluster.pause(1, 5_000);
        assertThat(cluster.millisUntil(() -> cluster.othersSay(Verdict.LOST, 1)))
                .isBetween(250L, 450L);
        cluster.millisUntil(() -> cluster.time.nanos() > cluster.pausedUntil[1]);
        assertThat(cluster.millisUntil(cluster::allUp)).isLessThan(500);
        assertThat(cluster.lost).containsExactly(1);
        assertThat(cluster.suspected).isSubsetOf(1);
    }

    @Test
    void endedProcessesAreLostAtOnceEvenInARow() {
        for (int server = 0; server < 2; server++) {
            int ended = server;
            cluster.ended.add(ended);
            assertThat(cluster.millisUntil(() -> cluster.othersSay(Verdict.LOST, ended)))
                    .isLessThanOrEqualTo(30);
        }
    }

    @Test
    void aSecondSilentServerGetsPatienceUntilTheClusterIsCalmAgain() {
        cluster.pause(1, 1_000);
        cluster.time.advance(Duration.ofSeconds(2));
        cluster.pause(2, 4_000);
        assertThat(cluster.millisUntil(() -> cluster.othersSay(Verdict.LOST, 2)))
                .isBetween(1_500L, 2_100L);
        cluster.time.advance(Duration.ofSeconds(15));
        cluster.pause(0, 4_000);
        assertThat(cluster.millisUntil(() -> cluster.othersSay(Verdict.LOST, 0)))
                .isLessThanOrEqualTo(450);
    }

    @Test
    void serversThatFallSilentTogetherAreNotLostAtOnce() {
        for (int round = 0; round < 2; round++) {
            cluster.pause(round, 1_000);
            cluster.pause(round + 1, 1_000);
            cluster.time.advance(Duration.ofSeconds(12));
        }
        assertThat(cluster.lost).isEmpty();
    }

    /** Stalls grow to twice the usual allowance, as on a machine whose cores fill up. */
    @Test
    void serversThatStallMoreAndMoreAreNeverSuspected() {
        for (int longest = 100; longest < 1_500; longest += longest / 4) {
            long most = Math.min(longest, 700);
            for (int server = 0; server < servers; server += 3) {
                cluster.pause(server, cluster.random.nextLong(most * 2 / 3, most));
            }
            cluster.time.advance(Duration.ofMillis(1_500));
        }
        assertThat(cluster.suspected).isEmpty();
        assertThat(cluster.lost).isEmpty();
    }

    @Test
    void aSaturatedServerMayStallForASecondButIsStillFoundLost() {
        cluster.all.get(1).saturated();
        cluster.time.advance(Duration.ofSeconds(1));
        cluster.pause(1, 500);
        cluster.time.advance(Duration.ofSeconds(2));
        assertThat(cluster.suspected).isEmpty();
        cluster.pause(1, 2_000);
        cluster.time.advance(Duration.ofSeconds(3));
        assertThat(cluster.lost).isEmpty();
        cluster.pause(1, 10_000);
        assertThat(cluster.millisUntil(() -> cluster.othersSay(Verdict.LOST, 1)))
                .isLessThan(3_200);
    }

    @Test
    void aMinorityLosesItsMajorityWithinALeaseWhicheverWayPacketsAreLost() {
        int few = (servers - 1) / 2;
        for (int way = 1; way <= 3; way++) {
            boolean out = (way & 1) != 0;
            boolean in = (way & 2) != 0;
            cluster.cut = (from, to) -> (out && from < few && to >= few) || (in && from >= few && to < few);
            cluster.time.advance(Duration.ofMillis(1_010));
            assertThat(cluster.all.subList(0, few)).noneMatch(Liveness::hasMajority);
            cluster.time.advance(Duration.ofSeconds(3));
            assertThat(cluster.all.subList(few, servers)).allMatch(Liveness::hasMajority);
            cluster.cut = (_, _) -> false;
            assertThat(cluster.millisUntil(cluster::allUp)).isLessThan(1_000);
        }
    }

    @Test
    void oneEndOfABrokenLinkStandsAsideAndTheOtherIsNotLostAtOnce() {
        int far = servers / 2 + 1;
        cluster.cut = (from, to) -> from + to == far && from * to == 0;
        cluster.all.get(far).doubt(0);
        cluster.time.advance(Duration.ofSeconds(1));
        assertThat(cluster.lost).isEmpty();
        assertThat(cluster.millisUntil(() -> cluster.othersSay(Verdict.LOST, far)))
                .isLessThan(4_000);
        cluster.time.advance(Duration.ofSeconds(5));
        assertThat(cluster.all).filteredOn(Liveness::hasMajority).hasSize(servers - 1);
        assertThat(cluster.all.get(1).isUp(0)).isTrue();
        cluster.cut = (_, _) -> false;
        assertThat(cluster.millisUntil(cluster::allUp)).isLessThan(1_000);
    }

    @Test
    void ofTwoSetsThatAreCutFromEachOtherOneStandsAside() {
        int most = (servers - 1) / 2;
        for (int[] sizes : new int[][] {{servers / 3, servers / 3}, {most, most}, {1, most}}) {
            List<Integer> ids = shuffledIds();
            Set<Integer> one = Set.copyOf(ids.subList(0, sizes[0]));
            Set<Integer> other = Set.copyOf(ids.subList(sizes[0], sizes[0] + sizes[1]));
            cluster.cut = (from, to) ->
                    (one.contains(from) && other.contains(to)) || (other.contains(from) && one.contains(to));
            // As an overdue call would.
            cluster.all.get(ids.getFirst()).doubt(ids.get(sizes[0]));
            cluster.time.advance(Duration.ofSeconds(4));
            Set<Integer> aside = withoutMajority();
            assertThat(aside).isIn(one, other).hasSize(sizes[0]);
            for (int look = 0; look < 8; look++) {
                cluster.time.advance(Duration.ofMillis(500));
                assertThat(withoutMajority()).isEqualTo(aside);
            }
            cluster.cut = (_, _) -> false;
            assertThat(cluster.millisUntil(cluster::allUp)).isLessThan(1_000);
        }
    }

    @Test
    void aServerThatKeepsOnlyAMinorityOfItsLinksLosesItsMajorityWithinTwoSeconds() {
        for (int server : shuffledIds().subList(0, 3)) {
            // It keeps those that it talks to most, which are its neighbours, and the nearest ids.
            int[] notes = new int[servers];
            cluster.cut = (from, to) -> from == server && ++notes[to] < 0;
            cluster.time.advance(Duration.ofSeconds(2));
            Set<Integer> kept = IntStream.range(0, servers)
                    .boxed()
                    .filter(id -> id != server)
                    .sorted(Comparator.comparing(id -> notes[id] < 10))
                    .limit(servers / 2 - 1)
                    .collect(Collectors.toSet());
            cluster.cut =
                    (from, to) -> (from == server && !kept.contains(to)) || (to == server && !kept.contains(from));
            cluster.time.advance(Duration.ofSeconds(2));
            assertThat(withoutMajority()).containsExactly(server);
            cluster.cut = (_, _) -> false;
            assertThat(cluster.millisUntil(cluster::allUp)).isLessThan(1_000);
        }
    }

    private List<Integer> shuffledIds() {
        List<Integer> ids = new ArrayList<>(IntStream.range(0, servers).boxed().toList());
        Collections.shuffle(ids, cluster.random);
        return ids;
    }

    private Set<Integer> withoutMajority() {
        return IntStream.range(0, servers)
                .filter(id -> !cluster.all.get(id).hasMajority())
                .boxed()
                .collect(Collectors.toSet());
    }
}
