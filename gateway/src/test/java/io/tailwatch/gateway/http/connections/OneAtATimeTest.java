package io.tailwatch.gateway.http.connections;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.tailwatch.gateway.http.request.RequestMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OneAtATimeTest {
    private final AtomicLong nanos = new AtomicLong();
    private final IdleConnections idle = new IdleConnections(nanos::get);
    private final EmbeddedChannel connection = new EmbeddedChannel(new OneAtATime(new RequestMemory(1 << 20), idle));

    private boolean givesWay() {
        nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        return idle.takeLongestIdle(1).contains(connection);
    }

    private void ask() {
        connection.pipeline().fireChannelRead(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
        connection.pipeline().fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
    }

    @Test
    void aConnectionThatIsOwedAReplyKeepsItsPlace() {
        ask();
        assertThat(givesWay()).isFalse();
    }

    @Test
    void oneThatWasAnsweredAtOnceIsIdle() {
        connection.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext handler, Object message) {
                if (message instanceof HttpRequest) {
                    var _ = handler.write(
                            new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.TOO_MANY_REQUESTS));
                }
            }
        });
        ask();
        assertThat(givesWay()).isTrue();
    }

    @Test
    void aConnectionIsNotIdleWhileItsReplyHasYetToBegin() {
        List<Object> events = new ArrayList<>();
        var connection = new EmbeddedChannel(
                new OneAtATime(new RequestMemory(1 << 20), new IdleConnections(() -> 0)),
                new ChannelInboundHandlerAdapter() {
                    @Override
                    public void userEventTriggered(ChannelHandlerContext context, Object event) {
                        events.add(event);
                    }
                });
        connection.writeInbound(
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/positions?from=9"));
        connection.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
        assertThat(events).isEmpty();

        connection.writeOutbound(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));
        connection.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
        assertThat(events).hasSize(1);
    }
}
