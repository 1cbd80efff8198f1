package io.tailwatch.transport;

import static io.tailwatch.transport.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One list of members has a restore or a move in its past. The other has none, and resumed later. */
class UndoneBreakTest {
    private static final long BROKEN_AT = 1_800_000_000_000L;
    private static final long WITH_BREAK = ListVersion.of(BROKEN_AT, BROKEN_AT) + 4;
    private static final long RESUMED_LATER = ListVersion.of(0, BROKEN_AT + 60_000);

    private final ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.MANUAL);
    private final List<Member> founders = config.members();
    private final List<Member> added =
            IntStream.range(3, 5).mapToObj(LocalNetworks::member).toList();
    private final List<Member> grown =
            Stream.concat(Stream.of(founders.getLast()), added.stream()).toList();
    private final LocalNetworks networks;

    UndoneBreakTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    @Test
    void volumesFromBeforeAMoveKeepTheirMembers() {
        start(founders, RESUMED_LATER, founders);
        networks.awaitAllUp();
        start(added, WITH_BREAK, grown);
        assertAllListTheFounders();
    }

    @Test
    void alsoIfTheyHaveAddedAServerSince() {
        List<Member> restored = Stream.concat(founders.stream(), Stream.of(LocalNetworks.member(5)))
                .toList();
        start(restored, RESUMED_LATER, restored);
        networks.awaitAllUp();
        start(added, WITH_BREAK, grown);

        await("one list", () -> lists().distinct().count() == 1);
        assertThat(lists()).allMatch(list -> list.members().equals(restored));
    }

    @Test
    void alsoIfALostServerIsAddedAgainBeforeItStarts() {
        List<Liveness> restored = start(founders, RESUMED_LATER, founders);
        List<Member> members = withJoiner(founders, added.getFirst());
        restored.forEach(server -> server.setMembers(RESUMED_LATER + 1, members));
        networks.awaitAllUp();
        Liveness lost = start(added.subList(0, 1), WITH_BREAK, grown).getFirst();

        await("one list", () -> restored.getFirst().memberList().equals(lost.memberList()));
        assertThat(lost.members()).isEqualTo(members);
    }

    @Test
    void aServerThatARestoredClusterAddedDoesNotRaiseTheLostList() {
        Member newest = LocalNetworks.member(5);
        List<Member> members =
                withJoiner(Stream.concat(founders.stream(), Stream.of(newest)).toList(), added.getFirst());
        assertTakesTheRestoredList(added.getFirst(), grown, newest, members);
    }

    @Test
    void norDoesOneThatTheLostHistoryHadRetired() {
        List<Member> members = Stream.concat(founders.stream(), added.stream()).toList();
        new MemberFile(networks.dataDir(0), config).save(new MemberList(4, members));
        assertTakesTheRestoredList(founders.getFirst(), founders, added.getLast(), members);
    }

    @Test
    void norDoesOneThatWasRetiredBeforeTheLostServerWasAdded() {
        List<Member> members =
                Stream.concat(founders.stream(), Stream.of(added.getFirst())).toList();
        Liveness lost = start(added.subList(1, 2), RESUMED_LATER, List.of(founders.getLast(), added.getLast()))
                .getFirst();
        ((FailureDetector) lost).offer(added.getFirst().id(), new MemberList(WITH_BREAK, members));
        assertThat(lost.members()).isEqualTo(members);
    }

    @Test
    void norDoesAMemberOfTheLostListThatARefilledServerHasOnlyJustLearntOf() {
        List<Member> members = withJoiner(founders, added.getLast());
        Liveness refilled = start(added.subList(0, 1), 0, founders).getFirst();
        refilled.setMembers(RESUMED_LATER, grown);
        ((FailureDetector) refilled).offer(added.getLast().id(), new MemberList(WITH_BREAK, members));
        assertThat(refilled.memberList()).isEqualTo(new MemberList(WITH_BREAK, members));
    }

    @Test
    void aRestoreKeepsItsMembersThoughTheLostHistoryResumedLater() {
        start(added, RESUMED_LATER, grown);
        start(founders, WITH_BREAK, founders);
        assertAllListTheFounders();
    }

    @Test
    void serversThatReplacedAllOthersAfterAMoveCountNoMajority() {
        start(founders, RESUMED_LATER, founders);
        networks.awaitAllUp();
        List<Liveness> lost = start(added, WITH_BREAK, added);
        await(
                "the end of the roll call",
                () -> lost.stream()
                        .allMatch(server ->
                                server.hasMajority() || server.members().equals(founders)));
        assertThat(lost).noneMatch(Liveness::hasMajority);
    }

    private void assertTakesTheRestoredList(
            Member lostServer, List<Member> lostMembers, Member caller, List<Member> members) {
        Liveness lost = start(List.of(lostServer), RESUMED_LATER, lostMembers).getFirst();
        start(List.of(caller), WITH_BREAK, members);
        await("a newer list", () -> lost.memberList().version() > RESUMED_LATER);
        assertThat(lost.memberList()).isEqualTo(new MemberList(WITH_BREAK, members));
    }

    private static List<Member> withJoiner(List<Member> members, Member joiner) {
        return new MemberList(
                        0,
                        Stream.concat(members.stream(), Stream.of(joiner.withJoining(true)))
                                .toList())
                .members();
    }

    private List<Liveness> start(List<Member> servers, long version, List<Member> members) {
        return servers.stream()
                .map(server -> {
                    new MemberFile(networks.dataDir(server.id()), config).save(new MemberList(version, members));
                    return networks.start(config, server).liveness();
                })
                .toList();
    }

    private void assertAllListTheFounders() {
        await("one list", () -> lists().distinct().count() == 1);
        assertThat(lists()).allMatch(list -> list.members().equals(founders));
    }

    private Stream<MemberList> lists() {
        return Stream.concat(founders.stream(), added.stream())
                .map(server -> networks.get(server.id()).liveness().memberList());
    }
}
