package io.tailwatch.simulation.clients;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Topic;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Adds queries that stand for the whole run and brief ones, states them again, and follows some. */
final class Askers {
    private static final List<Integer> KS = List.of(1, 3, 3, 10);

    private final Crew crew;
    private final World world;
    private final Fleet fleet;
    private final List<Query> standing = new ArrayList<>();
    private long ids;

    Askers(Crew crew, Fleet fleet) {
        this.crew = crew;
        this.fleet = fleet;
        world = crew.world;
    }

    static long tickIn(Exchange exchange, String field) {
        return RecordedReplies.json(exchange).required(field).asLong();
    }

    long newId() {
        return ids++;
    }

    Query query(long id, String feed) {
        List<Long> exclude = world.chance(0.3) ? List.of(fleet.anyVehicle(), Fleet.spare(0)) : List.of();
        return new Query(
                id,
                fleet.anyVehicle(),
                world.any(KS),
                feed,
                exclude,
                Query.AT_ONCE,
                Query.FOREVER,
                id % 3 == 1 ? Measure.TRAIL : Measure.SAME_TICK);
    }

    void addStanding(String feed, Subscriber.Habit followed) {
        Query query = query(newId(), feed);
        establish(query, added -> {
            standing.add(query);
            new Subscriber(crew, new Topic(feed, query.id()), followed, tickIn(added, "first_tick")).start();
        });
    }

    /** Offers one server a query, whatever state it is in. If it refuses, the query must never show. */
    void addBrief(String feed) {
        Query query = query(newId(), feed);
        crew.call(crew.anyServer(), Crew.TIMEOUT_MILLIS, put(query), first -> {
            crew.record(new Event.Put(query, false, first));
            if (first.isOk()) {
                liveBriefly(query, first);
            } else if (!first.isRefusal()) {
                establish(query, added -> liveBriefly(query, added));
            }
        });
    }

    /** States a standing query again, unchanged or changed, which shows whether it is still known. */
    void audit() {
        if (!standing.isEmpty()) {
            Query known = world.any(standing);
            boolean rival = world.chance(0.5);
            Query query = rival ? Query.of(known.id(), known.rider() + 1, 1) : known;
            crew.call(
                    crew.anyServer(),
                    Crew.TIMEOUT_MILLIS,
                    put(query),
                    exchange -> crew.record(new Event.Put(query, rival, exchange)));
        }
    }

    private void liveBriefly(Query query, Exchange added) {
        Crew.Job job = crew.begin(query);
        var follower = new Subscriber(
                crew, new Topic(query.feed(), query.id()), Subscriber.Habit.RESTLESS, tickIn(added, "first_tick"));
        if (world.chance(0.4)) {
            follower.start();
        }
        world.after(
                world.spread(10, 4000),
                () -> crew.insist(
                        server -> server.gateway().delete(query.id(), OptionalLong.empty()),
                        each -> crew.record(new Event.Deleted(query.id(), each)),
                        _ -> job.end()));
    }

    private void establish(Query query, Consumer<Exchange> then) {
        Crew.Job job = crew.begin(query);
        crew.insist(put(query), each -> crew.record(new Event.Put(query, false, each)), added -> {
            job.end();
            if (added.isOk()) {
                then.accept(added);
            }
        });
    }

    private static Crew.Request put(Query query) {
        return server -> server.gateway().put(query, OptionalLong.empty());
    }
}
