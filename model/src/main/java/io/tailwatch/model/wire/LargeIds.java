package io.tailwatch.model.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** JavaScript rounds numbers over 2^53, so JSON gives such an id as a string too, in a field that ends in {@code _text}. */
public final class LargeIds {
    private static final long MOST_EXACT = 1L << 53;

    private LargeIds() {}

    public static boolean needsText(long id) {
        return id > MOST_EXACT;
    }

    /** Null if the number will do. */
    public static @Nullable String text(@Nullable Long id) {
        return id != null && needsText(id) ? id.toString() : null;
    }

    /** All of them, or null if every number will do. */
    public static @Nullable List<String> texts(List<Long> ids) {
        return ids.stream().anyMatch(LargeIds::needsText)
                ? ids.stream().map(String::valueOf).toList()
                : null;
    }
}
