package io.tailwatch.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Names} that a query was stated with. An id that was given as a number has none.
 *
 * @param exclude those of the excluded vehicles that have one, in the order given
 */
public record QueryNames(@Nullable String query, @Nullable String rider, List<String> exclude) {
    public static final QueryNames NONE = new QueryNames(null, null, List.of());

    public boolean isEmpty() {
        return query == null && rider == null && exclude.isEmpty();
    }
}
