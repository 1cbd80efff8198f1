package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.faults.stress.Caller;
import io.tailwatch.faults.stress.Churn;
import io.tailwatch.faults.stress.DeafSubscribers;
import io.tailwatch.faults.stress.Flood;
import io.tailwatch.faults.stress.Hoard;
import io.tailwatch.faults.stress.NewConnections;
import io.tailwatch.faults.stress.Resumes;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.tools.ClusterSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "stress",
        description = "Misbehaves towards a running test cluster, and tallies its answers. Run bench beside it.",
        footer = "  tailwatch stress flood --cluster marrow --graph city --rate 10000000 --seconds 30",
        synopsisSubcommandLabel = "(flood | hoard | churn | deaf | resume | connect)")
final class StressCommand {
    /** What every kind of stress needs. */
    static final class Target {
        @Mixin
        private ConnectOptions connect;

        @Option(names = "--seconds", paramLabel = "N", defaultValue = "30", description = "For how long (default: 30).")
        private int seconds;
    }

    private interface Stress {
        void run(Caller caller, TailwatchClient client, Schedule schedule, Duration duration)
                throws IOException, InterruptedException;
    }

    @Command(name = "flood", description = "Sends positions at a rate, and never waits or retries.")
    void flood(
            @Mixin Target target,
            @Option(names = "--graph", paramLabel = "DIR", required = true, description = "The graph folder.")
                    Path graph,
            @Option(names = "--rate", paramLabel = "N", required = true, description = "Positions a second.") int rate,
            @Option(
                            names = "--vehicles",
                            paramLabel = "N",
                            description = "Vehicles that take turns (default: the rate).")
                    @Nullable
                    Integer vehicles,
            @Option(
                            names = "--batch",
                            paramLabel = "N",
                            defaultValue = "65536",
                            description = "Positions a request (default: 65536).")
                    int batch,
            @Option(names = "--grow", description = "Begin with no vehicles, and reach them all at the end.")
                    boolean grow,
            @Option(names = "--latlon", description = "Send JSON with coordinates.") boolean latlon)
            throws IOException, InterruptedException {
        ClusterSettings.requireRange("--rate", rate, 1, Integer.MAX_VALUE);
        ClusterSettings.requireRange("--vehicles", vehicles, 1, Integer.MAX_VALUE);
        ClusterSettings.requireRange("--batch", batch, 1, PositionBatch.MAX_SIZE);
        Flood flood = new Flood(
                GraphFolder.read(graph), rate, Objects.requireNonNullElse(vehicles, rate), batch, grow, latlon);
        run(target, Right.POSITIONS, (caller, _, schedule, duration) -> flood.run(caller, schedule, duration));
    }

    @Command(name = "hoard", description = "Starts queries in the feed stress-hoard, and never ends them.")
    void hoard(
            @Mixin Target target,
            @Option(names = "--rate", paramLabel = "N", required = true, description = "Queries a second.") int rate,
            @Option(
                            names = "--k",
                            paramLabel = "K",
                            defaultValue = "100",
                            description = "Matches a query (default: 100).")
                    int k,
            @Option(
                            names = "--riders",
                            paramLabel = "N",
                            defaultValue = "1000",
                            description = "Riders, which a flood of so many vehicles keeps live (default: 1000).")
                    int riders)
            throws IOException, InterruptedException {
        ClusterSettings.requireRange("--rate", rate, 1, 1_000_000);
        ClusterSettings.requireRange("--k", k, 1, Query.MAX_K);
        ClusterSettings.requireRange("--riders", riders, 1, Integer.MAX_VALUE);
        run(target, Right.QUERY, (caller, _, _, duration) -> new Hoard(rate, k, riders).run(caller, duration));
    }

    @Command(name = "churn", description = "Starts and ends queries with single PUTs and DELETEs.")
    void churn(
            @Mixin Target target,
            @Option(
                            names = "--rate",
                            paramLabel = "N",
                            defaultValue = "1000",
                            description = "Of each a second (default: 1000).")
                    int rate)
            throws IOException, InterruptedException {
        ClusterSettings.requireRange("--rate", rate, 1, 1_000_000);
        run(target, Right.QUERY, (caller, _, schedule, duration) -> new Churn(rate).run(caller, schedule, duration));
    }

    @Command(name = "deaf", description = "Subscribes to a feed of 10,000 queries, and never reads.")
    void deaf(
            @Mixin Target target,
            @Option(
                            names = "--streams",
                            paramLabel = "N",
                            defaultValue = "100",
                            description = "Subscribers (default: 100).")
                    int streams,
            @Option(
                            names = "--back",
                            paramLabel = "TICKS",
                            defaultValue = "0",
                            description = "Wait so many ticks, and resume from before them (default: 0).")
                    int back)
            throws IOException, InterruptedException {
        ClusterSettings.requireRange("--streams", streams, 1, 100_000);
        ClusterSettings.requireRange("--back", back, 0, 86_400);
        run(target, Right.QUERY, new DeafSubscribers(streams, back)::run);
    }

    @Command(
            name = "resume",
            description = "Starts queries, and later opens a stream for each from its start, all at once.")
    void resume(
            @Mixin Target target,
            @Option(
                            names = "--streams",
                            paramLabel = "N",
                            defaultValue = "10000",
                            description = "Queries (default: 10000).")
                    int streams,
            @Option(
                            names = "--back",
                            paramLabel = "TICKS",
                            defaultValue = "58",
                            description = "How much later (default: 58).")
                    int back,
            @Option(
                            names = "--at",
                            paramLabel = "MS",
                            defaultValue = "0",
                            description = "Not before this Unix time, and then from --back ticks before it.")
                    long atMillis)
            throws IOException, InterruptedException {
        ClusterSettings.requireRange("--streams", streams, 1, 1_000_000);
        ClusterSettings.requireRange("--back", back, 0, 86_400);
        run(target, Right.QUERY, new Resumes(streams, back, atMillis)::run);
    }

    @Command(name = "connect", description = "Sends single positions and health checks, each on a new connection.")
    void connect(
            @Mixin Target target,
            @Option(
                            names = "--rate",
                            paramLabel = "N",
                            defaultValue = "100",
                            description = "Positions a second (default: 100).")
                    int rate,
            @Option(
                            names = "--edge",
                            paramLabel = "ID",
                            defaultValue = "0",
                            description = "Where they are (default: 0).")
                    int edge)
            throws IOException, InterruptedException {
        ClusterSettings.requireRange("--rate", rate, 1, 100_000);
        run(
                target,
                Right.POSITIONS,
                (caller, _, schedule, duration) -> new NewConnections(rate, edge).run(caller, schedule, duration));
    }

    private static void run(Target target, Right needed, Stress stress) throws IOException, InterruptedException {
        ClusterSettings.requireRange("--seconds", target.seconds, 1, 86_400);
        ClientOptions options = target.connect.clientOptions(needed);
        try (TailwatchClient client = new TailwatchClient(options);
                Caller caller = new Caller(options)) {
            JsonNode status = client.status();
            if (status.path("clock").asText().equals("manual")) {
                throw new BadInputException("stress needs a cluster on the wall clock");
            }
            Schedule schedule = Schedule.ofStatus(status);
            stress.run(caller, client, schedule, Duration.ofSeconds(target.seconds));
            caller.report().forEach(System.out::println);
        }
    }
}
