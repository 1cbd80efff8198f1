package io.tailwatch.log.batch;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;

/**
 * A gateway's notice to a leader that it has sent all that it held for a tick. It follows those positions on their connection.
 *
 * @param goesOn whether the gateway has senders near the close, and so will say the same of the next tick
 */
public record Watermark(int gateway, long tick, boolean goesOn) {
    public static Watermark read(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new Watermark(in.unsignedInt(), in.signed(), in.unsigned() == 1);
    }

    public byte[] write() {
        return new ByteWriter(16)
                .unsigned(gateway)
                .signed(tick)
                .unsigned(goesOn ? 1 : 0)
                .toArray();
    }
}
