package io.tailwatch.faults.check;

/** The ways in which a history can break a promise. */
public enum Rule {
    LOST_POSITION(1, "a position was both accepted and refused for good"),
    TWO_POSITIONS(1, "two positions were accepted for one vehicle and tick"),
    SAVED_AFTER_RESULT(1, "a position was saved after its tick's results, or by a refused attempt"),
    NO_OUTCOME(1, "sending a position again never gave its outcome"),
    WRONG_REASON(1, "a position's outcome was not the true one"),
    WRONG_RESULT(2, "a result differs from brute force"),
    CERTAIN_TOO_SOON(2, "a result that could need an earlier generation's ticks was not marked incomplete"),
    SKIPPED_TICK(3, "a stream skipped a tick"),
    REPEATED_TICK(3, "a stream repeated a tick"),
    WRONG_QUERIES(3, "an event does not hold exactly the queries that stood at its tick"),
    LOST_QUERY(3, "an acknowledged query was lost or changed"),
    UNDONE_CHANGE(3, "an old copy of a query change undid a later one"),
    UNSETTLED_CHANGE(3, "repeating a query change never gave its outcome"),
    SERVED_WITHOUT_VERSION(3, "a request with no version was served, though it meant a later query of its id"),
    LATE_START(3, "a query started more than 2 ticks ahead"),
    STARVED(3, "a subscriber never got its results"),
    INCOMPLETE_RESUME(3, "a reconnect within 60 ticks did not get a result that had been computed"),
    HELD_UP(3, "a stream on the wall clock waited for the past"),
    LATE_AS_EXACT(4, "a result after its deadline was not marked stale"),
    WRONG_TIME(4, "a tick closed early, or had the wrong deadline"),
    NO_RECOVERY(4, "the cluster did not become exact again by itself"),
    UNAVAILABLE(4, "away from faults a position was refused or a result was stale"),
    TOO_COSTLY(4, "a slow, stopping or lost server made more results stale than it may"),
    MINORITY_ANSWERED(5, "a server without a majority did not refuse within 2 s"),
    MINORITY_STREAM(5, "a server without a majority kept a stream open"),
    UNEXPECTED(0, "something happened that the contract does not allow for");

    private final int promise;
    private final String breach;

    Rule(int promise, String breach) {
        this.promise = promise;
        this.breach = breach;
    }

    String describe() {
        return (promise == 0 ? "" : "promise " + promise + ": ") + breach;
    }
}
