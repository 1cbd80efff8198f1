package io.tailwatch.region.results;

import io.tailwatch.paths.BloomFilter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The queries that a gateway wants, by a hash of each id, which halves a request. It ignores the rare record of another query that
 * passes for one of them. Thread-safe.
 */
final class QueryKeys {
    static final QueryKeys NONE = new QueryKeys(new byte[0]);

    private final ByteBuffer keys;

    /** It fits a core's own cache. */
    private @Nullable BloomFilter filter;

    QueryKeys(byte[] encoded) {
        keys = ByteBuffer.wrap(encoded);
    }

    static QueryKeys of(long[] ids) {
        return ofKeys(Arrays.stream(ids).mapToInt(QueryKeys::keyOf).toArray());
    }

    static QueryKeys ofKeys(int[] keys) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * keys.length);
        bytes.asIntBuffer().put(keys);
        return new QueryKeys(bytes.array());
    }

    /** For keys that it does not have. */
    QueryKeys plus(QueryKeys more) {
        return more.size() == 0
                ? this
                : new QueryKeys(ByteBuffer.allocate(keys.limit() + more.keys.limit())
                        .put(encoded())
                        .put(more.encoded())
                        .array());
    }

    static int keyOf(long query) {
        return BloomFilter.keyOf(query);
    }

    byte[] encoded() {
        return keys.array();
    }

    int size() {
        return keys.limit() / Integer.BYTES;
    }

    int get(int index) {
        return keys.getInt(index * Integer.BYTES);
    }

    synchronized BloomFilter filter() {
        if (filter == null) {
            filter = new BloomFilter(size());
            for (int i = 0; i < size(); i++) {
                filter.add(get(i));
            }
        }
        return filter;
    }
}
