package io.tailwatch.client;

import io.tailwatch.client.QueryChange.Ended;
import io.tailwatch.model.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Makes a change in the new cluster of a move that the old one has made. Two backends' changes can reach the clusters in
 * different orders, and the old one's counts. So a feed's end looks at the old cluster before it ends anything, and an
 * addition looks afterwards: whichever looks later sees the other.
 */
record CopiedChange(Cluster old, QueryChange change) {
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

    private boolean standsInOld(ShownQuery copy, boolean ifLeft) throws InterruptedException {
        return inOld(
                cluster -> ShownQuery.read(cluster, copy.query(), null, change.backoff)
                                .filter(query ->
                                        !query.wasCutShort() && query.stated().equals(copy.stated()))
                                .isPresent()
                        && (copy.untilTick() == null || mayBeListed(cluster, copy.query())),
                () -> ifLeft);
    }

    /** Only the list tells whether a query has been ended at its own last tick. */
    private boolean mayBeListed(Router cluster, long id) throws InterruptedException {
        try {
            return ShownQuery.isListed(cluster, id, change.backoff);
        } catch (ClientException failure) {
            if (failure.status() == ShownQuery.CANNOT_LIST) {
                return true;
            }
            throw failure;
        }
    }

    /** Leaves it if another backend has added it since the old cluster ended the id's query. */
    Optional<Ended> end(ShownQuery copy) throws InterruptedException {
        return change.endUnless(copy, () -> !copy.wasCutShort() && standsInOld(copy, false));
    }

    private Optional<ShownQuery> standingCopy(Query query) throws InterruptedException {
        return ShownQuery.read(change.cluster, query.id(), null, change.backoff)
                .filter(found -> !found.wasCutShort() && found.stated().equals(query));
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
            Optional<ShownQuery> copy = standingCopy(query);
            if (copy.isPresent()) {
                change.endUnless(copy.get(), () -> standsInOld(copy.get(), true));
            }
        }
    }

    /** Leaves those that were added to the old cluster after its end of the feed. Returns the last tick of the others. */
    long endFeed(String feed, Call call) throws InterruptedException {
        // A copy that the end would reach was added before its version, and so to the old cluster before this look.
        Map<Long, Query> later = ofFeedInOld(feed);
        for (; later.isEmpty(); later = ofFeedInOld(feed)) {
            Optional<byte[]> reply = change.attempt(call);
            if (reply.isPresent()) {
                return Queries.lastTickOfFeed(reply.get());
            }
        }
        // One request ends all that came before the first of the later ones.
        long firstLater = Long.MAX_VALUE;
        for (ShownQuery copy : ShownQuery.list(change.cluster, change.backoff)) {
            if (copy.stated().equals(later.get(copy.query()))) {
                firstLater = Math.min(firstLater, Objects.requireNonNullElse(copy.addedVersion(), 0L));
            }
        }
        long lastTick = firstLater == 0
                ? -1
                : change.attemptAsOf(call, firstLater - 1)
                        .map(Queries::lastTickOfFeed)
                        .orElse(-1L);
        Map<Long, Query> rest = ShownQuery.standing(change.cluster, change.backoff);
        later = ofFeedInOld(feed);
        for (Query query : rest.values()) {
            boolean isDue = query.feed().equals(feed) && !query.equals(later.get(query.id()));
            Optional<ShownQuery> copy = isDue ? standingCopy(query) : Optional.empty();
            Optional<Ended> ended = copy.isPresent() ? end(copy.get()) : Optional.empty();
            lastTick = Math.max(lastTick, ended.map(life -> life.after().last()).orElse(lastTick));
        }
        return lastTick;
    }

    private Map<Long, Query> ofFeedInOld(String feed) throws InterruptedException {
        try {
            Map<Long, Query> all = inOld(cluster -> ShownQuery.standing(cluster, change.backoff), HashMap::new);
            all.values().removeIf(query -> !query.feed().equals(feed));
            return all;
        } catch (ClientException failure) {
            if (failure.status() == ShownQuery.CANNOT_LIST) {
                return Map.of();
            }
            throw failure;
        }
    }
}
