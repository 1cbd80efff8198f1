package io.tailwatch.transport.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.CallFailedException;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.net.NetClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeersTest {
    private static final Duration LONG = Duration.ofSeconds(20);
    private static final byte[] PING = {1, 2, 3};

    private final ClusterConfig config = LocalNetworks.config(2, 1, 6, Schedule.WALL);
    private final Path folder;
    private final LocalNetworks networks;

    PeersTest(@TempDir Path folder) {
        this.folder = folder;
        networks = new LocalNetworks(folder);
    }

    @AfterEach
    void stop() {
        networks.close();
    }

    @Test
    void carriesMessagesOfEverySize() {
        start(0, "graph", null);
        start(1, "graph", null);
        assertEchoes();
    }

    @Test
    void aCallOutlivesAChangeOfZones() {
        Network caller = networks.start(config, config.members().get(0));
        var reply = new CompletableFuture<byte[]>();
        var arrived = new CompletableFuture<Void>();
        networks.start(config, config.members().get(1)).serve(Topic.PROBE, (_, _) -> {
            arrived.complete(null);
            return reply;
        });
        LocalNetworks.await(
                "a way for the call",
                () -> caller.call(1, Topic.PROBE, PING, Duration.ofMillis(200))
                        .handle((_, _) -> arrived.isDone())
                        .join());
        CompletableFuture<byte[]> call = caller.call(1, Topic.PROBE, PING, LONG);
        caller.call(1, Topic.ECHO, PING, LONG).join();

        caller.liveness()
                .setMembers(
                        1,
                        config.members().stream()
                                .map(member -> member.inZone("z" + member.id()))
                                .toList());
        caller.call(1, Topic.ECHO, PING, LONG).join();
        reply.complete(PING);
        assertThat(call.join()).isEqualTo(PING);
    }

    @Test
    void carriesThemOverMutualTls() throws IOException {
        CertificateAuthority.create(folder.resolve("keys"), "test");
        CertificateAuthority authority = CertificateAuthority.open(folder.resolve("keys"));
        Keys keys = issue(authority, config.members().get(0));
        start(0, "graph", keys);
        start(1, "graph", issue(authority, config.members().get(1)));
        assertEchoes();
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keys.key())))
                .isEqualTo("rw-------");
    }

    @Test
    void refusesACertificateFromAnotherAuthority() {
        Keys ours = issue(
                CertificateAuthority.create(folder.resolve("ours"), "test"),
                config.members().get(0));
        Keys foreign = issue(
                CertificateAuthority.create(folder.resolve("other"), "test"),
                config.members().get(1));
        start(0, "graph", ours);
        start(1, "graph", new Keys(ours.caCert(), foreign.cert(), foreign.key()));
        assertStrangers();
    }

    @Test
    void tellsASilentServerFromOneThatTlsRefuses() throws IOException {
        Member self = config.members().get(0);
        Member other = config.members().get(1);
        Keys ours = issue(CertificateAuthority.create(folder.resolve("ours"), "test"), self);
        NetClient client =
                networks.vertx(0).createNetClient(SocketOptions.dialling(InetAddress.getLoopbackAddress(), ours));
        Supplier<Throwable> dial = () -> client.connect(other.peerPort(), other.host())
                .toCompletionStage()
                .toCompletableFuture()
                .handle((_, failure) -> failure)
                .join();

        // The kernel accepts connections for a paused process.
        try (var _ = new ServerSocket(other.peerPort(), 1, InetAddress.getLoopbackAddress())) {
            assertThat(dial.get()).isInstanceOf(SSLException.class).matches(failure -> !Failures.isTlsRefusal(failure));
        }
        start(1, "graph", issue(CertificateAuthority.create(folder.resolve("other"), "test"), other));
        assertThat(dial.get()).matches(Failures::isTlsRefusal);
        // What a server meets when it wakes and answers callers that have given up.
        assertThat(Failures.isTlsRefusal(new SSLException("write failed", new IOException("Broken pipe"))))
                .isFalse();
    }

    @Test
    void refusesAServerWithoutTls() {
        start(
                0,
                "graph",
                issue(
                        CertificateAuthority.create(folder, "test"),
                        config.members().get(0)));
        start(1, "graph", null);
        assertStrangers();
    }

    @Test
    void refusesAnotherGraph() {
        start(0, "graph", null);
        start(1, "another graph", null);
        assertStrangers();
    }

    @Test
    void refusesAnotherNumberOfReplicas() {
        start(0, "graph", null);
        echo(networks.start(config.withReplicas(5), config.members().get(1)));
        assertStrangers();
    }

    @Test
    void refusesAnotherCluster() {
        start(0, "graph", null);
        var other = new ClusterConfig(1, "other", config.members(), 1, 6, Schedule.WALL, "cost");
        echo(networks.start(other, config.members().get(1)));
        assertStrangers();
    }

    @Test
    void saysWhetherARequestMayHaveArrived() {
        Peers caller = start(0, "graph", null);
        assertFails(caller.call(1, Topic.PROBE, PING, LONG), NotSentException.class);
        assertFails(caller.call(9, Topic.PROBE, PING, LONG), NotSentException.class);

        Peers callee = start(1, "graph", null);
        networks.awaitAllUp();
        assertFails(caller.call(1, Topic.REGION_DONE, PING, LONG), NotSentException.class);

        callee.serve(Topic.REGION_DONE, (_, _) -> CompletableFuture.failedFuture(new NotSentException("its own call")));
        assertFails(caller.call(1, Topic.REGION_DONE, PING, LONG), CallFailedException.class);
        assertFails(callee.call(1, Topic.REGION_DONE, PING, LONG), CallFailedException.class);

        var arrived = new AtomicInteger();
        callee.serve(Topic.REGION_DONE, (_, _) -> {
            arrived.incrementAndGet();
            return new CompletableFuture<>();
        });
        assertFails(caller.call(1, Topic.REGION_DONE, PING, Duration.ofMillis(20)), TimeoutException.class);
        CompletableFuture<byte[]> cutOff = caller.call(1, Topic.REGION_DONE, PING, LONG);
        LocalNetworks.await("arrival", () -> arrived.get() == 2);
        networks.stop(1);
        assertFails(cutOff, CallFailedException.class);
    }

    @Test
    void boundsWhatIsOutstanding() {
        Peers caller = start(0, "graph", null);
        start(1, "graph", null).serve(Topic.RESULTS, (_, _) -> new CompletableFuture<>());
        networks.awaitAllUp();
        byte[] large = new byte[8 << 20];
        for (int i = 0; i < 8; i++) {
            var _ = caller.call(1, Topic.RESULTS, large, LONG);
        }
        assertFails(caller.call(1, Topic.RESULTS, large, LONG), NotSentException.class);
        assertThat(caller.call(1, Topic.SAVE_POSITIONS, PING, LONG).join()).isEqualTo(PING);
    }

    @Test
    void namesAPortInUse() {
        start(0, "graph", null);
        Member taken = config.members().get(0);
        assertThatThrownBy(() -> networks.start(config, new Member(1, taken.host(), 1, taken.peerPort())))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(":" + taken.peerPort());
    }

    private void assertEchoes() {
        networks.awaitAllUp();
        var random = new SplittableRandom(1);
        var requests = new ArrayList<byte[]>();
        var replies = new ArrayList<CompletableFuture<byte[]>>();
        for (int i = 0; i < 200; i++) {
            byte[] request = new byte[i == 100 ? 20 << 20 : random.nextInt(1 << random.nextInt(18))];
            random.nextBytes(request);
            requests.add(request);
            Topic topic = i % 2 == 0 ? Topic.PROBE : Topic.SAVE_POSITIONS;
            replies.add(networks.get(0).call(i % 7 == 0 ? 0 : 1, topic, request, LONG));
        }
        for (int i = 0; i < requests.size(); i++) {
            assertThat(Arrays.equals(replies.get(i).join(), requests.get(i))).isTrue();
        }
    }

    private void assertStrangers() {
        for (int id = 0; id < 2; id++) {
            assertFails(networks.get(id).call(1 - id, Topic.PROBE, PING, LONG), NotSentException.class);
            assertThat(networks.get(id).liveness().hasMajority()).isFalse();
        }
    }

    private static void assertFails(CompletableFuture<byte[]> call, Class<? extends Throwable> type) {
        assertThatThrownBy(call::join).cause().isInstanceOf(type);
    }

    private Keys issue(CertificateAuthority authority, Member member) {
        return authority.issue(member, folder.resolve(member.id() + ".pem"), folder.resolve(member.id() + ".key"));
    }

    private Peers start(int id, String graph, @Nullable Keys keys) {
        return echo(networks.start(config, config.members().get(id), graph, keys, InstantSource.system()));
    }

    private static Peers echo(Network network) {
        network.serve(Topic.PROBE, (_, request) -> CompletableFuture.completedFuture(request));
        network.serve(Topic.SAVE_POSITIONS, (_, request) -> CompletableFuture.completedFuture(request));
        return network;
    }
}
