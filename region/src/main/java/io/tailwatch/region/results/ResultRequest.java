package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.nio.ByteBuffer;

/**
 * Asks a region for results. It answers once it has finished with the first tick, or after the wait with what it has.
 *
 * @param seen the first tick's {@link ResultReply#revision} that the asker has had, or 0
 * @param queries as {@link #encodeQueries} gives them, since one list goes to every region
 */
record ResultRequest(long fromTick, int ticks, long seen, long waitMillis, byte[] queries) {
    /** Plain 64-bit words, which cost next to nothing to read. Sparse ids would be no shorter in any other form. */
    static byte[] encodeQueries(long[] risingIds) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * risingIds.length);
        bytes.asLongBuffer().put(risingIds);
        return bytes.array();
    }

    long[] ids() {
        long[] ids = new long[queries.length / Long.BYTES];
        ByteBuffer.wrap(queries).asLongBuffer().get(ids);
        return ids;
    }

    byte[] encode() {
        return new ByteWriter(queries.length + 32)
                .unsigned(fromTick)
                .unsigned(ticks)
                .unsigned(seen)
                .unsigned(waitMillis)
                .block(queries)
                .toArray();
    }

    static ResultRequest decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new ResultRequest(in.unsigned(), in.unsignedInt(), in.unsigned(), in.unsigned(), in.block());
    }
}
