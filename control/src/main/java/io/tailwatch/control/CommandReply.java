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
 * @param addedVersions of the same queries
 * @param ended how many queries it ended
 * @param lastEnded the query that it ended
 */
record CommandReply(
        long version,
        ChangeException.@Nullable Kind refusal,
        String message,
        long[] ticks,
        long[] addedVersions,
        int ended,
        @Nullable StandingQuery lastEnded,
        @Nullable FeedPart feedPart) {
    /**
     * The queries of a feed that one command has looked at.
     *
     * @param lastTick none of them has a result after it
     * @param nextAfter the id after which there may be more
     */
    record FeedPart(long lastTick, @Nullable Long nextAfter) {}

    private static final long[] NONE = {};

    static CommandReply done(long version) {
        return added(version, NONE, NONE);
    }

    static CommandReply added(long version, long[] ticks, long[] addedVersions) {
        return new CommandReply(version, null, "", ticks, addedVersions, 0, null, null);
    }

    static CommandReply ended(long version, StandingQuery query) {
        return new CommandReply(version, null, "", NONE, NONE, 1, query, null);
    }

    static CommandReply ended(long version, int count, FeedPart part) {
        return new CommandReply(version, null, "", NONE, NONE, count, null, part);
    }

    static CommandReply refused(long version, ChangeException.Kind kind, String message) {
        return new CommandReply(version, kind, message, NONE, NONE, 0, null, null);
    }
}
