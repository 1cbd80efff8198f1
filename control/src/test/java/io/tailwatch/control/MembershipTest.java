package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void theFoundersListLeapsOnceToTheTimeOfARestoreOrAStart() {
        Membership founders = founders(3);
        assertThat(resumed(founders, 1_000, 2_000).version()).isEqualTo(2_000);

        Membership started = resumed(founders, 3_000, 0);
        assertThat(started).isEqualTo(new Membership(3_000, founders.members(), Set.of(), Set.of()));
        assertThat(started.reconciliation(listOf(started), 2_990, 2_000)).isEmpty();
    }

    @Test
    void aLoneServerOutdatesOthersOnlyAfterARestore() {
        Membership lone = founders(1);
        assertThat(lone.reconciliation(listOf(lone), 3_000, 0)).isEmpty();
        assertThat(resumed(lone, 3_000, 2_000).version()).isEqualTo(2_000);
    }

    @Test
    void aServerThatIsStillRetiringIsNotAddedAgain() {
        Membership four = founders(4);
        Member last = four.members().getLast();
        assertThat(four.objectionTo(last)).isEmpty();
        assertThat(four.startingToRetire(3).objectionTo(last).orElse("")).contains("is retiring");
    }

    private static Membership resumed(Membership from, long startedAtMillis, long brokenAtMillis) {
        return from.reconciled(
                (Command.ReconcileMembers) from.reconciliation(listOf(from), startedAtMillis, brokenAtMillis)
                        .orElseThrow());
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
