package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.model.StandingQuery;
import org.jspecify.annotations.Nullable;

/**
 * What became of a command.
 *
 * @param version the state's version just after it
 * @param refusal why nothing changed; null if it took effect
 * @param ticks the first and last tick of each query that it added
 * @param ended how many queries it ended
 */
record CommandReply(
        long version,
        ChangeException.@Nullable Kind refusal,
        String message,
        long[] ticks,
        int ended,
        @Nullable StandingQuery lastEnded) {
    static CommandReply done(long version) {
        return added(version, new long[0]);
    }

    static CommandReply added(long version, long[] ticks) {
        return new CommandReply(version, null, "", ticks, 0, null);
    }

    static CommandReply ended(long version, int count, StandingQuery last) {
        return new CommandReply(version, null, "", new long[0], count, last);
    }

    static CommandReply refused(long version, ChangeException.Kind kind, String message) {
        return new CommandReply(version, kind, message, new long[0], 0, null);
    }
}
