package io.tailwatch.transport.links;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.vertx.core.Vertx;
import io.vertx.core.internal.net.NetSocketInternal;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetServer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameWriterTest {
    private static final int BYTES = 32 << 20;

    @Test
    void aTimerThatIsDueDoesNotWaitForALargeFrame(@TempDir Path folder) {
        try (var networks = new LocalNetworks(folder)) {
            Vertx vertx = networks.vertx(0);
            var received = new AtomicLong();
            NetServer server = vertx.createNetServer()
                    .connectHandler(socket -> socket.handler(bytes -> received.addAndGet(bytes.length())))
                    .listen(LocalNetworks.freePort(), "127.0.0.1")
                    .await();
            NetClient client = vertx.createNetClient();
            var socket = (NetSocketInternal)
                    client.connect(server.actualPort(), "127.0.0.1").await();
            AtomicLong written = countWrites(socket);
            var writtenAtTheTimer = new CompletableFuture<Long>();
            var loop = socket.channelHandlerContext().executor();
            loop.execute(() -> {
                new FrameWriter(socket).write(Frame.note(Frame.Kind.BEAT, new byte[BYTES]));
                var _ = loop.schedule(() -> writtenAtTheTimer.complete(written.get()), 0, TimeUnit.NANOSECONDS);
            });

            assertThat(writtenAtTheTimer.join()).isLessThan(3L * FrameWriter.TURN_BYTES);
            LocalNetworks.await("the whole frame", () -> received.get() == Frame.HEADER_BYTES + BYTES);
            // This also keeps them until now: Vert.x closes what is garbage.
            client.close().await();
            server.close().await();
        }
    }

    private static AtomicLong countWrites(NetSocketInternal socket) {
        var written = new AtomicLong();
        socket.channelHandlerContext().pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                written.addAndGet(((ByteBuf) message).readableBytes());
                var _ = context.write(message, promise);
            }
        });
        return written;
    }
}
