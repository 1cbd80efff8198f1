package io.tailwatch.simulation.clients;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Topic;
import io.tailwatch.model.Query;
import io.tailwatch.simulation.world.World;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Uses one query id for one rider after another. It is hasty, so it leaves old copies of its changes behind. */
final class Reuser {
    enum Order {
        BY_VERSION,
        BY_TIME
    }

    private final Order order;
    private final Crew crew;
    private final World world;
    private final Askers askers;
    private final Crew.Job job;
    private Query query;
    private int use;
    private Instant asOf;

    Reuser(Crew crew, Askers askers, String feed, Order order) {
        this.order = order;
        this.crew = crew;
        this.askers = askers;
        world = crew.world;
        query = askers.query(askers.newId(), feed);
        asOf = Instant.ofEpochMilli(world.millis());
        job = crew.begin("the reuse of query " + query.id());
    }

    void useAgain() {
        if (crew.isFinishing()) {
            job.end();
            return;
        }
        // Two uses in a row may have one body, so that not even the body tells their changes apart.
        query = world.chance(0.5) ? query : askers.query(query.id(), query.feed());
        use++;
        change(false, added -> world.after(world.spread(100, 4000), () -> change(true, this::resumeLater)));
    }

    /** Comes back to the query once its id has been taken over, and waits for more ticks than it has. */
    private void resumeLater(Exchange ended) {
        long first = ended.isOk() ? Askers.tickIn(ended, "first_tick") : 0;
        long last = ended.isOk() ? Askers.tickIn(ended, "last_tick") : 0;
        if (first < last) {
            Topic topic = new Topic(query.feed(), query.id(), first);
            long from = world.random().nextLong(first, last + 1);
            crew.during(
                    last + 2,
                    0,
                    new Subscriber(crew, topic, Subscriber.Habit.RESTLESS, from)
                            .knowing(Askers.tickIn(ended, "added_version"))::start);
        }
        useAgain();
    }

    private void change(boolean ends, Consumer<Exchange> then) {
        Query stated = query;
        if (order == Order.BY_TIME) {
            // An end wins a tie.
            asOf = asOf.plusNanos(ends && world.chance(0.5) ? 0 : 1);
            Instant time = asOf;
            Crew.Request request = server -> ends
                    ? server.gateway().delete(stated, time)
                    : server.gateway().put(stated, time);
            new Change(ends, request, then).repeat(100);
            return;
        }
        crew.insist(server -> server.gateway().version(), _ -> {}, reply -> {
            OptionalLong version = OptionalLong.of(Long.parseLong(reply.reply()));
            Crew.Request request = server -> ends
                    ? server.gateway().delete(stated.id(), version)
                    : server.gateway().put(stated, version);
            new Change(ends, request, then).repeat(100);
        });
    }

    private final class Change {
        private final Query stated = query;
        private final int number = use;
        private final boolean ends;
        private final Crew.Request request;
        private final Consumer<Exchange> then;
        private boolean settled;

        Change(boolean ends, Crew.Request request, Consumer<Exchange> then) {
            this.ends = ends;
            this.request = request;
            this.then = then;
        }

        void repeat(double waitMillis) {
            if (!settled) {
                send();
                world.after(waitMillis, () -> repeat(Math.min(1000, 2 * waitMillis)));
            }
        }

        private void send() {
            crew.call(crew.anyServer(), Crew.TIMEOUT_MILLIS, request, this::replied);
        }

        private void replied(Exchange exchange) {
            crew.record(new Event.Reused(stated, number, ends, false, exchange));
            if (!settled && Crew.settles(exchange)) {
                settled = true;
                crew.record(new Event.Reused(stated, number, ends, true, exchange));
                if (world.chance(0.5)) {
                    world.after(world.between(0, 5000), this::send);
                }
                then.accept(exchange);
            }
        }
    }
}
