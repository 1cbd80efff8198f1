package io.tailwatch.gateway.http.request;

import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;

/** A request's whole body, in the pieces in which it came. It lets go of each once that has been read. */
public final class Body extends InputStream {
    private final Queue<Buffer> pieces;
    private int readOfFirst;
    private int left;

    Body(Collection<Buffer> pieces) {
        this.pieces = new ArrayDeque<>(pieces);
        for (Buffer piece : this.pieces) {
            left += piece.length();
        }
    }

    public static Body of(byte[] bytes) {
        return new Body(List.of(BufferInternal.buffer(Unpooled.wrappedBuffer(bytes))));
    }

    /** All that is unread. */
    @Override
    public int available() {
        return left;
    }

    /** Reads less than is asked for only at the end. */
    @Override
    public int read(byte[] into, int at, int length) {
        int count = Math.min(length, left);
        for (int done = 0; done < count; ) {
            Buffer first = pieces.element();
            int taken = Math.min(count - done, first.length() - readOfFirst);
            first.getBytes(readOfFirst, readOfFirst + taken, into, at + done);
            done += taken;
            readOfFirst += taken;
            if (readOfFirst == first.length()) {
                pieces.remove();
                readOfFirst = 0;
            }
        }
        left -= count;
        return count == 0 && length > 0 ? -1 : count;
    }

    @Override
    public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public byte[] readNBytes(int most) {
        byte[] bytes = new byte[Math.min(most, left)];
        var _ = read(bytes, 0, bytes.length);
        return bytes;
    }

    @Override
    public byte[] readAllBytes() {
        return readNBytes(left);
    }
}
