package io.tailwatch.transport.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.tls.AuthoritySockets;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedAuthorityTest {
    private final ClusterConfig config = LocalNetworks.config(3, 1, 6, Schedule.WALL);
    private final Path folder;

    DroppedAuthorityTest(@TempDir Path folder) {
        this.folder = folder;
    }

    /** Server 2 stands for a thief, who trusts both authorities and keeps the old key. */
    @Test
    void aStolenKeysOpenLinksEndAndTheRenewedServersGoOn() throws IOException {
        var old = CertificateAuthority.create(folder, "test");
        try (var networks = new LocalNetworks(folder)) {
            List<KeyFiles> files = new ArrayList<>();
            for (Member member : config.members()) {
                Keys keys = issue(old, member.id());
                Network network = networks.start(config, member, "graph", keys, InstantSource.system());
                network.serve(Topic.PROBE, (_, request) -> CompletableFuture.completedFuture(request));
                files.add(new KeyFiles(keys));
                files.getLast().onChange(network::useKeys);
            }
            networks.awaitAllUp();
            var successor = CertificateAuthority.addSuccessor(folder, "test", CertificateAuthority.LIFETIME);
            files.forEach(KeyFiles::reread);
            var _ = issue(successor, 0);
            var _ = issue(successor, 1);
            files.forEach(KeyFiles::reread);
            LocalNetworks.await("both ways", () -> reaches(networks, 2, 0) && reaches(networks, 0, 2));

            successor.dropOthers();
            files.subList(0, 2).forEach(KeyFiles::reread);

            for (int renewed = 0; renewed < 2; renewed++) {
                assertThat(reaches(networks, 2, renewed)).isFalse();
                assertThat(reaches(networks, renewed, 2)).isFalse();
            }
            LocalNetworks.await("the others", () -> reaches(networks, 0, 1) && reaches(networks, 1, 0));
        }
    }

    @Test
    void soDoCallsToAnotherCluster() throws IOException {
        var files = new KeyFiles(issue(CertificateAuthority.create(folder, "test"), 0));
        AuthoritySockets sockets = files.sockets(null);
        try (var other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                var plain = new Socket(other.getInetAddress(), other.getLocalPort());
                var _ = sockets.createSocket(plain, "other", other.getLocalPort(), true)) {
            var successor = CertificateAuthority.addSuccessor(folder, "test", CertificateAuthority.LIFETIME);
            var _ = issue(successor, 0);
            files.reread();
            assertThat(plain.isClosed()).isFalse();

            successor.dropOthers();
            files.reread();

            assertThat(plain.isClosed()).isTrue();
            assertThatThrownBy(() -> sockets.createSocket(plain, "other", 1, true))
                    .hasMessageContaining("dropped");
            assertThat(files.sockets(null)).isNotSameAs(sockets);
        }
    }

    private Keys issue(CertificateAuthority authority, int id) {
        return authority.issue(config.members().get(id), folder.resolve(id + ".pem"), folder.resolve(id + ".key"));
    }

    private static boolean reaches(LocalNetworks networks, int from, int to) {
        return networks.get(from)
                .call(to, Topic.PROBE, new byte[1], Duration.ofSeconds(5))
                .handle((_, failure) -> failure == null)
                .join();
    }
}
