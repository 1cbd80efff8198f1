package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Asks a store for results. It answers once it has news, or after the wait once it has no more to come.
 *
 * @param seenParts how many parts its last reply had
 * @param queries as {@link #encodeQueries} gives them, since one list goes to every store, or else {@link #ALL}
 */
record ResultRequest(long fromTick, int ticks, int seenParts, long waitMillis, byte[] queries) {
    static final byte[] ALL = {};

    static byte[] encodeQueries(long[] ids) {
        ByteBuffer keys = ByteBuffer.allocate(Integer.BYTES * ids.length);
        LongStream.of(ids).forEach(id -> keys.putInt(PackedResults.keyOf(id)));
        return keys.array();
    }

    /** A first request that waits gets no copies, since in a healthy tick their origins send the same results. */
    boolean wantsOnlyOwnParts() {
        return seenParts == 0 && waitMillis > 0;
    }

    /** The keys of the wanted queries, for each of so many parts of a search. */
    int[][] keysByPart(int parts) {
        IntArrayList[] keys = new IntArrayList[parts];
        Arrays.setAll(keys, _ -> new IntArrayList(queries.length / Integer.BYTES / parts * 9 / 8));
        for (ByteBuffer in = ByteBuffer.wrap(queries); in.hasRemaining(); ) {
            int key = in.getInt();
            keys[key % parts].add(key);
        }
        return Stream.of(keys).map(IntArrayList::toIntArray).toArray(int[][]::new);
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
