package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.StandingQuery;
import java.util.List;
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
 * @param receipts of its ordered changes
 * @param nextAfter the id after which more queries may need a floor's time
 */
record CommandReply(
        long version,
        ChangeException.@Nullable Kind refusal,
        String message,
        long[] ticks,
        long[] addedVersions,
        int ended,
        @Nullable StandingQuery lastEnded,
        @Nullable FeedPart feedPart,
        List<ChangeReceipt> receipts,
        @Nullable Long nextAfter) {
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
        return new CommandReply(version, null, "", ticks, addedVersions, 0, null, null, List.of(), null);
    }

    static CommandReply ended(long version, StandingQuery query) {
        return new CommandReply(version, null, "", NONE, NONE, 1, query, null, List.of(), null);
    }

    static CommandReply ended(long version, int count, FeedPart part) {
        return new CommandReply(version, null, "", NONE, NONE, count, null, part, List.of(), null);
    }

    static CommandReply applied(long version, List<ChangeReceipt> receipts) {
        return new CommandReply(version, null, "", NONE, NONE, 0, null, null, receipts, null);
    }

    static CommandReply raised(long version, @Nullable Long nextAfter) {
        return new CommandReply(version, null, "", NONE, NONE, 0, null, null, List.of(), nextAfter);
    }

    static CommandReply refused(long version, ChangeException.Kind kind, String message) {
        return new CommandReply(version, kind, message, NONE, NONE, 0, null, null, List.of(), null);
    }
}
