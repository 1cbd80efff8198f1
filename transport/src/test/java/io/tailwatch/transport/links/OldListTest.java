package io.tailwatch.transport.links;

import static io.tailwatch.transport.links.LocalNetworks.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whose list of members a server takes, when some disk is from an earlier time. */
class OldListTest {
    /** Release 0.4.0 raised the version to the time at each resume. */
    private static final long LEAPT = 1_800_000_000_000L;

    private final List<Member> servers =
            IntStream.range(0, 6).mapToObj(LocalNetworks::member).toList();
    private ClusterConfig config = foundedBy(3);
    private final LocalNetworks networks;

    OldListTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    @Test
    void retiredServersFromSnapshotsDoNotTakeOverAClusterThatRestarts() {
        List<Member> retired = servers.subList(0, 3);
        retired.forEach(member -> start(member, LEAPT, retired));
        networks.awaitAllUp();

        List<Member> present = servers.subList(3, 6);
        present.forEach(member -> start(member, 8, present));

        assertKeepsItsList(networks.get(0), present);
    }

    @Test
    void norIfOneOfTheirMembersStillServes() {
        Network retired = start(servers.get(0), LEAPT, servers.subList(0, 3));

        List<Member> present = servers.subList(2, 5);
        present.forEach(member -> start(member, 8, present));

        assertKeepsItsList(retired, present);
    }

    @Test
    void aServerThatWasAwayWhileAllTheOthersWereReplacedCatchesUp() {
        List<Member> present = List.of(servers.get(0), servers.get(3), servers.get(4));
        Liveness away = start(servers.get(0), 1, servers.subList(0, 3)).liveness();
        present.subList(1, 3).forEach(member -> start(member, 8, present));

        networks.awaitAllUp();
        assertThat(away.members()).isEqualTo(present);
    }

    @Test
    void aLoneFounderWithADiskFromBeforeItsClusterGrewStopsAtTheFirstCall() {
        config = foundedBy(1);
        Network founder = networks.start(config, servers.get(0), new Founding("one"));
        await("its majority", () -> founder.liveness().hasMajority());

        List<Member> grown = servers.subList(0, 3);
        Network other = start(servers.get(1), 4, grown);

        await("its stop", () -> !founder.liveness().hasMajority());
        assertThat(founder.divergenceCheck().whenTripped().getNow("")).contains("before the cluster grew");
        assertThat(founder.liveness().members()).hasSize(1);
        assertThat(other.liveness().hasMajority()).isFalse();
    }

    @Test
    void withAnEmptyDiskItJoins() {
        config = foundedBy(1);
        networks.start(config, servers.get(0));
        start(servers.get(1), 4, servers.subList(0, 3));

        networks.awaitAllUp();
    }

    private void assertKeepsItsList(Network retired, List<Member> present) {
        long until = System.nanoTime() + Duration.ofSeconds(2).toNanos();
        await("two seconds of beats", () -> {
            List<Liveness> others = present.stream()
                    .map(member -> networks.get(member.id()).liveness())
                    .toList();
            assertThat(others).allMatch(other -> other.members().equals(present));
            return others.stream().allMatch(Liveness::hasMajority) && System.nanoTime() - until > 0;
        });
        assertThat(retired.liveness().memberList().version()).isEqualTo(LEAPT);
    }

    private Network start(Member server, long version, List<Member> members) {
        new MemberFile(networks.dataDir(server.id()), config).save(new MemberList(version, members));
        return networks.start(config, server, new Founding("one"));
    }

    private ClusterConfig foundedBy(int count) {
        return new ClusterConfig(
                ClusterConfig.FORMAT, "test", servers.subList(0, count), 1, 6, Schedule.MANUAL, "cost");
    }
}
