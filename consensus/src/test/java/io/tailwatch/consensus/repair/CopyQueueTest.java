package io.tailwatch.consensus.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.SetLiveness;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.repair.CopyQueue.Copy;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.links.LocalNetworks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyQueueTest {
    private static final int SERVERS = 7;
    private static final ClusterConfig CONFIG = LocalNetworks.config(SERVERS, 10, 6, Schedule.MANUAL);
    private static final List<Integer> TWO = List.of(0, 1);
    private static final List<Integer> THREE = List.of(0, 1, 2);

    private final SetLiveness liveness = new SetLiveness(CONFIG.members());

    private CopyQueue queueOf(List<Copy> copies) {
        List<LeaderDirectory.Claim> claims = copies.stream()
                .map(copy -> new LeaderDirectory.Claim(
                        copy.group(),
                        1,
                        copy.sender(),
                        copy.voters(),
                        copy.voters(),
                        copy.hasBegun() ? copy.receivers() : List.of(),
                        copy.receivers(),
                        false))
                .toList();
        var directory = new LeaderDirectory(CONFIG, liveness);
        liveness.speaker = SERVERS - 1;
        directory.refresh(claims);
        return new CopyQueue(
                directory, new TargetPlacement(CONFIG, liveness, Duration.ofSeconds(24)), Duration.ofMillis(500));
    }

    private List<Copy> turns(List<Copy> copies) {
        return copies.stream().filter(queueOf(copies)::hasTurn).toList();
    }

    @Test
    void aCopyBeginsOnlyOnceTheOthersHaveHeardOfIt() {
        var copy = new Copy(1, 0, List.of(5), TWO, false);
        assertThat(queueOf(List.of()).mayBegin(copy, 499)).isFalse();
        assertThat(queueOf(List.of()).mayBegin(copy, 500)).isTrue();
    }

    @Test
    void theShardWithFewestReplicasGoesFirstAndThenOneThatHasBegun() {
        var move = new Copy(1, 0, List.of(5), THREE, true);
        var repair = new Copy(2, 1, List.of(5), TWO, false);
        var begunRepair = new Copy(3, 2, List.of(5), TWO, true);

        assertThat(turns(List.of(move, repair))).containsExactly(repair);
        assertThat(turns(List.of(move, repair, begunRepair))).containsExactly(begunRepair);
    }

    @Test
    void theWishOfALeaderThatIsDownHoldsUpNobody() {
        var first = new Copy(1, 0, List.of(5), TWO, true);
        var second = new Copy(2, 1, List.of(5), TWO, false);
        CopyQueue queue = queueOf(List.of(first, second));
        assertThat(queue.hasTurn(second)).isFalse();

        liveness.down.add(0);
        assertThat(queue.hasTurn(second)).isTrue();
    }

    @Test
    void noServerSendsOrTakesTwoAndNoCopyWaitsForIdleServers() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            List<Copy> waiting = new ArrayList<>(IntStream.rangeClosed(1, 10)
                    .mapToObj(group -> new Copy(
                            group,
                            random.nextInt(SERVERS - 1),
                            List.of(random.nextInt(SERVERS)),
                            random.nextBoolean() ? TWO : THREE,
                            random.nextInt(4) == 0))
                    .toList());
            while (!waiting.isEmpty()) {
                List<Copy> turns = turns(waiting);
                assertThat(turns).extracting(Copy::sender).doesNotHaveDuplicates();
                assertThat(turns).extracting(Copy::receivers).doesNotHaveDuplicates();
                assertThat(waiting)
                        .as("seed %d", seed)
                        .allMatch(copy -> turns.stream()
                                .anyMatch(other -> other.sender() == copy.sender()
                                        || other.receivers().equals(copy.receivers())));
                waiting.remove(turns.get(random.nextInt(turns.size())));
            }
        }
    }
}
