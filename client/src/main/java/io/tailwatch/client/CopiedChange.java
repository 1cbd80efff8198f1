package io.tailwatch.client;

import io.tailwatch.model.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Makes a change in the new cluster of a move that the old one has made. Two backends' changes can reach the clusters in
 * different orders, and the old one's counts. So a feed's end looks at the old cluster before it ends anything, and an
 * addition looks afterwards: whichever looks later sees the other.
 */
record CopiedChange(Cluster old, QueryChange change) {
    /** What release 0.2.0 answers. It cannot end a feed either. */
    private static final int CANNOT_LIST = 405;

    private interface Read<T> {
        T from(Router cluster) throws InterruptedException;
    }

    /** Once the old cluster has been left, only the new one's order counts. */
    private <T> T inOld(Read<T> read, Supplier<T> ifLeft) throws InterruptedException {
        try {
            return read.from(old.router);
        } catch (ClientException failure) {
            if (old.isLeft()) {
                return ifLeft.get();
            }
            throw failure;
        }
    }

    private Optional<Query> standingInOld(long id, Optional<Query> ifLeft) throws InterruptedException {
        return inOld(
                cluster -> ShownQuery.read(cluster, id, null, change.backoff)
                        .filter(query -> !query.wasCutShort())
                        .map(ShownQuery::stated),
                () -> ifLeft);
    }

    /** Whether another backend has added it since the old cluster ended the id's query. */
    boolean standsAgain(ShownQuery copy) throws InterruptedException {
        return !copy.wasCutShort()
                && standingInOld(copy.query(), Optional.empty()).equals(Optional.of(copy.stated()));
    }

    /**
     * Ends the copies of those that the old cluster has ended meanwhile.
     *
     * @param original the change that added them there, with that call
     */
    void endOvertaken(List<Query> added, QueryChange original, Call call) throws InterruptedException {
        if (inOld(cluster -> original.stillHolds(call), () -> true)) {
            return;
        }
        for (Query query : added) {
            // In this order, so that a copy which another backend has just added stands in the old cluster too.
            Optional<ShownQuery> copy = ShownQuery.read(change.cluster, query.id(), null, change.backoff)
                    .filter(found -> !found.wasCutShort() && found.stated().equals(query));
            Optional<Query> same = Optional.of(query);
            if (copy.isPresent() && !standingInOld(query.id(), same).equals(same)) {
                change.end(copy.get());
            }
        }
    }

    /** Leaves those that were added to the old cluster after its end of the feed. Returns the last tick of the others. */
    long endFeed(String feed, Call call) throws InterruptedException {
        // A copy that the end would reach was added before its version, and so to the old cluster before this look.
        while (ofFeedInOld(feed).isEmpty()) {
            Optional<byte[]> reply = change.attempt(call);
            if (reply.isPresent()) {
                return Queries.lastTickOfFeed(reply.get());
            }
        }
        Map<Long, Query> copies = ShownQuery.standing(change.cluster, change.backoff);
        Map<Long, Query> later = ofFeedInOld(feed);
        long lastTick = -1;
        for (Query copy : copies.values()) {
            if (copy.feed().equals(feed) && !copy.equals(later.get(copy.id()))) {
                Optional<ShownQuery> found = ShownQuery.read(change.cluster, copy.id(), null, change.backoff);
                if (found.isPresent() && found.get().stated().equals(copy) && !standsAgain(found.get())) {
                    lastTick =
                            Math.max(lastTick, change.end(found.get()).after().last());
                }
            }
        }
        return lastTick;
    }

    private Map<Long, Query> ofFeedInOld(String feed) throws InterruptedException {
        try {
            Map<Long, Query> all = inOld(cluster -> ShownQuery.standing(cluster, change.backoff), HashMap::new);
            all.values().removeIf(query -> !query.feed().equals(feed));
            return all;
        } catch (ClientException failure) {
            if (failure.status() == CANNOT_LIST) {
                return Map.of();
            }
            throw failure;
        }
    }
}
