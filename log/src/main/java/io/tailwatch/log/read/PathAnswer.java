package io.tailwatch.log.read;

import io.tailwatch.log.PositionLog;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.nio.charset.StandardCharsets;

/**
 * A replica's reply to a read. A body is sent as it is, so that it is never copied, and must not start with a zero. Any
 * other kind is a zero, the kind, and its reason.
 */
public record PathAnswer(Kind kind, byte[] body) {
    private static final Kind[] KINDS = Kind.values();

    /** Ordinals are part of the wire format. */
    enum Kind {
        BODY,
        /** The body says which ticks have left the log. */
        EXPIRED,
        /** The tick is not due to close yet. Ask again here. */
        OPEN,
        /** This server has no replica, is overdue with the seal or is too busy. Ask another. */
        ELSEWHERE
    }

    static PathAnswer of(Kind kind) {
        return new PathAnswer(kind, new byte[0]);
    }

    static PathAnswer expired(String reason, long keptFrom) {
        var body = new ByteWriter(0).signed(keptFrom).block(reason.getBytes(StandardCharsets.UTF_8));
        return new PathAnswer(Kind.EXPIRED, body.toArray());
    }

    /** A replica knows nothing of the ticks after its generation's last. */
    public PositionLog.ExpiredException expiry(long lastTick) {
        var in = new ByteReader(body);
        long keptFrom = Math.min(in.signed() - 1, lastTick) + 1;
        return new PositionLog.ExpiredException(new String(in.block(), StandardCharsets.UTF_8), keptFrom);
    }

    static PathAnswer read(byte[] bytes) {
        if (bytes[0] != 0) {
            return new PathAnswer(Kind.BODY, bytes);
        }
        var in = new ByteReader(bytes, 1);
        return new PathAnswer(KINDS[in.unsignedInt()], in.block());
    }

    @SuppressWarnings("EnumOrdinal")
    byte[] write() {
        return kind == Kind.BODY
                ? body
                : new ByteWriter(body.length)
                        .unsigned(0)
                        .unsigned(kind.ordinal())
                        .block(body)
                        .toArray();
    }
}
