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

/** A cluster grew from one server to two, and starts from its disks with the founder at a new address. */
class MovedClusterTest {
    private final ClusterConfig config = LocalNetworks.config(1, 1, 6, Schedule.MANUAL);
    private final MemberList saved = new MemberList(2, List.of(LocalNetworks.member(0), LocalNetworks.member(1)));
    private final LocalNetworks networks;

    MovedClusterTest(@TempDir Path folder) {
        networks = new LocalNetworks(folder);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    @Test
    void startsIfTheAddedServerKeepsItsAddress() {
        startWith(saved.members().getLast());
        networks.awaitAllUp();
    }

    @Test
    @ExpectedToFail(value = "the founder dials the address in the saved list", withExceptions = AssertionError.class)
    void startsIfTheAddedServerMovesToo() {
        List<Liveness> servers = startWith(LocalNetworks.member(1));
        long until = System.nanoTime() + Duration.ofSeconds(5).toNanos();
        await("a majority", () -> servers.stream().allMatch(Liveness::hasMajority) || System.nanoTime() - until > 0);
        assertThat(servers.stream().map(Liveness::hasMajority)).containsOnly(true);
    }

    private List<Liveness> startWith(Member added) {
        return Stream.of(config.members().getFirst(), added)
                .map(server -> {
                    new MemberFile(networks.dataDir(server.id()), config).save(saved);
                    return networks.start(config, server).liveness();
                })
                .toList();
    }
}
