package io.tailwatch.control;

import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The standing queries. Reads are local and may lag the latest change briefly. Thread-safe. */
public interface QueryBook {
    /**
     * As {@code unchangedSince}: the sender names no version. Unless the change names an added version, it then reaches
     * only its id's first query, and otherwise fails with {@code NEEDS_VERSION}.
     */
    long PLAIN = -1;

    /** As the feed of an ordered end: whichever the id's query is in. */
    String ANY_FEED = "";

    /** A change that did not, or may not, take effect. */
    final class ChangeException extends RuntimeException {
        /** Nothing changed, unless the kind is {@code UNKNOWN}. */
        public enum Kind {
            CONFLICT,
            NOT_FOUND,
            /** The query has been changed since the version that this change names. */
            OVERTAKEN,
            /** The same, and that change was an addition of this very query, which has ended. */
            REPEATED,
            /** It names no version, and could be a delayed copy or mean another query. */
            NEEDS_VERSION,
            TOO_MANY,
            /** It does not fit one entry of the control log. */
            TOO_LARGE,
            UNAVAILABLE,
            /** The cluster has not taken over, or has handed over. */
            NOT_OWNER,
            UNKNOWN
        }

        private final Kind kind;

        public ChangeException(Kind kind, String message) {
            super(message);
            this.kind = kind;
        }

        public Kind kind() {
            return kind;
        }
    }

    static String noSuchQuery(long id, OptionalLong addedVersion) {
        return "there is no query " + id
                + (addedVersion.isEmpty()
                        ? ""
                        : " with added_version %d: it ended long ago, or is another cluster's"
                                .formatted(addedVersion.getAsLong()));
    }

    /** It does not reveal the other name. */
    static String nameTaken(long id) {
        return "another name has the number %d, which is this name's hash too; use another id".formatted(id);
    }

    /** How many of a feed's queries were ended, and a tick after which none of them has a result. */
    record EndedFeed(long ended, long lastTick) {}

    /**
     * Some queries in order of id, all read from one state.
     *
     * @param nextAfter the id that the next page comes after, unless this is the last
     * @param forgottenThrough no query that ended after this tick has been forgotten
     */
    record Page(List<StandingQuery> queries, OptionalLong nextAfter, long fixedThrough, long forgottenThrough) {}

    /**
     * A version that is no older than any change acknowledged before the call. A change that names it undoes no change
     * made after it, however long it is delayed and however often it is repeated.
     */
    CompletableFuture<Long> version();

    /** Adds all of the queries or none. One that already stands with the same body is returned as it is. */
    CompletableFuture<List<StandingQuery>> add(List<Query> queries, long unchangedSince);

    /** Adds a query in place of the one with that added version, which must stand. No tick lies between the two. */
    CompletableFuture<List<StandingQuery>> replace(long addedVersion, Query next, long unchangedSince);

    /**
     * Ends the query with that added version, or else the newest. It stays known while its results can be resumed.
     *
     * @param name the id's, if it was given by name. It is a {@code CONFLICT} if another name holds the id.
     */
    CompletableFuture<StandingQuery> end(
            long id, @Nullable String name, OptionalLong addedVersion, long unchangedSince);

    /** Applies the changes in order, each by itself, and gives a receipt for each. All of them have a time. */
    CompletableFuture<List<ChangeReceipt>> apply(List<Change> changes);

    /** One change that has a time. If it also names a version, a change since then makes it fail with {@code OVERTAKEN}. */
    CompletableFuture<ChangeReceipt> apply(Change change, long unchangedSince);

    /**
     * Applies all of the starts or none, under the version. Those whose time is {@link StandingQuery#NO_TIME} are
     * {@link #add added}. One that is superseded or too old fails with {@code OVERTAKEN}, and one whose time is over an hour ahead with a {@code BadInputException}.
     */
    CompletableFuture<List<StandingQuery>> startAll(List<Change> starts, long unchangedSince);

    /**
     * Raises a feed's floor to that time, or to the present if that is earlier, and gives the time to the feed's
     * queries that have none. It completes with the floor, which may have been higher already.
     */
    CompletableFuture<Long> raiseFloor(String feed, long asOf);

    /** No start of the feed at or below this time applies. */
    OptionalLong floor(String feed);

    /** The only query that a request with no version can mean. Empty once that has been forgotten. */
    Optional<StandingQuery> firstQuery(long id);

    /** Manual clock: false while the first close could still bring the current tick forward to an earlier date. */
    boolean isDateSettled();

    /** Whether the id belongs to another name with the same number. */
    boolean hasOtherName(long id, String name);

    /** The first tick after the latest restore, or 0. It stays through a switch. */
    long restoredAt();

    /** Ends a feed's queries, but for those that have been added since that version. */
    CompletableFuture<EndedFeed> endFeed(String feed, long unchangedSince);

    /** Completes when local reads reflect every change acknowledged before the call. */
    CompletableFuture<Void> sync();

    /** All queries as this server knows them now. */
    QuerySnapshot snapshot();

    /** The queries that have had this id and are still known, oldest first. No two cover one tick, and some cover none. */
    List<StandingQuery> lives(long id);

    /** The newest query with this id. */
    default Optional<StandingQuery> find(long id) {
        return lives(id).reversed().stream().findFirst();
    }

    /**
     * The feed's queries that cover any of these ticks, in order of id. Final once the last is {@link #fixedThrough fixed}.
     * Each call passes over all the feed's queries, also those that have ended.
     */
    List<StandingQuery> ofFeed(String feed, long firstTick, long lastTick);

    /** The first so many of the feed's queries that stand or are yet to start. */
    List<StandingQuery> standingIn(String feed, int limit);

    /** The queries after that id that stand or are yet to start. */
    Page standing(long afterId, int limit);

    /**
     * The queries after that id whose first or last tick is fixed, and no earlier than the given one. A page has all
     * of an id's queries or none, so it may pass the limit.
     */
    Page begunOrEndedSince(long tick, long afterId, int limit);

    /** Names the cluster's founding. Empty while that is not known. */
    default String history() {
        return "";
    }

    /** Which ticks, and whose queries, are this cluster's. */
    default Tenure tenure() {
        return Tenure.FOUNDER;
    }

    /** The newest tick whose set of queries can no longer change, or -1. */
    long fixedThrough();

    /** No query that ended after this tick has been forgotten. */
    long forgottenThrough();

    /** Completes once {@link #fixedThrough} has reached the tick. On the manual clock that is when it is closed. */
    CompletableFuture<Void> whenFixed(long tick);

    /** Manual clock: positions name this tick. The first that is named is the current one, unless another date outvotes it. */
    CompletableFuture<Void> nameTick(long tick, int votes);

    /** Manual clock: the current tick, once one has been named or closed. */
    OptionalLong currentTick();

    /**
     * Manual clock: the first tick that was ever current, or else the first closed. Present whenever {@link
     * #currentTick} is. A stream opened before then starts here.
     */
    OptionalLong firstTick();

    /** Manual clock: closes every tick up to this one. Later positions for them are refused. */
    CompletableFuture<Void> close(long tick);

    /** The added version of an earlier release's query whose id that release used again. It is far below the real ones. */
    static long standInVersion(long firstTick) {
        return firstTick + 1;
    }
}
