package io.tailwatch.transport;

import static io.tailwatch.transport.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Servers that hold the members of a history which a restore has given up. */
class RollCallTest {
    private static final long RESTORED_AT = 1_000;
    private static final long RESUMED_AT_MILLIS = 1_800_000_000_000L;

    private final ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.MANUAL);
    private final List<Member> added = servers(3, 7);
    private final LocalNetworks networks;

    RollCallTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    @Test
    void addedServersCountNoMajorityAmongThemselves() {
        remember(
                added,
                4,
                Stream.concat(config.members().stream(), added.stream()).toList());
        restore(config.members());
        assertLeftOut(added, config.members());
    }

    @Test
    void serversThatReplacedAllOthersAskTheFormerOnes() {
        List<Member> last = servers(7, 10);
        remember(last, 4, Stream.concat(added.stream(), last.stream()).toList());
        remember(last, 8, last);
        restore(added);
        assertLeftOut(last, added);
    }

    @Test
    void aRetiredServerFromItsBackupDoesNotTakeOverAClusterThatRuns() {
        List<Member> present = servers(3, 6);
        remember(present, 8, present);
        present.forEach(member -> networks.start(config, member));
        networks.awaitAllUp();
        assertKeepsItsMembers(networks.get(4).liveness(), present);
        List<Member> founder = config.members().subList(0, 1);
        remember(founder, RESTORED_AT, founder);
        networks.start(config, founder.getFirst());

        networks.stop(3);
        assertKeepsItsMembers(networks.start(config, present.getFirst()).liveness(), present);
    }

    @Test
    @ExpectedToFail(value = "their newer list passes for a restore", withExceptions = AssertionError.class)
    void retiredServersFromSnapshotsDoNotTakeOverAClusterThatRestarts() {
        List<Member> present = servers(3, 6);
        remember(present, 8, present);
        List<Member> retired = config.members();
        remember(retired, ListVersion.of(0, RESUMED_AT_MILLIS), retired);
        retired.forEach(member -> networks.start(config, member));
        networks.awaitAllUp();

        present.forEach(member -> networks.start(config, member));
        present.forEach(
                member -> assertKeepsItsMembers(networks.get(member.id()).liveness(), present));
    }

    private static void assertKeepsItsMembers(Liveness started, List<Member> members) {
        long until = System.nanoTime() + Duration.ofSeconds(5).toNanos();
        await("the end of its roll call", () -> {
            assertThat(started.members()).isEqualTo(members);
            return started.hasMajority() && System.nanoTime() - until > 0;
        });
    }

    @Test
    void aRunningServerLearnsThatItIsLeftOut() {
        List<Member> grown =
                Stream.concat(config.members().stream(), added.stream()).toList();
        grown.forEach(member -> networks.start(config, member).liveness().setMembers(4, grown));
        networks.awaitAllUp();

        config.members()
                .forEach(member -> networks.get(member.id()).liveness().setMembers(RESTORED_AT, config.members()));
        await(
                "the news",
                () -> added.stream()
                        .map(member -> networks.get(member.id()).liveness())
                        .allMatch(server -> server.members().equals(config.members()) && !server.hasMajority()));
    }

    @Test
    void foundersAreWhereTheConfigurationSays() {
        List<Member> beforeTheMove = servers(0, 3);
        config.members()
                .forEach(member -> networks.start(config, member).liveness().setMembers(RESTORED_AT, beforeTheMove));
        assertThat(networks.get(0).liveness().members()).isEqualTo(config.members());
        networks.awaitAllUp();
    }

    private void assertLeftOut(List<Member> servers, List<Member> restored) {
        List<Liveness> started = servers.stream()
                .map(member -> networks.start(config, member).liveness())
                .toList();
        await("the restored list", () -> {
            assertThat(started).noneMatch(Liveness::hasMajority);
            return started.stream().allMatch(server -> server.members().equals(restored));
        });
    }

    private void remember(List<Member> servers, long version, List<Member> members) {
        servers.forEach(
                server -> new MemberFile(networks.dataDir(server.id()), config).save(new MemberList(version, members)));
    }

    private void restore(List<Member> servers) {
        remember(servers, RESTORED_AT, servers);
        servers.forEach(member -> networks.start(config, member));
        networks.awaitAllUp();
    }

    private static List<Member> servers(int first, int end) {
        return IntStream.range(first, end).mapToObj(LocalNetworks::member).toList();
    }
}
