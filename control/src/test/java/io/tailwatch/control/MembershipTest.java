package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void anEarlierReleasesReconciliationsApplyAsTheyDid() {
        Membership three = founders(3);
        Membership leapt = three.reconciled(new Command.ReconcileMembers(0, three.members(), 2_000));
        assertThat(leapt).isEqualTo(new Membership(2_000, three.members(), Set.of(), Set.of()));
        assertThat(leapt.reconciled(new Command.ReconcileMembers(2_000, List.of(), 2_000)))
                .isEqualTo(leapt);

        List<Member> heard = founders(4).members().subList(1, 4);
        assertThat(leapt.reconciled(new Command.ReconcileMembers(2_005, heard, 2_000)))
                .isEqualTo(new Membership(2_006, heard, Set.of(), Set.of(0)));
    }

    @Test
    void aClusterOfOneRefusesToGrowButReplaysItsGrowth() {
        Member second = founders(2).members().getLast().withJoining(true);
        Member third = founders(3).members().getLast();
        assertThat(founders(1).objectionToAdding(second).orElse("")).contains("--standby-of", "--restore");

        Membership growing = founders(1).adding(second);
        assertThat(growing.objectionToAdding(third)).isPresent();
        assertThat(growing.counting(1).objectionToAdding(third)).isEmpty();
    }

    @Test
    void aServerThatIsStillRetiringIsNotAddedAgain() {
        Membership four = founders(4);
        Member last = four.members().getLast();
        assertThat(four.objectionTo(last)).isEmpty();
        assertThat(four.startingToRetire(3, 3).objectionTo(last).orElse("")).contains("is retiring");
    }

    @Test
    void aServerThatWasNeverHeardRetiresFromAClusterOfAnySize() {
        Membership grown = founders(1).adding(founders(2).members().getLast().withJoining(true));

        assertThat(grown.startingToRetire(1, 3).retiring()).containsExactly(1);
        assertThatThrownBy(() -> grown.startingToRetire(0, 3)).hasMessageContaining("fewer than three");
        assertThatThrownBy(() -> grown.startingToRetire(0, 5)).hasMessageContaining("fewer than five");
    }

    @Test
    void butNotWhileItIsToReplaceOneOfThree() {
        Membership replacing = founders(3)
                .adding(founders(4).members().getLast().withJoining(true))
                .startingToRetire(0, 3);

        assertThatThrownBy(() -> replacing.startingToRetire(3, 3)).hasMessageContaining("fewer than three");
    }

    @Test
    void fiveReplicasNeedFiveServersThatStayAndThenKeepThem() {
        Membership joined = founders(4).adding(founders(5).members().getLast().withJoining(true));
        for (Membership few : List.of(founders(4), joined, founders(5).startingToRetire(0, 3))) {
            assertThatThrownBy(() -> few.withReplicas(5)).hasMessageContaining("not 4");
        }

        Membership five = founders(5).withReplicas(5);
        assertThat(five.list()).isEqualTo(new MemberList(1, five.members(), 5));
        assertThat(five.withReplicas(5)).isEqualTo(five);
        assertThatThrownBy(() -> five.startingToRetire(0, 3)).hasMessageContaining("fewer than five");
        assertThat(five.withReplicas(3).startingToRetire(0, 5).removing(0).replicas())
                .isEqualTo(3);
    }

    private static Membership founders(int count) {
        List<Member> members = IntStream.range(0, count)
                .mapToObj(id -> new Member(id, "host-" + id, 7400, 7401))
                .toList();
        return new Membership(0, members, Set.of(), Set.of());
    }
}
