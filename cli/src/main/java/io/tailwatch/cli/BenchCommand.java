package io.tailwatch.cli;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.faults.stress.PlainSender;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.server.memory.FirstTouch;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.PlannedLoad;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.tools.bench.Bench;
import io.tailwatch.tools.bench.BenchPart;
import io.tailwatch.tools.bench.ClusterClock;
import io.tailwatch.tools.bench.PartTraffic;
import io.tailwatch.tools.bench.Reports;
import io.tailwatch.tools.bench.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench",
        description = {
            "Drives a cluster with generated live traffic, measures it and checks its answers.",
            "Without --url or --cluster it starts a cluster of its own. Exits with 1 on a wrong or missing result."
        },
        footer = {
            "  tailwatch bench --graph city --servers 5 --vehicles 2000000 --queries 50000 --ticks 300",
            "  tailwatch bench --graph city --url https://a:7400,https://b:7400 --ca ca.pem --token TOKEN"
        })
final class BenchCommand implements Callable<Integer> {
    /** The oracle's work for a result grows with the graph and the fleet; this much in all takes half a minute. */
    private static final int ORACLE_BUDGET = 160_000_000;

    /** A sender that has to touch new memory stalls, and then measures itself. */
    private static final long HEAP_BYTES_A_VEHICLE = 2000;

    @Option(names = "--graph", paramLabel = "DIR", required = true, description = "The graph folder.")
    private Path graphFolder;

    @Mixin
    private TrafficOptions traffic;

    @Option(
            names = "--measure",
            paramLabel = "M",
            defaultValue = "same_tick",
            description = "Of every query: " + Measure.CHOICES + " (default: ${DEFAULT-VALUE}).")
    private String measure;

    @Option(
            names = "--ticks",
            paramLabel = "N",
            defaultValue = "60",
            description = "Measured ticks (default: ${DEFAULT-VALUE}).")
    private int ticks;

    @Option(
            names = "--warmup",
            paramLabel = "N",
            defaultValue = "60",
            description = "Ticks before those (default: ${DEFAULT-VALUE}).")
    private int warmup;

    @Option(
            names = "--batch",
            paramLabel = "N",
            defaultValue = "2000",
            description = "Positions a batch (default: ${DEFAULT-VALUE}).")
    private int batch;

    @Option(
            names = "--feed-size",
            paramLabel = "N",
            defaultValue = "1000",
            description = "Queries a feed (default: ${DEFAULT-VALUE}).")
    private int feedSize;

    @Option(names = "--streams", paramLabel = "N", description = "Follow this many queries on a stream each.")
    private int streams;

    @Option(
            names = "--churn",
            paramLabel = "N",
            description = "Also start this many queries each tick, for ten ticks each.")
    private int churn;

    @Option(
            names = "--surge",
            paramLabel = "N",
            description =
                    "Overload matching: add this many queries on costly riders for the middle third of the ticks.")
    private int surge;

    @Option(
            names = "--surge-city",
            paramLabel = "N",
            description = "Keep the surge to this city of the report. Without --surge, it doubles that city's queries.")
    private @Nullable Integer surgeCity;

