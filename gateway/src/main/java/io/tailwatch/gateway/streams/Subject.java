package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import java.util.List;
import java.util.Optional;

/** What a stream is about. Streams with equal subjects share the work of collecting and encoding. */
public sealed interface Subject {
    /** The queries that have a result for a fixed tick, in order of id. */
    List<StandingQuery> queries(QueryBook book, long tick);

    long firstTick();

    /** The last tick that gets an event, as far as is known now. */
    long lastTick(QueryBook book);

    /** All the queries of a feed. It has an event for every tick, even with no queries. */
    record Feed(String name) implements Subject {
        @Override
        public List<StandingQuery> queries(QueryBook book, long tick) {
            return book.ofFeed(name, tick);
        }

        @Override
        public long firstTick() {
            return 0;
        }

        @Override
        public long lastTick(QueryBook book) {
            return Query.FOREVER;
        }
    }

    /** One query, and none that has its id before or after it. */
    record Single(Query query, long firstTick) implements Subject {
        public static Single of(StandingQuery standing) {
            return new Single(standing.query(), standing.firstTick());
        }

        /**
         * The query whose event of that tick a subscriber has had, or else the next with its id. Empty if there is none,
         * or if the tick is so old that it may be of a query which is forgotten.
         */
        public static Optional<Single> after(QueryBook book, long id, long tick) {
            boolean remembered = tick < 0 || tick >= book.fixedThrough() - Schedule.KEPT_TICKS;
            return book.find(id, tick)
                    .filter(found -> remembered || found.firstTick() <= tick)
                    .map(Single::of);
        }

        /** The query that has this tick, or else one that ended just before it, or else the newest with the id. */
        public static Optional<Single> from(QueryBook book, long id, long tick) {
            List<StandingQuery> lives = book.lives(id).reversed();
            return lives.stream()
                    .filter(life -> life.covers(tick) || life.covers(tick - 1))
                    .findFirst()
                    .or(() -> lives.stream().findFirst())
                    .map(Single::of);
        }

        @Override
        public List<StandingQuery> queries(QueryBook book, long tick) {
            for (StandingQuery life : book.lives(query.id())) {
                if (is(life) && life.covers(tick)) {
                    return List.of(life);
                }
            }
            return List.of();
        }

        @Override
        public long lastTick(QueryBook book) {
            long last = -1;
            for (StandingQuery life : book.lives(query.id())) {
                last = is(life) ? life.lastTick() : last;
            }
            return last;
        }

        private boolean is(StandingQuery life) {
            return life.firstTick() == firstTick && life.query().equals(query);
        }
    }
}
