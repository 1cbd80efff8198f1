package io.tailwatch.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The answer to one {@link Change}. The ticks and the version are those of the query that it started or ended, if any.
 *
 * @param detail why it was not applied
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ChangeReceipt(
        long query,
        ChangeOutcome outcome,
        @Nullable String detail,
        @Nullable Long firstTick,
        @Nullable Long lastTick,
        @Nullable Long addedVersion) {

    public static ChangeReceipt refused(long query, ChangeOutcome outcome, String detail) {
        return new ChangeReceipt(query, outcome, detail, null, null, null);
    }
}
