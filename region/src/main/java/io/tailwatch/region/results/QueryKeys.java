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

    /** Has its first keys. Its filter is copied, since making a long list's takes as long as answering for a whole search. */
    private final @Nullable QueryKeys base;

    /** It fits a core's own cache. */
    private @Nullable BloomFilter filter;

    QueryKeys(byte[] encoded) {
        this(encoded, null);
    }

    private QueryKeys(byte[] encoded, @Nullable QueryKeys base) {
        keys = ByteBuffer.wrap(encoded);
        this.base = base;
    }

    static QueryKeys of(long[] ids) {
        return ofKeys(Arrays.stream(ids).mapToInt(QueryKeys::keyOf).toArray());
    }

    static QueryKeys ofKeys(int[] keys) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * keys.length);
        bytes.asIntBuffer().put(keys);
        return new QueryKeys(bytes.array());
    }

    /** For a few keys that it does not have. */
    QueryKeys plus(QueryKeys more) {
        return more.size() == 0
                ? this
                : new QueryKeys(
                        ByteBuffer.allocate(keys.limit() + more.keys.limit())
                                .put(encoded())
                                .put(more.encoded())
                                .array(),
                        this);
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
            filter = base == null ? new BloomFilter(size()) : new BloomFilter(base.filter());
            for (int i = base == null ? 0 : base.size(); i < size(); i++) {
                filter.add(get(i));
            }
        }
        return filter;
    }
}
