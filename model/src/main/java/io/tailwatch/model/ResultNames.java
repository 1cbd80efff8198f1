package io.tailwatch.model;

import org.jspecify.annotations.Nullable;

/**
 * The {@link Names} in a result. An id that is known only by its number has none.
 *
 * @param vehicles one for each match, or empty if no match has a name
 */
public record ResultNames(
        @Nullable String query,
        @Nullable String rider,
        @Nullable String[] vehicles) {
    public static final ResultNames NONE = new ResultNames(null, null, new String[0]);

    public @Nullable String vehicle(int match) {
        return vehicles.length == 0 ? null : vehicles[match];
    }

    public boolean isEmpty() {
        return query == null && rider == null && vehicles.length == 0;
    }
}
