package io.tailwatch.cli;

import io.tailwatch.faults.FaultTest;
import io.tailwatch.faults.check.CheckFindings;
import io.tailwatch.faults.inject.Fault;
import io.tailwatch.faults.inject.Sandbox;
import io.tailwatch.faults.load.Load;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "faults",
        description =
                "Records what clients see while servers fail under load, and checks it against the five promises.",
        footer = {
            "  tailwatch faults --out run",
            "  tailwatch faults --out run --faults isolate:control,pause-5s:gateway,all-down --seed 7",
            "  tailwatch faults --out run --cluster marrow --graph city --seconds 1800"
        })
final class FaultsCommand implements Callable<Integer> {
    private static final int INTERSECTIONS = 2000;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            required = true,
            description = "A new folder for the history, the report and the servers' files.")
    private Path out;

    @Option(
            names = "--faults",
            paramLabel = "KIND[:TARGET]",
            split = ",",
            defaultValue = "restart:control,pause-5s:gateway,empty-disk:shard,all-down",
            description = "The faults in order, or all. docs/testing.md lists them (default: ${DEFAULT-VALUE}).")
    private List<String> faults;

    @Option(names = "--random", paramLabel = "N", description = "Draw this many faults from the seed instead.")
    private int randomFaults;

    @Option(names = "--seed", paramLabel = "S", description = "Decides the traffic and the faults (default: 1).")
    private long seed = 1;

    @Option(names = "--servers", paramLabel = "N", description = "Servers to start (default: 5).")
    private int servers = 5;

    @Option(names = "--replicas", paramLabel = "3|5", description = "Of each shard at the start (default: 3).")
    private int replicas = ClusterConfig.USUAL_REPLICAS;

    @Option(names = "--graph", paramLabel = "DIR", description = "The graph folder (default: a small generated city).")
    private @Nullable Path graph;

    @Option(names = "--vehicles", paramLabel = "N", description = "Vehicles (default: 5000).")
    private int vehicles = 5000;

    @Option(names = "--queries", paramLabel = "N", description = "Standing queries (default: 100).")
    private int queries = 100;

    @Mixin
    private ConnectOptions connect;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "How long to load a running cluster, whose faults are then up to you (default: 60).")
    private int seconds = 60;

    @Option(
            names = "--minorities",
            paramLabel = "FILE",
            description = "CSV of server,from_ms,to_ms: when servers had no majority. Read after the load has ended.")
    private @Nullable Path minorities;

    @Option(names = "--recheck", description = "Only check the history in --out again.")
    private boolean recheck;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterSettings.requireRange("--vehicles", vehicles, 100, 1_000_000);
        ClusterSettings.requireRange("--queries", queries, 5, 10_000);
        ClusterSettings.requireRange("--seconds", seconds, 1, 86_400);
        ClusterSettings.requireRange("--servers", servers, 3, 15);
        ClusterSettings.requireRange("--random", randomFaults, 0, 1000);
        ClusterConfig.requireReplicas(replicas);
        FaultTest test = new FaultTest(
                Objects.requireNonNullElse(graph, out.resolve("graph")), out, new Load.Size(vehicles, queries), seed);
        if (connect.namesACluster() && !recheck) {
            if (graph == null) {
                throw new BadInputException("name the running cluster's graph with --graph");
            }
            test.watch(connect.clientOptions(Right.POSITIONS, Right.QUERY), Duration.ofSeconds(seconds));
        } else if (!recheck) {
            List<Fault> plan = plan();
            Fault.requireFit(plan, servers, replicas);
            if (plan.stream().anyMatch(fault -> fault.kind().needsSandbox()) && !Sandbox.isInside()) {
                return Sandbox.runInside(
                        Main.class, spec.commandLine().getParseResult().originalArgs());
            }
            test.requireNewFolder();
            if (graph == null) {
                GraphFolder.write(CityGenerator.generate(INTERSECTIONS, seed), test.graphFolder());
            }
            test.inject(ClusterSettings.of(servers).withReplicas(replicas), plan);
        }
        CheckFindings findings = test.check(minorities);
        System.out.print(findings.report());
        return findings.broken().isEmpty() ? 0 : Main.FAILED;
    }

    private List<Fault> plan() {
        if (randomFaults > 0) {
            return Fault.random(randomFaults, servers, replicas, seed);
        }
        return faults.equals(List.of("all"))
                ? Fault.all(replicas)
                : faults.stream().map(FaultsCommand::parse).toList();
    }

    private static Fault parse(String typed) {
        String[] parts = typed.split(":", 2);
        return new Fault(
                EnumNames.parse("a fault", parts[0], Fault.Kind.values()),
                parts.length == 1 ? Fault.Target.ANY : EnumNames.parse("a target", parts[1], Fault.Target.values()));
    }
}
