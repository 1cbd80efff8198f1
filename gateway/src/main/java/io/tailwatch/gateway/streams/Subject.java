package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** What a stream is about. Streams with equal subjects share the work of collecting and encoding. */
public sealed interface Subject {
    /** At least the queries that have a result for any of these fixed ticks, in order of id. */
    List<StandingQuery> queries(QueryBook book, long fromTick, long toTick);

    /** As it was known when the stream opened. */
    long firstTick();

    /** False if it had no first tick then, as before a manual clock's first close. */
    default boolean isSettled() {
        return firstTick() != StandingQuery.UNSETTLED;
    }

    /** For use once a tick is fixed, when every first tick is settled. */
    default long settledFirstTick(QueryBook book) {
        return isSettled()
                ? firstTick()
                : queries(book, 0, Query.FOREVER).stream()
                        .mapToLong(StandingQuery::firstTick)
                        .findFirst()
                        .orElse(0);
    }

    /**
     * A restore may give an id back to an earlier rider. So a restored cluster lists every query as started, at this tick
     * or at its own first, whichever is later.
     */
    long restartTick();

    /** A restored manual clock goes through the old cluster's last ticks again, so no tick tells whose event a subscriber had. */
    static long restartTick(QueryBook book, Schedule schedule, OptionalLong from) {
        return schedule.manual() && book.restoredAt() > 0 ? from.orElse(0) : 0;
    }

    /** The last tick that gets an event, as far as is known now. */
    long lastTick(QueryBook book);

    /** The same, from what {@link #queries} has given. */
    long lastTickOf(List<StandingQuery> own);

    /** All the queries of a feed. It has an event for every tick, even with no queries. */
    record Feed(String name, long restartTick) implements Subject {
        public Feed(String name) {
            this(name, 0);
        }

        @Override
        public List<StandingQuery> queries(QueryBook book, long fromTick, long toTick) {
            return book.ofFeed(name, fromTick, toTick);
        }

        @Override
        public long firstTick() {
            return 0;
        }

        @Override
        public long lastTick(QueryBook book) {
            return Query.FOREVER;
        }

        @Override
        public long lastTickOf(List<StandingQuery> own) {
            return Query.FOREVER;
        }
    }

    /** One query, and none that has its id before or after it. */
    record Single(Query query, long firstTick, long addedVersion, long restartTick) implements Subject {
        /** For a subscriber that named its version, which no restore gives to another query. */
        public static Single of(StandingQuery standing) {
            return new Single(standing.query(), standing.firstTick(), standing.addedVersion(), Query.FOREVER);
        }

        public static Single byIdAlone(StandingQuery standing, long restartTick) {
            return new Single(standing.query(), standing.firstTick(), standing.addedVersion(), restartTick);
        }

        @Override
        public List<StandingQuery> queries(QueryBook book, long fromTick, long toTick) {
            List<StandingQuery> own = new ArrayList<>(1);
            for (StandingQuery life : book.lives(query.id())) {
                if (is(life)) {
                    own.add(life);
                }
            }
            return own;
        }

        @Override
        public long lastTick(QueryBook book) {
            return lastTickOf(queries(book, 0, Query.FOREVER));
        }

        @Override
        public long lastTickOf(List<StandingQuery> own) {
            return own.isEmpty() ? -1 : own.getLast().lastTick();
        }

        /** Those of an earlier release share a version if they were to start at one tick. A query may be given names later. */
        private boolean is(StandingQuery life) {
            return life.addedVersion() == addedVersion
                    && (life.firstTick() == firstTick || !isSettled())
                    && (life.query().equals(query)
                            || life.query().named(query.names()).equals(query));
        }
    }
}
