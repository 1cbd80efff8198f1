package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.Predecessor;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.tools.ServerProcess;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        description = {
            "Runs a cluster on this machine until interrupted.",
            "Run again, it resumes from its folder. Once all servers are ready it lists them in DIR/cluster.json."
        },
        footer = {
            "  tailwatch cluster --graph city --servers 5 --data run",
            "  tailwatch cluster --graph city --servers 3 --data steps --port 9000 --clock manual",
            "  tailwatch cluster --graph city --servers 5 --data run-2 --restore run.backup",
            "  tailwatch cluster --graph city-2 --data run-2 --port 7500 --standby-of run"
        })
final class ClusterCommand implements Callable<Integer> {
    @Option(names = "--graph", paramLabel = "DIR", required = true, description = "The graph folder.")
    private Path graph;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            required = true,
            description = "Where the cluster keeps its data and logs.")
    private Path data;

    @Option(names = "--servers", paramLabel = "N", description = "Server processes (default: 3).")
    private @Nullable Integer servers;

    @Option(names = "--zones", paramLabel = "Z", description = "Puts server i in zone i mod Z (default: no zones).")
    private @Nullable Integer zones;

    @Option(names = "--port", paramLabel = "P", description = "HTTP is on P, P+1, ... (default: 7400).")
    private @Nullable Integer port;

    @Option(names = "--clock", paramLabel = "wall|manual", description = "What closes ticks (default: wall).")
    private @Nullable String clock;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description =
                    "Of each shard (default: 3). Five survive the loss of any two servers, and need five or more.")
    private @Nullable Integer replicas;

    @Mixin
    private RestoreOption restore;

    @Mixin
    private StandbyOption standby;

    @Mixin
    private MatchingOptions matching;

    @Mixin
    private TickOptions ticks;

    @Mixin
    private ThreadOption threads;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterSettings settings =
                matching.settings(servers, port, clock, ticks).withZones(zones).withReplicas(replicas);
        ClusterFolder folder = new ClusterFolder(data);
        requireNoUnlistedData(folder);
        if (port == null && !folder.exists()) {
            settings = settings.withPort(ClusterSettings.DEFAULT_PORT);
        }
        if (standby.keys() != null) {
            throw new BadInputException("the standby of a cluster made by init needs its keys: use init --standby-of");
        }
        Predecessor predecessor = standby.orElse(restore, folder);
        try (LocalCluster cluster = LocalCluster.start(graph, data, settings, threads.orElse(0), predecessor)) {
            for (ServerProcess server : cluster.servers()) {
                System.out.printf(
                        "server %d  %s  pid %d  %s%n",
                        server.member().id(), server.url(), server.process().pid(), server.log());
                var _ = server.process().onExit().thenRun(() -> {
                    if (!cluster.isClosed()) {
                        ProgressBar.note(server.obituary());
                    }
                });
            }
            System.out.println("Ready. Press Ctrl-C to stop.");
            Thread.sleep(Long.MAX_VALUE);
        }
        return 0;
    }

    /** The folder has then been restored in part, and the cluster would begin anew, or wait, beside its own data. */
    private static void requireNoUnlistedData(ClusterFolder folder) throws IOException {
        int listed = folder.exists() ? folder.everyMember().size() : 0;
        for (int id = listed; id <= Member.MAX_ID; id++) {
            Path found = folder.path().resolve("server-" + id);
            if (Files.exists(found.resolve("raft"))) {
                throw new BadInputException("%s has the data of server %d, but no %s: put that back, or move %s away"
                        .formatted(
                                folder.path(), id, listed == 0 ? "config.json" : "server-" + listed + ".json", found));
            }
        }
    }
}
