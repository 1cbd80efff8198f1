package io.tailwatch.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Topic;
import io.tailwatch.faults.history.Health;
import io.tailwatch.faults.history.History;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.faults.load.RecordingSubscriber.Habit;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All the clients of a fault test, running from {@link #start} to {@link #finish}. */
public final class Load implements AutoCloseable {
    public record Size(int vehicles, int queries) {}

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration START_LIMIT = Duration.ofMinutes(2);
    private static final int SINGLE_STREAMS = 3;
    private static final int MAX_REWIND_TICKS = 59;
    private static final int REWIND_EVERY_TICKS = 12;
    private static final long STALL_MS = 100;

    private final LoadContext context;
    private final Health health = new Health();
    private final int window;
    private final long seed;
    private final SplittableRandom random;
    private final Senders senders;
    private final Askers askers;
    private final List<RecordingSubscriber> steady = new ArrayList<>();

    /** Waits for any server to tell the cluster's settings. */
    public Load(Wire wire, RoadGraph graph, Size size, long seed, boolean faultsKnown, Consumer<Event> history)
            throws IOException, InterruptedException {
        JsonNode status = status(wire);
        if (!status.required("clock").asText().equals("wall")) {
            throw new BadInputException("the fault test needs a cluster on the wall clock");
        }
        Schedule schedule = Schedule.ofStatus(status);
        window = status.required("window").asInt();
        history.accept(new Event.Setup(History.FORMAT, schedule, window, faultsKnown));
        context = new LoadContext(wire, schedule, history.andThen(health));
        this.seed = seed;
        random = new SplittableRandom(seed);
        ShiftingTraffic traffic = new ShiftingTraffic(graph, size, seed);
        senders = new Senders(context, window, traffic, random.split());
        askers = new Askers(context, traffic.riders());
    }

    /** The status, from whichever server gives it first. */
    public static JsonNode status(Wire wire) throws IOException, InterruptedException {
        long giveUpMs = System.currentTimeMillis() + START_LIMIT.toMillis();
        while (true) {
            Exchange exchange = wire.call(wire.anyServer(), "GET", "/v1/status", STATUS_TIMEOUT);
            if (exchange.isOk()) {
                return RecordedReplies.json(exchange);
            }
            if (exchange.status() / 100 == 4 || System.currentTimeMillis() > giveUpMs) {
                throw new IOException("cannot read the cluster's status: " + exchange);
            }
            Thread.sleep(200);
        }
    }

    public void start() throws IOException, InterruptedException {
        context.start(this::watchOwnStalls);
        context.start(this::observe);
        context.start(senders::sendTraffic);
        Map<Query, Long> firstTicks = establishQueries();
        long firstTick = Collections.min(firstTicks.values());
        for (String feed : askers.feeds()) {
            steady.add(subscribe(Topic.ofFeed(feed), Habit.STEADY, context.wire.anyServer(), firstTick));
        }
        for (Query query : askers.standing().stream().limit(SINGLE_STREAMS).toList()) {
            long from = Objects.requireNonNull(firstTicks.get(query));
            subscribe(new Topic(query.feed(), query.id()), Habit.RESTLESS, context.wire.anyServer(), from);
        }
        context.wire.servers().forEach(this::watch);
        SplittableRandom forAudits = random.split();
        context.start(() -> askers.audit(forAudits));
        SplittableRandom forRewinds = random.split();
        context.start(() -> rewind(firstTick, forRewinds));
    }

    private Map<Query, Long> establishQueries() throws IOException, InterruptedException {
        Map<Query, Long> firstTicks = new ConcurrentHashMap<>();
        CountDownLatch left = new CountDownLatch(askers.standing().size());
        for (Query query : askers.standing()) {
            context.start(() -> {
                firstTicks.put(query, askers.establish(query));
                left.countDown();
            });
        }
        if (!left.await(START_LIMIT.toMillis(), TimeUnit.MILLISECONDS)) {
            throw new IOException("the cluster did not take " + left.getCount() + " of the queries");
        }
        return firstTicks;
    }

    /** Starts the probes of one server, and a stream that stays with it. */
    public void watch(int server) {
        context.start(() -> senders.probe(server));
        context.start(() -> watchReadiness(server));
        SplittableRandom own = random.split();
        context.start(() -> askers.probe(server, own));
        // Seeded apart, so that the other clients' draws do not depend on these.
        SplittableRandom forReuse = new SplittableRandom(seed + server);
        for (Reuser.Style style : Reuser.Style.values()) {
            context.start(askers.reuser(style, server, forReuse.split())::run);
        }
        subscribe(Topic.ofFeed(askers.feeds().get(server % 2)), Habit.PINNED, server, context.currentTick());
    }

    private RecordingSubscriber subscribe(Topic topic, Habit habit, int server, long firstTick) {
        RecordingSubscriber subscriber =
                new RecordingSubscriber(context, topic, habit, server, firstTick, context::lastTick);
        context.start(subscriber::run);
        return subscriber;
    }

    /** Now and then, reads ticks again from as far back as real results are promised. */
    private void rewind(long firstTick, SplittableRandom own) throws InterruptedException {
        for (long tick = context.currentTick(); !context.isFinishing(); tick++) {
            context.sleepUntil(tick, 0.1);
            if (own.nextInt(REWIND_EVERY_TICKS) == 0) {
                long from = Math.max(
                        firstTick, tick - (own.nextBoolean() ? MAX_REWIND_TICKS : own.nextInt(MAX_REWIND_TICKS)));
                long to = tick;
                Topic topic = Topic.ofFeed(askers.feeds().get(own.nextInt(2)));
                context.start(new RecordingSubscriber(
                        context, topic, Habit.RESTLESS, context.wire.anyServer(), from, () -> to)::run);
            }
        }
    }

    private void observe() throws InterruptedException {
        Set<Event.Renewed> renewals = new HashSet<>();
        while (!context.isFinishing()) {
            Exchange status = context.wire.call(context.wire.anyServer(), "GET", "/v1/status", STATUS_TIMEOUT);
            context.record(new Event.Observed(status));
            if (status.isOk()) {
                Stream<JsonNode> voters =
                        RecordedReplies.json(status).path("control_voters").valueStream();
                context.record(new Event.Voters(voters.map(JsonNode::asInt).toList(), status.repliedMs()));
                RecordedReplies.json(status)
                        .path("shards")
                        .valueStream()
                        .map(shard -> new Event.Renewed(
                                shard.path("shard").asInt(),
                                shard.path("generation").asInt(),
                                shard.path("first_tick").asLong()))
                        .filter(renewed -> renewed.generation() > 0 && renewals.add(renewed))
                        .forEach(context::record);
            }
            Thread.sleep(2000);
        }
    }

    private void watchReadiness(int server) throws InterruptedException {
        while (!context.isFinishing() && context.wire.servers().contains(server)) {
            Exchange readiness = context.wire.call(server, "GET", "/readyz", STATUS_TIMEOUT);
            if (readiness.isOk()) {
                context.record(new Event.Ready(server, readiness.sentMs()));
            }
            Thread.sleep(500);
        }
    }

    private void watchOwnStalls() throws InterruptedException {
        for (long before = System.currentTimeMillis(); context.currentTick() - 3 < context.lastTick(); ) {
            Thread.sleep(10);
            long now = System.currentTimeMillis();
            if (now - before > STALL_MS) {
                context.record(new Event.Stalled(before, now));
            }
            before = now;
        }
    }

    /** The server that a measured subscriber is reading from. */
    public int gateway() {
        return steady.getFirst().server();
    }

    /** Records a fault that ends now, and waits until every server is well or the time for that has passed. */
    public boolean awaitRecovery(String fault, long fromMs, @Nullable Integer mostStaleTicks)
            throws InterruptedException {
        List<Integer> servers = context.wire.servers();
        var ended = new Event.Fault(fault, fromMs, System.currentTimeMillis(), servers, mostStaleTicks);
        context.record(ended);
        return awaitWell(
                servers,
                context.schedule.tickAt(ended.toMs()),
                () -> health.recoveryLimit(ended, context.schedule, window));
    }

    /** Records a goal, and waits until it is reached or the time for that has passed. */
    public void awaitGoal(long fromMs, List<Integer> servers, Event.Goal.Limits limits) throws InterruptedException {
        context.record(new Event.Goal(fromMs, servers, limits));
        long last = context.schedule.tickAt(fromMs + 1000L * limits.exactSeconds());
        var _ = awaitWell(servers, context.schedule.tickAt(fromMs) + 1, () -> last);
    }

    private boolean awaitWell(List<Integer> servers, long first, LongSupplier last) throws InterruptedException {
        while (health.firstWell(first, last.getAsLong(), servers).isEmpty()) {
            if (System.currentTimeMillis()
                    > context.schedule.deadlineMillis(last.getAsLong() + Health.TICKS_IN_A_ROW)) {
                return false;
            }
            Thread.sleep(200);
        }
        return true;
    }

    /** Ends the load, learns what is still unknown, and takes the queries away. */
    public void finish() throws InterruptedException {
        context.finish(Health.RECOVERY_LIMIT);
        askers.standing().forEach(query -> context.start(() -> askers.delete(query)));
        context.awaitJobs(Duration.ofSeconds(10));
    }

    @Override
    public void close() {
        context.close();
    }
}
