package io.tailwatch.transport.links;

import io.netty.buffer.ByteBuf;
import io.vertx.core.internal.net.NetSocketInternal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Writes a socket's frames in order, a piece in each turn of the loop. Heartbeats share that loop, and must not wait while a
 * region's paths or a snapshot are copied and encrypted. Network thread only.
 */
final class FrameWriter {
    /** About a millisecond's work. */
    static final int TURN_BYTES = 1 << 20;

    private final NetSocketInternal socket;
    private final Queue<Frame> unsent = new ArrayDeque<>();

    /** Of the first frame's body. */
    private int written;

    FrameWriter(NetSocketInternal socket) {
        this.socket = socket;
    }

    void write(Frame frame) {
        unsent.add(frame);
        if (unsent.size() == 1) {
            takeTurn();
        }
    }

    void dropUnsent() {
        unsent.clear();
    }

    private void takeTurn() {
        for (int room = TURN_BYTES; room > 0 && !unsent.isEmpty(); ) {
            ByteBuf piece = takePiece(unsent.element(), room);
            room -= piece.readableBytes();
            socket.writeMessage(piece);
        }
        if (!unsent.isEmpty()) {
            // Unlike a plain task, this waits until the timers and the other sockets have had their turn.
            var _ = socket.channelHandlerContext().executor().schedule(this::takeTurn, 0, TimeUnit.NANOSECONDS);
        }
    }

    @SuppressWarnings("EnumOrdinal")
    private ByteBuf takePiece(Frame frame, int mostBytes) {
        int length = Math.min(mostBytes, frame.body().length - written);
        ByteBuf piece = socket.channelHandlerContext().alloc().directBuffer(Frame.HEADER_BYTES + length);
        if (written == 0) {
            piece.writeInt(frame.body().length)
                    .writeByte(frame.kind().ordinal())
                    .writeByte(frame.topic().ordinal())
                    .writeInt(frame.call());
        }
        piece.writeBytes(frame.body(), written, length);
        written += length;
        if (written == frame.body().length) {
            unsent.remove();
            written = 0;
        }
        return piece;
    }
}
