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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(value = "only an id above all of ours shows an undone break", withExceptions = AssertionError.class)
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