    @Option(
            names = "--mobile-delay",
            description = "Delay each batch as a mobile network would: 200 ms at the median, 1 s at p99.")
    private boolean mobileDelay;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description =
                    "Send positions without the client library: N requests at a time to ready servers, one attempt each.")
    private @Nullable Integer connections;

    @Option(
            names = "--names",
            description = "Give every vehicle and query a UUID, and check each name that comes back.")
    private boolean names;

    @Option(
            names = "--reports",
            paramLabel = "FORM",
            defaultValue = "edges",
            description =
                    "edges (default); coordinates, as JSON with bearings and times; or phones, which upload those with"
                            + " --names every 1 to 5 s and 0.2 to 5 s late. The uploads of overlapping-phones overtake each other.")
    private String reports;

    @Option(names = "--json", description = "Send positions and receive results as JSON instead of binary.")
    private boolean json;

    @Option(
            names = "--patience-ms",
            paramLabel = "MS",
            description = "The silence after which another server is tried (default: 200, more with many streams).")
    private @Nullable Integer patienceMillis;

    @Option(
            names = "--samples",
            paramLabel = "N",
            description = "Results to check against the oracle (default: 60 to 400, by size).")
    private @Nullable Integer samples;

    @Option(
            names = "--part",
            paramLabel = "I/N",
            description = "Send one of N parts of the run; other machines send the rest.")
    private @Nullable String part;

    @Option(
            names = "--start",
            paramLabel = "SECONDS",
            description = "With --part: the Unix time at which all parts begin.")
    private @Nullable Long start;

    @Option(names = "--csv", paramLabel = "FILE", description = "Write each tick's figures.")
    private @Nullable Path csv;

    @Mixin
    private ConnectOptions connect;

    @Option(names = "--servers", paramLabel = "N", description = "Servers of its own cluster (default: 3).")
    private @Nullable Integer servers;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "Keep its own cluster's data and logs in this new folder.")
    private @Nullable Path data;

    @Mixin
    private MatchingOptions matching;

    @Mixin
    private TickOptions tickOptions;

    @Mixin
    private ThreadOption threads;

    @Override
    public Integer call() throws IOException, InterruptedException {
        validate();
        ClusterSettings settings = matching.settings(servers, null, "wall", tickOptions);
        RoadGraph graph = GraphFolder.read(graphFolder);
        Workload workload = workload(graph);
        Outputs.requireApart(csv == null ? List.of() : List.of(csv), graphFolder);
        try (OutputFile rows = OutputFile.create(csv)) {
            Bench bench = drive(graph, workload, settings);
            bench.figures().forEach(System.out::println);
            rows.stream().write(bench.csv().getBytes(StandardCharsets.UTF_8));
            rows.finish();
            bench.check().forEach(System.out::println);
            return bench.isFaultless() ? 0 : Main.FAILED;
        }
    }

    private void validate() {
        traffic.validate();
        ClusterSettings.requireRange("--patience-ms", patienceMillis, 50, 60_000);
        ClusterSettings.requireRange("--connections", connections, 1, 50_000);
        ClusterSettings.requireRange("--surge-city", surgeCity, 1, Integer.MAX_VALUE);
        boolean describesOwnCluster = servers != null
                || data != null
                || matching.anyNamed()
                || tickOptions.anyNamed()
                || threads.orElse(0) > 0;
        if (connect.namesACluster() && describesOwnCluster) {
            throw new BadInputException(
                    "a running cluster has its own settings: leave out --servers, --window and the like");
        }
        if (!BenchPart.parse(part, start).isWhole() && !connect.namesACluster()) {
            throw new BadInputException("--part needs a running cluster: give --cluster or --url");
        }
        if (connections != null && reports().areFromPhones()) {
            throw new BadInputException("phones' uploads go through the client library: leave out --connections");
        }
        if (data != null && new ClusterFolder(data).exists()) {
            throw new BadInputException(
                    data + " already holds a cluster: name a new folder, or start it and use --cluster");
        }
    }

    private Workload workload(RoadGraph graph) {
        int affordable = Math.clamp(ORACLE_BUDGET / ((long) graph.nodeCount() + traffic.vehicles), 60, 400);
        return new Workload(
                traffic.scenario(),
                traffic.wrongPlace(),
                traffic.seed,
                traffic.vehicles,
                traffic.queries,
                traffic.k,
                warmup,
                ticks,
                batch,
                feedSize,
                streams,
                churn,
                surge,
                Objects.requireNonNullElse(surgeCity, Workload.ANY_CITY),
                mobileDelay,
                Objects.requireNonNullElse(samples, affordable),
                BenchPart.parse(part, start),
                EnumNames.measure(measure),
                names || reports().areFromPhones(),
                reports());
    }

    private Reports reports() {
        return EnumNames.parse("--reports", reports, Reports.values());
    }

    private Bench drive(RoadGraph graph, Workload workload, ClusterSettings settings)
            throws IOException, InterruptedException {
        ProgressBar.note("Preparing the traffic...");
        PartTraffic generated = workload.newTraffic(graph);
        FirstTouch.growHeap(
                HEAP_BYTES_A_VEHICLE * workload.vehicles() / workload.part().count());
        try (LocalCluster own = connect.namesACluster() ? null : startCluster(settings)) {
            ClientOptions options =
                    own == null ? connect.clientOptions(Right.POSITIONS, Right.QUERY) : own.clientOptions();
            ClusterClock clock = new ClusterClock();
            ClientOptions tuned =
                    options.withJson(json).withPatience(patience()).withClock(clock);
            try (TailwatchClient client = new TailwatchClient(tuned);
                    PlainSender plain = connections == null ? null : new PlainSender(options, connections)) {
                Bench bench = new Bench(client, clock, graph, workload, generated);
                Thread tokens =
                        Thread.startVirtualThread(() -> connect.followToken(client, Right.POSITIONS, Right.QUERY));
                try {
                    bench.drive(plain == null ? client::send : plain::send, plain == null ? client::send : plain::send);
                } finally {
                    tokens.interrupt();
                }
                return bench;
            }
        }
    }

    /** Every stream gets a keep-alive this often, so by default it grows to hold them to 2,000 a second. */
    private Duration patience() {
        return Duration.ofMillis(Objects.requireNonNullElse(patienceMillis, Math.max(200, streams / 2)));
    }

    private LocalCluster startCluster(ClusterSettings settings) throws IOException, InterruptedException {
        return data == null
                ? LocalCluster.startTemporary(graphFolder, settings, threads.orElse(0), PlannedLoad.HEAVY)
                : LocalCluster.start(graphFolder, data, settings, threads.orElse(0));
    }
}
