package io.tailwatch.transport.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.ListenAddress;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.Keys;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressesTest {
    /** Each spelling is new to the JDK's cache, and is in every hosts file for a resolver that does not ask ours. */
    @Test
    void noNameIsLookedUpOnTheNetworkThread(@TempDir Path folder) {
        List<String> names = List.of("Localhost", "lOcalhost", "loCalhost");
        names.forEach(name -> TestNames.ADDRESSES.put(name, "127.0.0.1"));
        List<Member> members = names.stream()
                .map(name -> new Member(names.indexOf(name), name, 0, LocalNetworks.freePort()))
                .toList();
        var config = new ClusterConfig(ClusterConfig.FORMAT, "test", members, 1, 6, Schedule.WALL, "cost");
        var authority = CertificateAuthority.create(folder, "test");
        try (var networks = new LocalNetworks(folder)) {
            for (Member member : members) {
                Keys keys = authority.issue(
                        member, folder.resolve(member.id() + ".pem"), folder.resolve(member.id() + ".key"));
                networks.start(config, member, "graph", keys, InstantSource.system());
            }
            networks.awaitAllUp();
        }
        assertThat(TestNames.ASKING_THREADS).isNotEmpty().noneMatch(thread -> thread.contains("eventloop"));
    }

    @Test
    void aServerListensEverywhereIfCallersCannotArriveAtItsHost() {
        TestNames.ADDRESSES.put("debian.test", "127.0.1.1");
        TestNames.ADDRESSES.put("beside.test", "127.0.1.2");
        TestNames.ADDRESSES.put("far.test", "192.0.2.7");

        assertThat(listensOn("debian.test", "far.test")).isEqualTo("0.0.0.0");
        assertThat(listensOn("debian.test")).isEqualTo("0.0.0.0");
        assertThat(listensOn("far.test", "debian.test")).as("behind NAT").isEqualTo("0.0.0.0");
        assertThat(listensOn("unknown.test", "far.test")).isEqualTo("0.0.0.0");
        assertThat(listensOn("debian.test", "beside.test")).as("one machine").isEqualTo("debian.test");
        assertThat(listensOn("127.0.0.1")).isEqualTo("127.0.0.1");
        assertThat(listensOn("localhost")).isEqualTo("localhost");
    }

    @Test
    void withoutKeysAServerStaysOnLoopback() {
        TestNames.ADDRESSES.put("debian.test", "127.0.1.1");
        var self = new Member(0, "debian.test", 7400, 7401);

        assertThat(ListenAddress.of(self, List.of(self), null, false)).isEqualTo(self);
        assertThat(ListenAddress.of(self, List.of(self), "127.0.0.9", true).host())
                .isEqualTo("127.0.0.9");
        assertThatThrownBy(() -> ListenAddress.of(self, List.of(self), "0.0.0.0", false))
                .hasMessageContaining("needs keys and tokens");
    }

    private static String listensOn(String... hosts) {
        List<Member> members = Stream.of(hosts)
                .map(host -> new Member(List.of(hosts).indexOf(host), host, 7400, 7401))
                .toList();
        return ListenAddress.of(members.getFirst(), members, null, true).host();
    }
}
