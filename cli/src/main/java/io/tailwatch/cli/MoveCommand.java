package io.tailwatch.cli;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.Tokens;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.model.WholeNumbers;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.move.Move;
import io.tailwatch.tools.move.OldQueries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "move",
        description = {
            "Prepares a new cluster to take over, while clients send to both. Safe to repeat.",
            "Copies the queries, waits for whole windows and compares results. Exits with 0 when subscribers may move."
        },
        footer = {
            "  tailwatch move --from marrow --to marrow-2 --graph city-2",
            "  tailwatch move --from marrow --to marrow-2 --feed app-1,app-2    # from release 0.2.0"
        })
final class MoveCommand implements Callable<Integer> {
    /** Nothing here is in a hurry, and a list of 10,000 queries should not be asked for twice. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    @Option(names = "--from", paramLabel = "DIR", required = true, description = "The old cluster's folder.")
    private Path from;

    @Option(names = "--to", paramLabel = "DIR", required = true, description = "The new cluster's folder.")
    private Path to;

    @Option(
            names = "--graph",
            paramLabel = "DIR",
            description =
                    "The new cluster's graph, to tell a vehicle on a road that it lacks from one that is not sent.")
    private @Nullable Path graph;

    @Option(
            names = "--feed",
            paramLabel = "NAME",
            split = ",",
            description = "If the old release cannot list its queries: the feeds to copy (default: default).")
    private List<String> feeds = List.of(Query.DEFAULT_FEED);

    @Option(names = "--ids", paramLabel = "FILE", description = "Likewise: further queries' ids, one a line.")
    private @Nullable Path idsFile;

    @Option(
            names = "--tolerance",
            paramLabel = "PERCENT",
            defaultValue = "1",
            description = "Of a tick's positions, those that the new cluster may lack (default: ${DEFAULT-VALUE}).")
    private double tolerance;

    @Option(
            names = "--agreement",
            paramLabel = "PERCENT",
            defaultValue = "90",
            description = "Of the old matches, those that the new results must list too (default: ${DEFAULT-VALUE}).")
    private double agreement;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            defaultValue = "3600",
            description = "How long to wait for whole windows (default: ${DEFAULT-VALUE}).")
    private int waitSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!(tolerance >= 0 && tolerance <= 100 && agreement >= 0 && agreement <= 100)) {
            throw new BadInputException("--tolerance and --agreement must be from 0 to 100");
        }
        ClusterSettings.requireRange("--wait", waitSeconds, 1, Integer.MAX_VALUE);
        RoadGraph newMap = graph == null ? null : RoadIndexes.openGraph(graph);
        List<Long> ids = ids();
        try (TailwatchClient old = connect(from);
                TailwatchClient next = connect(to)) {
            if (graph != null && !next.status().path("graph").asText().equals(GraphFolder.fingerprint(graph))) {
                throw new BadInputException(graph + " is not the new cluster's graph");
            }
            warnOfPhonesTokens();
            var limits = new Move.Limits(tolerance / 100, agreement / 100, Duration.ofSeconds(waitSeconds));
            Optional<String> objection = new Move(
                            new OldQueries(old, feeds, ids),
                            new ClusterFolder(from),
                            next,
                            new ClusterFolder(to),
                            newMap,
                            limits,
                            System.out::println)
                    .prepare();
            System.out.println(objection
                    .map(why -> "Not ready: " + why + ".")
                    .orElse("Ready: subscribers may move to the new cluster."));
            return objection.isEmpty() ? 0 : Main.FAILED;
        }
    }

    private static TailwatchClient connect(Path folder) throws IOException {
        return new TailwatchClient(Roster.clientOptions(new ClusterFolder(folder))
                .withPatience(PATIENCE)
                .withGiveUpAfter(Duration.ofSeconds(30)));
    }

    private void warnOfPhonesTokens() throws IOException {
        if (!signingId(new ClusterFolder(from)).equals(signingId(new ClusterFolder(to)))) {
            System.out.println("Tokens: those of phones work on one cluster only; see tailwatch token copy");
        }
    }

    private static String signingId(ClusterFolder folder) throws IOException {
        return Files.exists(folder.tokensFile())
                ? Tokens.read(folder.tokensFile()).signingId(folder.config().clusterId())
                : "";
    }

    private List<Long> ids() throws IOException {
        List<Long> ids = new ArrayList<>();
        for (String line : idsFile == null ? List.<String>of() : Files.readAllLines(idsFile)) {
            try {
                if (!line.isBlank()) {
                    ids.add(WholeNumbers.parse(line.strip()));
                }
            } catch (NumberFormatException e) {
                throw new BadInputException(idsFile + " has '" + line + "', which is no query's id", e);
            }
        }
        return ids;
    }
}
