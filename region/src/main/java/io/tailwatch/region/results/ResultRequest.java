package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.nio.ByteBuffer;

/**
 * Asks a store for results. It answers once it has news, or after the wait once it has no more to come.
 *
 * @param seenParts how many parts its last reply had
 * @param queries as {@link #encodeQueries} gives them, since one list goes to every store
 */
record ResultRequest(long fromTick, int ticks, int seenParts, long waitMillis, byte[] queries) {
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
                .unsigned(seenParts)
                .unsigned(waitMillis)
                .block(queries)
                .toArray();
    }

    static ResultRequest decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new ResultRequest(in.unsigned(), in.unsignedInt(), in.unsignedInt(), in.unsigned(), in.block());
    }
}
