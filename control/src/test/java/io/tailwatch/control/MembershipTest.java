package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.consensus.Groups;
import io.tailwatch.transport.ListVersion;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void theFoundersListLeapsOnceToTheTimeOfARestore() {
        Membership founders = founders(3);
        assertThat(founders.reconciliation(listOf(founders), new Resumed(0, 0))).isEmpty();

        for (Groups groups : List.of(new Resumed(2_000, 1_000), new Resumed(0, 2_000))) {
            assertThat(founders.isSettled(groups)).isFalse();
            Membership restored = founders.reconciled((Command.ReconcileMembers)
                    founders.reconciliation(listOf(founders), groups).orElseThrow());
            long version = groups.brokenAtMillis() == 0 ? 2_000 : 2L << 30;
            assertThat(restored).isEqualTo(new Membership(version, founders.members(), Set.of(), Set.of()));
            assertThat(restored.isSettled(groups)).isTrue();
            assertThat(restored.reconciliation(listOf(restored), groups)).isEmpty();
        }
    }

    @Test
    void listsRankByTheirLastRestoreAndThenByTheirLastResume() {
        long now = 1_800_000_000_000L;
        long years = 20 * 365 * 86_400_000L;
        assertThat(Stream.of(
                                new Resumed(0, now),
                                new Resumed(0, now + years),
                                new Resumed(now, now),
                                new Resumed(now, now + 1_000),
                                new Resumed(now, now + years),
                                new Resumed(now + 1_000, now),
                                new Resumed(now + years, now + years))
                        .map(groups -> founders(3).reconciled((Command.ReconcileMembers) founders(3)
                                .reconciliation(listOf(founders(3)), groups)
                                .orElseThrow()))
                        .map(Membership::version))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void aListThatTookOverABreakStillLeapsAtEachResume() {
        long now = 1_800_000_000_000L;
        var raised =
                new Membership(ListVersion.of(now, now + 5_000), founders(3).members(), Set.of(), Set.of());

        assertThat(raised.isSettled(new Resumed(0, now + 5_000))).isTrue();
        assertThat(raised.isSettled(new Resumed(0, now + 6_000))).isFalse();
    }

    @Test
    void aServerThatIsStillRetiringIsNotAddedAgain() {
        Membership four = founders(4);
        Member last = four.members().getLast();
        assertThat(four.objectionTo(last)).isEmpty();
        assertThat(four.startingToRetire(3).objectionTo(last).orElse("")).contains("is retiring");
    }

    @Test
    void aServerThatWasNeverHeardRetiresFromAClusterOfAnySize() {
        Membership grown = founders(1).adding(founders(2).members().getLast().withJoining(true));

        assertThat(grown.startingToRetire(1).retiring()).containsExactly(1);
        assertThatThrownBy(() -> grown.startingToRetire(0)).hasMessageContaining("fewer than three");
    }

    @Test
    void butNotWhileItIsToReplaceOneOfThree() {
        Membership replacing = founders(3)
                .adding(founders(4).members().getLast().withJoining(true))
                .startingToRetire(0);

        assertThatThrownBy(() -> replacing.startingToRetire(3)).hasMessageContaining("fewer than three");
    }

    private record Resumed(long brokenAtMillis, long controlResumedAtMillis) implements Groups {
        @Override
        public long resumedAtMillis(int group) {
            return controlResumedAtMillis;
        }

        @Override
        public CompletableFuture<byte[]> propose(int group, byte[] entry) {
            return CompletableFuture.failedFuture(new NotProposedException("no leader"));
        }

        @Override
        public boolean leads(int group) {
            return false;
        }

        @Override
        public OptionalInt leader(int group) {
            return OptionalInt.empty();
        }

        @Override
        public List<Integer> replicas(int group) {
            return List.of();
        }

        @Override
        public boolean hasQuorum(int group) {
            return false;
        }

        @Override
        public List<String> problems() {
            return List.of();
        }
    }

    private static MemberList listOf(Membership membership) {
        return new MemberList(membership.version(), membership.members());
    }

    private static Membership founders(int count) {
        List<Member> members = IntStream.range(0, count)
                .mapToObj(id -> new Member(id, "host-" + id, 7400, 7401))
                .toList();
        return new Membership(0, members, Set.of(), Set.of());
    }
}
