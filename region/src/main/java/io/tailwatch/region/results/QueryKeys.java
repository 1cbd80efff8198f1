package io.tailwatch.region.results;

import io.tailwatch.paths.BloomFilter;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The queries that a gateway wants, by a hash of each id, which halves a request. It ignores the rare record of another query that
 * passes for one of them. Thread-safe.
 */
final class QueryKeys {
    static final QueryKeys ALL = new QueryKeys(new byte[0]);

    private final ByteBuffer keys;

    /** It fits a core's own cache. */
    private @Nullable BloomFilter filter;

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
        return BloomFilter.keyOf(query);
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

    /** Null if all are wanted. */
    synchronized @Nullable BloomFilter filter() {
        if (filter == null && !isAll()) {
            filter = new BloomFilter(size());
            for (int i = 0; i < size(); i++) {
                filter.add(get(i));
            }
        }
        return filter;
    }
}
