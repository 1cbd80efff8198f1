package io.tailwatch.transport;

import static io.tailwatch.transport.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster grew from one server, and starts from its disks with the founder at a new address. */
class MovedClusterTest {
    private final ClusterConfig config = LocalNetworks.config(1, 1, 6, Schedule.MANUAL);
    private final Member founder = config.members().getFirst();
    private final MemberList saved = new MemberList(2, List.of(LocalNetworks.member(0), LocalNetworks.member(1)));
    private final LocalNetworks networks;
    private final LocalNetworks copies;

    MovedClusterTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
        copies = new LocalNetworks(folder.resolve("copies"));
    }

    @AfterEach
    void stop() {
        networks.close();
        copies.close();
    }

    @Test
    void startsIfTheAddedServerKeepsItsAddress() {
        start(networks, saved, founder, saved.members().getLast());
        networks.awaitAllUp();
    }

    @Test
    void startsIfTheAddedServerMovesToo() {
        start(networks, saved, founder, LocalNetworks.member(1));
        networks.awaitAllUp();
    }

    @Test
    void addedServersFindEachOtherAndRememberWhere() {
        var three = new MemberList(2, List.of(founder, LocalNetworks.member(1), LocalNetworks.member(2)));
        List<Member> moved = List.of(founder, LocalNetworks.member(1), LocalNetworks.member(2));
        List<Liveness> servers = start(networks, three, moved.toArray(Member[]::new));
        networks.awaitAllUp();
        await("the addresses", () -> servers.stream().map(Liveness::members).allMatch(moved::equals));

        // The control group goes on with the addresses at which they were added.
        servers.forEach(server -> server.setMembers(3, three.members()));
        assertThat(servers).allMatch(server -> server.members().equals(moved));
        await(
                "the file",
                () -> new MemberFile(networks.dataDir(0), config).moved().size() == 2);
        moved.forEach(member -> networks.stop(member.id()));
        Liveness restarted = networks.start(config, founder).liveness();
        restarted.setMembers(4, three.members());
        assertThat(restarted.members()).isEqualTo(moved);
    }

    @Test
    void serversThatReplacedTheFounderGoByTheirFiles() {
        var replaced = new MemberList(4, List.of(LocalNetworks.member(1), LocalNetworks.member(2)));
        List<Member> moved = List.of(LocalNetworks.member(1), LocalNetworks.member(2));
        for (Member server : moved) {
            new MemberFile(networks.dataDir(server.id()), config).save(replaced);
            networks.start(config, server, moved);
        }
        networks.awaitAllUp();
    }

    @Test
    void aSecondCopyDrawsNoCallsAway() {
        List<Member> members = List.of(founder, LocalNetworks.member(1), LocalNetworks.member(2));
        var list = new MemberList(2, members);
        Liveness running = start(networks, list, members.toArray(Member[]::new)).getFirst();
        networks.awaitAllUp();

        // Not even while the true one is down, and another restarts.
        networks.stop(2);
        networks.stop(1);
        await("no majority", () -> !running.hasMajority());
        Liveness restarted = networks.start(config, members.get(1)).liveness();
        Liveness copy = start(copies, list, LocalNetworks.member(2)).getFirst();
        long until = System.nanoTime() + Duration.ofSeconds(4).toNanos();
        await("the end of the roll call", () -> System.nanoTime() - until > 0);
        assertThat(List.of(running.members(), restarted.members())).containsOnly(members);
        assertThat(copy.hasMajority()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "a moved address outlives a restore", withExceptions = AssertionError.class)
    void aServerThatWasNotRestoredFindsOneThatIsBackAtItsFirstAddress() {
        List<Member> members = List.of(founder, LocalNetworks.member(1), LocalNetworks.member(2));
        var list = new MemberList(2, members);
        List<Liveness> restored = start(networks, list, founder, members.get(1));
        await("a majority", () -> restored.stream().allMatch(Liveness::hasMajority));
        long servedUntil = System.nanoTime() + Duration.ofSeconds(1).toNanos();
        await("a while of service", () -> System.nanoTime() - servedUntil > 0);

        new MemberFile(networks.dataDir(2), config).saveMoved(List.of(LocalNetworks.member(1)));
        Liveness late = start(networks, list, members.get(2)).getFirst();
        long until = System.nanoTime() + Duration.ofSeconds(6).toNanos();
        await("the end of the search", () -> System.nanoTime() - until > 0);
        assertThat(late.members()).isEqualTo(members);
    }

    private List<Liveness> start(LocalNetworks machines, MemberList list, Member... servers) {
        return Stream.of(servers)
                .map(server -> {
                    new MemberFile(machines.dataDir(server.id()), config).save(list);
                    return machines.start(config, server).liveness();
                })
                .toList();
    }
}
