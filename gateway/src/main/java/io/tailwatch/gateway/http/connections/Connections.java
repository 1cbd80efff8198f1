package io.tailwatch.gateway.http.connections;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.tailwatch.gateway.http.request.RequestMemory;
import io.tailwatch.gateway.streams.Sink;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.transport.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the gateway needs of the sockets beneath Vert.x. */
public final class Connections {
    private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

    private Connections() {}

    /** Only its transport sees the listening socket, and so a connection that has not finished its TLS handshake. */
    public static Transport limitedBy(ConnectionLimit limit) {
        var sockets = Epoll.isAvailable()
                ? new EpollTransport() {
                    @Override
                    public IoHandlerFactory ioHandlerFactory() {
                        return EpollIoHandler.newFactory(0, ReadTogether::new);
                    }

                    @Override
                    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap server) {
                        super.configure(config, domainSocket, server.handler(limit));
                        // Otherwise the kernel takes megabytes for a client that reads nothing.
                        server.childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, 2L * Sink.SLICE_BYTES);
                    }
                }
                : new NioTransport() {
                    @Override
                    public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap server) {
                        super.configure(config, domainSocket, server.handler(limit));
                    }
                };
        return new TransportInternal("gateway", true, null, sockets);
    }

    public static void prepare(HttpConnection connection, RequestMemory memory, IdleConnections idle) {
        connection.exceptionHandler(failure -> LOG.debug("A client's connection broke", failure));
        ChannelHandlerContext vertx = ((ConnectionBase) connection).channelHandlerContext();
        LargeHeads heads = new LargeHeads(memory);
        String decoder = vertx.pipeline().context(HttpRequestDecoder.class).name();
        vertx.pipeline()
                .addBefore(decoder, null, heads.beforeDecoder())
                .addAfter(decoder, null, heads.afterDecoder())
                .addBefore(vertx.name(), null, new HalfClosure())
                .addBefore(vertx.name(), null, new OneAtATime(memory, idle));
    }

    public static Channel channelOf(HttpConnection connection) {
        return ((ConnectionBase) connection).channel();
    }

    /** An orderly close would wait for the unread bytes, so this one goes past every handler, that of TLS too. */
    static void breakOff(Channel connection) {
        ChannelHandlerContext first = connection.pipeline().firstContext();
        if (first != null) {
            var _ = first.close();
        }
    }

    public static void breakOff(HttpConnection connection) {
        breakOff(channelOf(connection));
    }
}
