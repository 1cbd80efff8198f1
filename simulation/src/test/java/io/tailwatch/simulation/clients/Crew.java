package io.tailwatch.simulation.clients;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.gateway.http.SimulatedGateway;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.Failures;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** What the clients share. They have the true time and reach every server, as in the fault test. */
public final class Crew {
    /** What a request does on the server's event loop. An {@code Integer} as its value is a bare status. */
    public interface Request extends Function<SimulatedServer.Running, CompletableFuture<?>> {}

    /** Something that must end before the run does. */
    public final class Job {
        private final Object what;

        private Job(Object what) {
            this.what = what;
        }

        public void end() {
            jobs.remove(this);
        }
    }

    public static final double TIMEOUT_MILLIS = 3000;

    private static final int NAMES_PER_CLUSTER = 1000;

    public final SimulatedCluster cluster;
    public final World world;
    final Schedule schedule;
    final long firstTick;

    /** Clients start nothing after this tick. */
    long lastTick = Long.MAX_VALUE;

    long streams;
    private final List<SimulatedCluster> clusters;
    private final Consumer<Event> history;
    private final Set<Job> jobs = new LinkedHashSet<>();

    public Crew(SimulatedCluster cluster, Consumer<Event> history) {
        this(List.of(cluster), history);
    }

    /** With several clusters, a server's id stands for a load balancer that leads to a server of each. */
    public Crew(List<SimulatedCluster> clusters, Consumer<Event> history) {
        this.clusters = clusters;
        cluster = clusters.getFirst();
        this.history = history;
        world = cluster.world;
        schedule = cluster.config.schedule();
        firstTick = tick() + 1;
    }

    /** What a history calls a server of one of the clusters. */
    public static int name(int cluster, int server) {
        return cluster * NAMES_PER_CLUSTER + server;
    }

    public static List<Integer> names(int cluster, List<Integer> servers) {
        return servers.stream().map(server -> name(cluster, server)).toList();
    }

    /** The one that was asked last. */
    public static int clusterOf(Exchange exchange) {
        return exchange.server() / NAMES_PER_CLUSTER;
    }

    /** On the manual clock too: a client closes each tick when the wall clock would, or as soon after as it can. */
    public long tick() {
        return schedule.tickAt(world.millis());
    }

    public void record(Event event) {
        history.accept(event);
    }

    public Job begin(Object what) {
        Job job = new Job(what);
        jobs.add(job);
        return job;
    }

    public List<Object> unfinished() {
        return jobs.stream().map(job -> job.what).toList();
    }

    public int anyServer() {
        return world.any(cluster.ids());
    }

    boolean isFinishing() {
        return lastTick != Long.MAX_VALUE;
    }

    void during(long tick, double share, Runnable task) {
        world.at((tick + share) * schedule.tickMillis(), task);
    }

    /** The request is carried out however late it is read, even if its client has given up by then. */
    public void call(int server, double timeoutMillis, Request request, Consumer<Exchange> then) {
        var call = new Call(server, then);
        List<SimulatedCluster> order = clusters.size() > 1 && world.chance(0.5) ? clusters.reversed() : clusters;
        send(call, order, timeoutMillis, request);
    }

    private void send(Call call, List<SimulatedCluster> order, double timeoutMillis, Request request) {
        SimulatedCluster to = order.getFirst();
        int id = to == cluster ? call.server : call.server % to.ids().size();
        call.asked = name(clusters.indexOf(to), id);
        SimulatedServer target = to.server(id);
        SimulatedServer.Running running = target == null ? null : target.running();
        if (running == null) {
            boolean silent = target != null && !target.host.powered;
            world.after(silent ? timeoutMillis : 1, () -> call.end(Exchange.NOT_CONNECTED, ""));
            return;
        }
        world.after(timeoutMillis, () -> call.end(Exchange.NO_REPLY, ""));
        running.eventLoop().later(world.between(0.1, 2), () -> {
            var _ = CompletableFuture.completedFuture(running)
                    .thenCompose(request::apply)
                    .whenCompleteAsync(
                            (value, failure) -> {
                                if (failure != null
                                        && order.size() > 1
                                        && call.then != null
                                        && SimulatedGateway.isNotOwner(failure)) {
                                    send(call, order.subList(1, order.size()), timeoutMillis, request);
                                } else {
                                    call.answer(value, failure);
                                }
                            },
                            running.eventLoop());
        });
    }

    /** Tries one server after another until the reply is one that a repeat would not change. */
    public void insist(Request request, Consumer<Exchange> each, Consumer<Exchange> then) {
        call(anyServer(), TIMEOUT_MILLIS, request, exchange -> {
            each.accept(exchange);
            if (settles(exchange)) {
                then.accept(exchange);
            } else {
                world.after(world.between(20, 300), () -> insist(request, each, then));
            }
        });
    }

    static boolean settles(Exchange exchange) {
        return exchange.isOk() || (exchange.status() / 100 == 4 && exchange.status() != 429);
    }

    private final class Call {
        private final int server;
        private final long sentMillis = world.millis();
        private final Job job;
        private Consumer<Exchange> then;
        private int asked;

        Call(int server, Consumer<Exchange> then) {
            this.server = server;
            this.then = then;
            job = begin("a request");
        }

        void answer(Object value, Throwable failure) {
            int status =
                    failure != null ? SimulatedGateway.statusOf(failure) : value instanceof Integer bare ? bare : 200;
            String body = failure != null
                    ? Failures.cause(failure).getMessage()
                            + (SimulatedGateway.isNotOwner(failure) ? " (not_owner)" : "")
                    : value == null ? "" : new String(Json.write(value), StandardCharsets.UTF_8);
            world.after(world.between(0.1, 2), () -> end(status, body));
        }

        void end(int status, String body) {
            Consumer<Exchange> waiting = then;
            if (waiting != null) {
                then = null;
                job.end();
                waiting.accept(new Exchange(asked, sentMillis, world.millis(), status, body));
            }
        }
    }
}
