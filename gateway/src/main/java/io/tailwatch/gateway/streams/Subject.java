package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.ArrayList;
import java.util.List;

/** What a stream is about. Streams with equal subjects share the work of collecting and encoding. */
public sealed interface Subject {
    /** At least the queries that have a result for any of these fixed ticks, in order of id. */
    List<StandingQuery> queries(QueryBook book, long fromTick, long toTick);

    long firstTick();

    /** The last tick that gets an event, as far as is known now. */
    long lastTick(QueryBook book);

    /** The same, from what {@link #queries} has given. */
    long lastTickOf(List<StandingQuery> own);

    /** All the queries of a feed. It has an event for every tick, even with no queries. */
    record Feed(String name) implements Subject {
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
    record Single(Query query, long firstTick, long addedVersion) implements Subject {
        public static Single of(StandingQuery standing) {
            return new Single(standing.query(), standing.firstTick(), standing.addedVersion());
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

        /** Those of an earlier release share a version if they were to start at one tick. */
        private boolean is(StandingQuery life) {
            return life.addedVersion() == addedVersion
                    && life.firstTick() == firstTick
                    && life.query().equals(query);
        }
    }
}
