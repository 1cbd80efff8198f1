package io.tailwatch.region.results;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The queries that a gateway wants, by a hash of each id, which halves a request. It ignores the rare record of another query that
 * passes for one of them. Thread-safe.
 */
final class QueryKeys {
    static final QueryKeys ALL = new QueryKeys(new byte[0]);

    /** Four bits in a word for each of so many keys let about one other in a thousand pass. */
    private static final int KEYS_A_WORD = 2;

    private final ByteBuffer keys;

    /** A Bloom filter that reads one word for each key, and fits a core's own cache. */
    private long @Nullable [] filter;

    QueryKeys(byte[] encoded) {
        keys = ByteBuffer.wrap(encoded);
    }

    static QueryKeys of(long[] ids) {
        ByteBuffer keys = ByteBuffer.allocate(Integer.BYTES * ids.length);
        for (long id : ids) {
            keys.putInt(keyOf(id));
        }
        return new QueryKeys(keys.array());
    }

    static int keyOf(long query) {
        return (int) HashCommon.murmurHash3(query) & Integer.MAX_VALUE;
    }

    byte[] encoded() {
        return keys.array();
    }

    boolean isAll() {
        return size() == 0;
    }

    int size() {
        return keys.limit() / Integer.BYTES;
    }

    int get(int index) {
        return keys.getInt(index * Integer.BYTES);
    }

    /** For {@link #passes}. */
    synchronized long[] filter() {
        if (filter == null) {
            long[] words = isAll() ? new long[] {-1} : new long[Math.ceilDiv(size(), KEYS_A_WORD)];
            for (int i = 0; i < size(); i++) {
                words[wordOf(get(i), words)] |= bitsOf(get(i));
            }
            filter = words;
        }
        return filter;
    }

    static boolean passes(int key, long[] filter) {
        return (~filter[wordOf(key, filter)] & bitsOf(key)) == 0;
    }

    private static int wordOf(int key, long[] filter) {
        return placeOf(key, filter.length);
    }

    /** Spreads keys evenly over so many places. */
    static int placeOf(int key, int places) {
        return (int) (((long) key * places) >>> (Integer.SIZE - 1));
    }

    private static long bitsOf(int key) {
        int mixed = HashCommon.mix(key);
        return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18);
    }
}
