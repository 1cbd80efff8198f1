package io.tailwatch.consensus.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.SetLiveness;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.LocalNetworks;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderDirectoryTest {
    private static final int GROUP = 1;

    private final ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.WALL);
    private final Map<Integer, byte[]> board = new HashMap<>();

    private boolean isVouchedFor = true;

    /** A healthy cluster in which announcements arrive at once. */
    private record Healthy(List<Member> members, int self, Map<Integer, byte[]> board) implements Liveness {
        @Override
        public void setMembers(long version, List<Member> members) {}

        @Override
        public boolean hasMajority() {
            return true;
        }

        @Override
        public boolean isUp(int server) {
            return true;
        }

        @Override
        public long nowMillis() {
            return 0;
        }

        @Override
        public void announce(String subject, byte[] value) {
            board.put(self, value);
        }

        @Override
        public Optional<byte[]> announced(int server, String subject) {
            return Optional.ofNullable(board.get(server));
        }
    }

    private LeaderDirectory directoryOf(int server) {
        return new LeaderDirectory(config, new Healthy(config.members(), server, board));
    }

    @Test
    void aServerStaysReadyWhileItTakesOverAnothersReplicas() {
        ClusterConfig four = LocalNetworks.config(4, 1, 6, Schedule.WALL);
        List<Integer> others = List.of(0, 1, 2);
        var own = new LeaderDirectory(four, new Healthy(four.members(), 3, board));

        assertThat(isReadyAmong(four, own, 3, others, others)).isTrue();
        assertThat(isReadyAmong(four, own, 3, List.of(0, 1, 2, 3), others)).isTrue();
    }

    @Test
    void aServerThatHasLostItsVoterSlotIsReadyOnlyOnceItHasItBackAndHasCaughtUp() {
        LeaderDirectory own = directoryOf(2);
        List<Integer> others = List.of(0, 1);
        List<Integer> all = List.of(0, 1, 2);

        assertThat(isReadyAmong(config, own, 2, others, others)).isFalse();
        assertThat(isReadyAmong(config, own, 2, all, others)).isFalse();
        assertThat(isReadyAmong(config, own, 2, all, all)).isTrue();
    }

    @Test
    void aClaimThatIsAboutTheProcessBeforeItMakesNoServerReady() {
        LeaderDirectory own = directoryOf(2);
        List<Integer> all = List.of(0, 1, 2);

        isVouchedFor = false;
        assertThat(isReadyAmong(config, own, 2, all, all)).isFalse();
        isVouchedFor = true;
        assertThat(isReadyAmong(config, own, 2, all, all)).isTrue();
    }

    /** A server stays ready once it has been, so a moment in which the others seem down must not be enough. */
    @Test
    void aControlGroupWithTooFewVotersUpExcusesNoReplicaThatIsNotVouchedFor() {
        var liveness = new SetLiveness(config.members());
        liveness.down.addAll(List.of(0, 1));
        var own = new LeaderDirectory(config, liveness);
        var placement = new TargetPlacement(config, liveness, Duration.ofHours(1));

        assertThat(own.isReady(2, placement, _ -> false)).isFalse();
        assertThat(own.isReady(2, placement, group -> group == Groups.CONTROL)).isTrue();
    }

    @Test
    void votersThatAStartingServerHasYetToMeetDoNotExcuseItsReplicas() {
        var liveness = new SetLiveness(config.members());
        liveness.down.addAll(List.of(0, 1));
        liveness.suspected.addAll(List.of(0, 1));
        var own = new LeaderDirectory(config, liveness);
        var placement = new TargetPlacement(config, liveness, Duration.ofHours(1));
        assertThat(own.isReady(2, placement, _ -> true)).isFalse();

        liveness.suspected.clear();
        assertThat(own.isReady(2, placement, _ -> true)).isTrue();
    }

    private boolean isReadyAmong(
            ClusterConfig cluster, LeaderDirectory own, int self, List<Integer> voters, List<Integer> caughtUp) {
        directoryOf(0)
                .refresh(IntStream.rangeClosed(0, cluster.shards())
                        .mapToObj(group ->
                                new LeaderDirectory.Claim(group, 5, 0, voters, caughtUp, List.of(), List.of(), false))
                        .toList());
        own.refresh(List.of());
        var liveness = new Healthy(cluster.members(), self, board);
        return own.isReady(self, new TargetPlacement(cluster, liveness, Duration.ofHours(1)), _ -> isVouchedFor);
    }

    @Test
    void aLeaderThatHasRestartedLeadsNothingBeforeItSaysSo() {
        LeaderDirectory observer = directoryOf(2);
        List<Integer> all = List.of(0, 1, 2);
        directoryOf(0).refresh(List.of(new LeaderDirectory.Claim(GROUP, 5, 0, all, all, List.of(), List.of(), false)));
        observer.refresh(List.of());
        assertThat(observer.leader(GROUP)).hasValue(0);

        board.remove(0);
        observer.refresh(List.of());
        assertThat(observer.leader(GROUP)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theTrueLeaderIsKnownAfterAnotherWithdrawsAClaimToItsTerm(int leader) {
        LeaderDirectory observer = directoryOf(2);
        List<Integer> all = List.of(0, 1, 2);
        for (int server = 0; server < 2; server++) {
            directoryOf(server)
                    .refresh(List.of(
                            new LeaderDirectory.Claim(GROUP, 5, server, all, all, List.of(), List.of(), false)));
            observer.refresh(List.of());
        }
        directoryOf(1 - leader).refresh(List.of());
        observer.refresh(List.of());
        observer.refresh(List.of());
        assertThat(observer.leader(GROUP)).hasValue(leader);
    }
}
