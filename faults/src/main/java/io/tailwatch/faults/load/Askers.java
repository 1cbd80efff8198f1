package io.tailwatch.faults.load;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Topic;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Creates, repeats and deletes queries. Ids and feeds belong to one run, so a cluster can be tested again. */
final class Askers {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final int[] KS = {10, 1, 10, 25, 3};
    private static final long IDS_A_TICK = 1_000_000;
    /** Ends a brief query even if the test is stopped. */
    private static final int BRIEF_QUERY_TICKS = 900;

    private final LoadContext context;
    private final long[] riders;
    private final List<String> feeds;
    private final AtomicLong ids;
    private final List<Query> standing = new ArrayList<>();

    Askers(LoadContext context, long[] riders) {
        this.context = context;
        this.riders = riders;
        long run = context.currentTick();
        feeds = List.of("even-" + run, "odd-" + run);
        ids = new AtomicLong(run * IDS_A_TICK);
        for (int i = 0; i < riders.length; i++) {
            standing.add(newQuery(riders[i], Query.FOREVER));
        }
    }

    List<String> feeds() {
        return feeds;
    }

    List<Query> standing() {
        return standing;
    }

    private Query newQuery(long rider, long untilTick) {
        long id = ids.getAndIncrement();
        // The spare vehicles follow the first riders, so leaving some out changes results.
        List<Long> exclude = id % 3 == 0
                ? LongStream.range(0, Query.MAX_EXCLUDED)
                        .map(ShiftingTraffic::spareVehicle)
                        .boxed()
                        .toList()
                : List.of();
        return new Query(
                id,
                rider,
                KS[(int) (id % KS.length)],
                feeds.get((int) (id % 2)),
                exclude,
                Query.AT_ONCE,
                untilTick,
                id % 5 < 2 ? Measure.TRAIL : Measure.SAME_TICK);
    }

    /** Repeats a query until it is acknowledged, and returns its first tick. */
    long establish(Query query) throws InterruptedException {
        while (true) {
            Exchange exchange = put(query, false, context.wire.anyServer());
            if (exchange.isOk()) {
                return RecordedReplies.json(exchange).required("first_tick").asLong();
            }
            Thread.sleep(500);
        }
    }

    /** Repeats a deletion until it is acknowledged, and returns the last tick if the query is still known. */
    OptionalLong delete(Query query) throws InterruptedException {
        while (true) {
            Exchange exchange =
                    context.wire.call(context.wire.anyServer(), "DELETE", "/v1/queries/" + query.id(), TIMEOUT);
            context.record(new Event.Deleted(query.id(), exchange));
            if (exchange.isOk()) {
                return OptionalLong.of(
                        RecordedReplies.json(exchange).required("last_tick").asLong());
            }
            if (exchange.status() == 404) {
                return OptionalLong.empty();
            }
            Thread.sleep(500);
        }
    }

    /** Offers one server a brief query every tick, whatever state it is in. */
    void probe(int server, SplittableRandom random) throws InterruptedException {
        for (long tick = context.currentTick() + 1;
                !context.isFinishing() && context.wire.servers().contains(server);
                tick++) {
            context.sleepUntil(tick, random.nextDouble());
            Query query = newQuery(riders[random.nextInt(riders.length)], tick + BRIEF_QUERY_TICKS);
            int lifeMs = random.nextInt(2000);
            boolean followed = random.nextInt(10) == 0;
            context.start(() -> liveBriefly(query, server, lifeMs, followed));
        }
    }

    private void liveBriefly(Query query, int server, long lifeMs, boolean followed) throws InterruptedException {
        Exchange first = put(query, false, server);
        if (first.isRefusal()) {
            // Never sent again, so it must never show in its feed.
            return;
        }
        long firstTick = first.isOk()
                ? RecordedReplies.json(first).required("first_tick").asLong()
                : establish(query);
        AtomicLong lastTick = new AtomicLong(Long.MAX_VALUE);
        if (followed) {
            Topic topic = new Topic(query.feed(), query.id());
            context.start(new RecordingSubscriber(
                    context,
                    topic,
                    RecordingSubscriber.Habit.RESTLESS,
                    context.wire.anyServer(),
                    firstTick,
                    lastTick::get)::run);
        }
        Thread.sleep(lifeMs);
        lastTick.set(delete(query).orElse(Long.MIN_VALUE));
    }

    Reuser reuser(Reuser.Style style, int server, SplittableRandom random) {
        long id = ids.getAndIncrement();
        return new Reuser(context, style, server, id, feeds.get((int) (id % 2)), riders, random);
    }

    /** States standing queries again, unchanged and changed, which shows whether they are still known. */
    void audit(SplittableRandom random) throws InterruptedException {
        while (!context.isFinishing()) {
            Query query = standing.get(random.nextInt(standing.size()));
            put(query, false, context.wire.anyServer());
            Query rival = new Query(
                    query.id(),
                    query.rider() + 1,
                    query.k(),
                    query.feed(),
                    query.exclude(),
                    Query.AT_ONCE,
                    Query.FOREVER);
            put(rival, true, context.wire.anyServer());
            Thread.sleep(1000);
        }
    }

    static Map<String, Object> body(Query query) {
        Map<String, Object> body = new HashMap<>(
                Map.of("rider", query.rider(), "k", query.k(), "feed", query.feed(), "exclude", query.exclude()));
        if (query.measure() != Measure.SAME_TICK) {
            body.put("measure", query.measure().label());
        }
        if (query.untilTick() != Query.FOREVER) {
            body.put("until_tick", query.untilTick());
        }
        return body;
    }

    private Exchange put(Query query, boolean rival, int server) throws InterruptedException {
        Exchange exchange = context.wire.call(server, "PUT", "/v1/queries/" + query.id(), body(query), TIMEOUT);
        context.record(new Event.Put(query, rival, exchange));
        return exchange;
    }
}
