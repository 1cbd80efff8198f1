package io.tailwatch.gateway.http.connections;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.tailwatch.gateway.http.EventStream;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.request.RequestMemory;
import io.tailwatch.model.Schedule;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrowdTest {
    @Test
    void aCrowdThatWaitsForItsHandshakesHoldsUpNoLaterConnectionFromAnyAddress() {
        Arrivals<Channel> arrivals = new Arrivals<>();
        Channel earlierFromElsewhere = from("10.0.0.2");
        arrivals.add(earlierFromElsewhere, earlierFromElsewhere);
        Stream.generate(() -> from("10.0.0.1")).limit(100).forEach(each -> arrivals.add(each, each));
        Channel laterThroughTheSameProxy = from("10.0.0.1");
        arrivals.add(laterThroughTheSameProxy, laterThroughTheSameProxy);
        assertThat(arrivals.take()).isSameAs(laterThroughTheSameProxy);
        assertThat(arrivals.take()).isSameAs(earlierFromElsewhere);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
                "POST /v1/positions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99\r\n\r\n{"
            })
    void idleConnectionsGiveWayToNewOnesAndStreamsDoNot(String sentBeforeIdling) throws IOException {
        List<Socket> idle = new ArrayList<>();
        try (TestGateway api = new TestGateway(Schedule.MANUAL);
                EventStream stream = api.stream("/v1/feeds/a/results?from=0")) {
            while (idle.size() < TestGateway.MAX_CONNECTIONS + 50) {
                idle.add(new Socket(
                        InetAddress.getLoopbackAddress(), api.parts.self().httpPort()));
                idle.getLast().getOutputStream().write(sentBeforeIdling.getBytes(UTF_8));
            }
            try (Socket check = api.sendRaw("GET /healthz", new byte[0], 1)) {
                assertThat(new BufferedReader(new InputStreamReader(check.getInputStream(), UTF_8)).readLine())
                        .isEqualTo("HTTP/1.1 200 OK");
            }
            api.send("POST", "/v1/ticks/0/close", "").assertJson("{'tick':0}");
            assertThat(stream.nextSummary()).isEqualTo("0 []");
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void aStreamThatOpensBeforeTheListenerGoesOnIsNotIdle() {
        AtomicLong nanos = new AtomicLong();
        IdleConnections idle = new IdleConnections(nanos::get);
        var quickEventLoop = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext listener, Object accepted) {
                ((EmbeddedChannel) accepted)
                        .writeInbound(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
            }
        };
        new EmbeddedChannel(new ConnectionLimit(10, 1, false, idle), quickEventLoop)
                .writeInbound(new EmbeddedChannel(new OneAtATime(RequestMemory.ofThisProcess(), idle)));

        nanos.set(Duration.ofMinutes(1).toNanos());
        assertThat(idle.takeLongestIdle(1)).isEmpty();
    }

    @Test
    void theScarcerOfHeapAndDescriptorsLimitsConnections() {
        assertThat(ConnectionLimit.affordable(20_000, 72L << 20)).isEqualTo(921);
        assertThat(ConnectionLimit.affordable(20_000, 8L << 30)).isEqualTo(16_000);
        assertThat(ConnectionLimit.affordable(262_144, 8L << 30)).isEqualTo(80_000);
    }

    private static Channel from(String address) {
        return new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(InetAddress.ofLiteral(address), 1);
            }
        };
    }
}
