package io.tailwatch.transport.links;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that has grown starts from its disks at new addresses. */
class MovedClusterTest {
    private final ClusterConfig config = LocalNetworks.config(2, 1, 6, Schedule.MANUAL);
    private final Member first = LocalNetworks.member(2);
    private final Member moved = LocalNetworks.member(2);
    private final MemberList saved =
            new MemberList(2, List.of(LocalNetworks.member(0), LocalNetworks.member(1), first));
    private final LocalNetworks networks;

    MovedClusterTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    @Test
    void foundersAreWhereTheConfigurationSays() {
        startAll(first, List.of());
        networks.awaitAllUp();
    }

    @Test
    void anAddedServerIsWhereItsFileSays() {
        startAll(moved, List.of(moved));
        networks.awaitAllUp();

        // The control group goes on with the address at which it was added.
        networks.get(0).liveness().setMembers(3, saved.members());
        assertThat(networks.get(0).liveness().members()).contains(moved);
    }

    @Test
    void theFileOfARefusedAdditionDrawsNoCallsAway() {
        Liveness founder = start(config.members().getFirst(), List.of(LocalNetworks.member(3)));
        Member added = LocalNetworks.member(3);

        founder.setMembers(3, List.of(config.members().getFirst(), added));

        assertThat(founder.members()).contains(added);
    }

    @Test
    void anAddressThatAnEarlierReleaseFoundHoldsUntilAFileOverrulesIt() throws IOException {
        Path raft = networks.dataDir(0).resolve("raft");
        new MemberFile(networks.dataDir(0), config).save(new MemberList(1, List.of(moved)));
        Files.move(raft.resolve("members.json"), raft.resolve("moved-servers.json"));
        assertThat(start(config.members().getFirst(), List.of()).members()).contains(moved);

        networks.stop(0);
        startAll(first, List.of(first));
        networks.awaitAllUp();
    }

    private void startAll(Member added, List<Member> described) {
        config.members().forEach(founder -> start(founder, described));
        start(added, described);
    }

    private Liveness start(Member server, List<Member> described) {
        new MemberFile(networks.dataDir(server.id()), config).save(saved);
        return networks.start(config, server, new Founding("one"), described).liveness();
    }
}
