package io.tailwatch.simulation.standby;

import io.tailwatch.control.QueryBook;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.server.standby.Follower;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.cluster.SimulatedServer.Running;
import io.tailwatch.simulation.world.Host;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A founder and its standbys, the links between them, and what an operator or a client can ask of each. */
final class Sites {
    /** For a renewal, three windows, a limit that is dropped and another. */
    private static final int PATIENCE_TICKS = 400;

    final World world;
    final Schedule schedule;
    final List<SimulatedCluster> clusters;

    private record Route(Host from, SimulatedCluster to) {}

    private final Map<Route, SimulatedOther.Link> links = new HashMap<>();

    Sites(long seed, int count, Schedule schedule) {
        this.schedule = schedule;
        world = new World(seed, System.getProperty("trace") == null ? null : System.out::println);
        clusters = IntStream.range(0, count).mapToObj(this::found).toList();
    }

    private SimulatedCluster found(int site) {
        var config = new ClusterConfig(
                ClusterConfig.FORMAT,
                Integer.toString(site),
                IntStream.range(0, 3)
                        .mapToObj(server -> SimulatedCluster.member(server, 0))
                        .toList(),
                world.random().nextInt(1, 4),
                2,
                schedule,
                "cost",
                site == 0 ? null : new Origin("0", "0", List.of("http://0")));
        var cluster = new SimulatedCluster(world, config, Seams.PLAIN);
        cluster.abroad = jvm -> new Follower.Abroad(SimulatedOther.GRAPH, false, (id, _) -> {
            SimulatedCluster other = clusters.get(Integer.parseInt(id));
            return new SimulatedOther(other, () -> link(jvm.host, other));
        });
        return cluster;
    }

    SimulatedOther.Link link(Host from, SimulatedCluster to) {
        return links.computeIfAbsent(new Route(from, to), _ -> new SimulatedOther.Link());
    }

    Stream<SimulatedOther.Link> links(SimulatedCluster from, SimulatedCluster to) {
        return from.servers().stream().map(server -> link(server.host, to));
    }

    void cut(SimulatedOther.Link link, double millis) {
        link.cutUntilMillis = Math.max(link.cutUntilMillis, world.millis() + (long) millis);
    }

    void cutApart(SimulatedCluster one, SimulatedCluster other, double millis) {
        Stream.concat(links(one, other), links(other, one)).forEach(link -> cut(link, millis));
    }

    long cutUntilMillis() {
        return links.values().stream()
                .mapToLong(link -> link.cutUntilMillis)
                .max()
                .orElse(0);
    }

    long tick() {
        return schedule.tickAt(world.millis());
    }

    static Stream<Running> running(SimulatedCluster cluster) {
        return cluster.servers().stream().map(SimulatedServer::running).filter(Objects::nonNull);
    }

    /** By the newest of its servers' views. */
    static QueryBook book(SimulatedCluster cluster) {
        return running(cluster)
                .map(server -> server.core().queries())
                .max(Comparator.comparingLong(book -> book.snapshot().ownVersion()))
                .orElseThrow();
    }

    static Tenure tenure(SimulatedCluster cluster) {
        return book(cluster).tenure();
    }

    static List<StandingQuery> standing(SimulatedCluster cluster) {
        return book(cluster).standing(-1, Query.MAX_PER_REQUEST).queries();
    }

    static List<String> problems(SimulatedCluster cluster) {
        return running(cluster)
                .map(server -> server.core().follower().problem().orElse(""))
                .toList();
    }

    static <T> CompletableFuture<T> ask(SimulatedCluster cluster, Function<Running, CompletableFuture<T>> request) {
        return new SimulatedOther(cluster, SimulatedOther.Link::new).call(10_000, request);
    }

    static CompletableFuture<Switch.Report> order(SimulatedCluster cluster, Wish wish) {
        return ask(cluster, server -> server.core().admin().advance(wish.to(cluster)));
    }

    static CompletableFuture<?> add(SimulatedCluster cluster, long query) {
        return ask(cluster, server -> server.gateway().put(Query.of(query, 1, 1), OptionalLong.empty()));
    }

    static CompletableFuture<?> end(SimulatedCluster cluster, long query) {
        return ask(cluster, server -> server.gateway().delete(query, OptionalLong.empty()));
    }

    /** Gives whether a position for that tick is accepted. Each cluster gets its own vehicle, so that none is a copy. */
    static CompletableFuture<Boolean> send(SimulatedCluster cluster, long tick) {
        var batch = new PositionBatch.Builder(tick);
        batch.add(
                Long.parseLong(cluster.config.clusterId()),
                SimulatedCluster.ROADS.graph().edgeId(0),
                0);
        return ask(cluster, server -> server.gateway().save(batch.build()))
                .handle((receipt, failure) -> failure == null
                        && Json.MAPPER.valueToTree(receipt).required("accepted").asInt() == 1);
    }

    void await(String what, BooleanSupplier condition) {
        for (long end = tick() + PATIENCE_TICKS; !condition.getAsBoolean(); world.run(5)) {
            if (tick() > end) {
                throw new AssertionError("waited in vain for " + what + ": "
                        + clusters.stream().map(Sites::problems).toList());
            }
        }
    }

    void await(SimulatedCluster cluster, Predicate<Tenure> test) {
        await("a tenure", () -> running(cluster).findAny().isPresent() && test.test(tenure(cluster)));
    }

    <T> CompletableFuture<T> ended(CompletableFuture<T> request) {
        await("a reply", request::isDone);
        return request;
    }

    /** Repeats the order, as the command does. */
    Switch.Report carryOut(SimulatedCluster cluster, Wish wish, Stage last) {
        CompletableFuture<Switch.Report> report = null;
        for (long end = tick() + PATIENCE_TICKS; tick() < end; world.run(250)) {
            report = ended(order(cluster, wish));
            if (!report.isCompletedExceptionally() && report.join().stage() == last) {
                return report.join();
            }
        }
        throw new AssertionError(
                "it never came to " + last + ": " + (report.isCompletedExceptionally() ? report : report.join()));
    }
}
