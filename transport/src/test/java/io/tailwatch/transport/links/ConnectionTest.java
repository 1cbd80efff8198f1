package io.tailwatch.transport.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelConfig;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Vertx;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetServer;
import io.vertx.core.net.NetSocket;
import java.net.InetAddress;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionTest implements Connection.Listener {
    @Test
    void closingUnderTlsDoesNotWaitForAPeerThatReadsNothing(@TempDir Path folder) {
        ClusterConfig config = LocalNetworks.config(1, 1, 6, Schedule.WALL);
        Member member = config.members().getFirst();
        Keys keys = CertificateAuthority.create(folder, "test")
                .issue(member, folder.resolve("server.pem"), folder.resolve("server.key"));
        InetAddress own = InetAddress.getLoopbackAddress();
        try (var networks = new LocalNetworks(folder)) {
            Vertx vertx = networks.vertx(0);
            NetServer server = vertx.createNetServer(SocketOptions.listening(own, member.peerPort(), keys));
            NetClient client =
                    vertx.createNetClient(SocketOptions.dialling(own, keys).setConnectTimeout(30_000));
            server.connectHandler(NetSocket::pause).listen().await();
            var socket = (NetSocketInternal)
                    client.connect(member.peerPort(), member.host()).await();
            var staysOpen = new CompletableFuture<Boolean>();
            socket.channelHandlerContext().executor().execute(() -> {
                var connection = new Connection(vertx, socket, Hello.of(config, "graph", 0), new Founding(null), this);
                socket.writeMessage(Unpooled.wrappedBuffer(new byte[32 << 20]));
                connection.close();
                staysOpen.complete(socket.channelHandlerContext().channel().isOpen());
            });
            assertThat(staysOpen.join()).isFalse();
        }
    }

    @Test
    void aLostPacketIsRepeatedSoonerWhereTheKernelAllows(@TempDir Path folder) {
        ClusterConfig config = LocalNetworks.config(1, 1, 6, Schedule.WALL);
        Member member = config.members().getFirst();
        try (var networks = new LocalNetworks(folder)) {
            Vertx vertx = networks.vertx(0);
            NetServer server = vertx.createNetServer();
            NetClient client = vertx.createNetClient();
            server.connectHandler(_ -> {})
                    .listen(member.peerPort(), member.host())
                    .await();
            var trial = (NetSocketInternal)
                    client.connect(member.peerPort(), member.host()).await();
            assumeThat(Retransmission.hasten(trial.channelHandlerContext().channel()))
                    .isTrue();
            var socket = (NetSocketInternal)
                    client.connect(member.peerPort(), member.host()).await();

            var micros = new CompletableFuture<Integer>();
            socket.channelHandlerContext().executor().execute(() -> {
                var _ = new Connection(vertx, socket, Hello.of(config, "graph", 0), new Founding(null), this);
                micros.complete(
                        socket.channelHandlerContext().channel().config().getOption(Retransmission.LEAST_TIMEOUT));
            });

            assertThat(micros.join()).isEqualTo(Retransmission.LEAST_TIMEOUT_MICROS);
        }
    }

    @Test
    void theKernelTellsAndTakesWhatPacingNeeds(@TempDir Path folder) {
        Member member = LocalNetworks.config(1, 1, 6, Schedule.WALL).members().getFirst();
        try (var networks = new LocalNetworks(folder)) {
            Vertx vertx = networks.vertx(0);
            assumeThat(vertx.isNativeTransportEnabled()).isTrue();
            NetServer server = vertx.createNetServer();
            NetClient client = vertx.createNetClient();
            server.connectHandler(NetSocket::pause)
                    .listen(member.peerPort(), member.host())
                    .await();
            var socket = (NetSocketInternal)
                    client.connect(member.peerPort(), member.host()).await();
            ChannelConfig config = socket.channelHandlerContext().channel().config();
            IntUnaryOperator info = at ->
                    config.getOption(Pacing.INFO).order(ByteOrder.nativeOrder()).getInt(at);

            assertThat(config.setOption(Pacing.ALGORITHM, Pacing.name("reno"))).isTrue();
            assertThat(config.getOption(Pacing.ALGORITHM)).isEqualTo(Pacing.name("reno"));
            assertThat(info.applyAsInt(Pacing.LEAST_ROUND_TRIP_MICROS)).isPositive();
            assertThat(info.applyAsInt(Pacing.UNSENT_BYTES)).isZero();

            var _ = socket.writeMessage(Unpooled.wrappedBuffer(new byte[32 << 20]));
            LocalNetworks.await("a backlog", () -> info.applyAsInt(Pacing.UNSENT_BYTES) > 0);
            assertThat(info.applyAsInt(Pacing.SENT_PACKETS)).isPositive();
            var _ = socket.channelHandlerContext().channel().close();
        }
    }

    @Override
    public boolean greeted(Connection connection, Hello theirs) {
        return true;
    }

    @Override
    public void receive(Connection connection, Frame frame) {}

    @Override
    public void closed(Connection connection) {}
}
