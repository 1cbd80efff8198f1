package io.tailwatch.cli;

import io.tailwatch.client.Subscription;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.Ports;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.tools.bench.PositionLoad;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Starts three servers and a generated city, and shows who keeps to a followed rider's trail.",
        footer = {"  tailwatch demo", "  tailwatch demo --seconds 30"})
final class DemoCommand implements Callable<Integer> {
    private static final int SERVERS = 3;
    private static final int INTERSECTIONS = 3000;
    private static final int VEHICLES = 9000;
    private static final int RIDERS = 50;
    private static final int BATCH_SIZE = 1000;
    private static final long SEED = 1;
    private static final int LAG_TICKS = 25;

    /** Strangers lead this rider's list at first, so that there is something to watch. */
    static final int SHOWN_RIDER = 30;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "End after showing this many ticks (default: until interrupted).")
    private @Nullable Integer seconds;

    @Option(
            names = "--port",
            paramLabel = "P",
            description = "HTTP is on P, P+1 and P+2 (default: 7400 if free, else any).")
    private @Nullable Integer port;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterSettings.requireRange("--seconds", seconds, 1, Integer.MAX_VALUE);
        ProgressBar.note("Generating a city and starting " + SERVERS + " servers...");
        RoadGraph graph = city();
        try (LocalCluster cluster = LocalCluster.startTemporary(graph, settings(), 1);
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            show(client, graph);
        }
        return 0;
    }

    static RoadGraph city() {
        return CityGenerator.generate(INTERSECTIONS, SEED);
    }

    static Traffic traffic(RoadGraph city) {
        Followers followers = new Followers(10, LAG_TICKS, LAG_TICKS, Followers.Manner.STEADY_TAIL);
        return new Traffic(city, Scenario.STEADY, VEHICLES, RIDERS, SEED, followers);
    }

    private ClusterSettings settings() {
        ClusterSettings settings = ClusterSettings.of(SERVERS);
        int usual = ClusterSettings.DEFAULT_PORT;
        if (port != null) {
            return settings.withPort(port);
        }
        return IntStream.range(usual, usual + SERVERS).allMatch(Ports::isFree) ? settings.withPort(usual) : settings;
    }

    private void show(TailwatchClient client, RoadGraph graph) throws InterruptedException {
        Traffic traffic = traffic(graph);
        long[] riders = traffic.riders();
        List<Query> queries = IntStream.range(0, riders.length)
                .mapToObj(i -> Query.of(i + 1L, riders[i], Query.DEFAULT_K).by(Measure.TRAIL))
                .toList();
        StandingQuery shown = client.addQueries(queries).get(SHOWN_RIDER);
        long firstTick = Math.max(shown.firstTick(), Schedule.WALL.tickAt(System.currentTimeMillis()) + 1);
        long lastTick = seconds == null ? Query.FOREVER : firstTick + seconds - 1;
        String map = client.servers().getFirst() + "/?query=" + shown.query().id();
        DemoView view = new DemoView(shown.query(), traffic.followerOf(SHOWN_RIDER), LAG_TICKS, map);
        try (Subscription results = client.subscribeToFeed(Query.DEFAULT_FEED, firstTick, lastTick, view)) {
            new PositionLoad(
                            client::send,
                            Schedule.WALL,
                            InstantSource.system(),
                            BATCH_SIZE,
                            false,
                            new PositionLoad.Observer() {})
                    .run(tick -> view.noting(traffic.next(tick), graph), firstTick, lastTick);
            results.done().join();
        }
    }
}
