package io.tailwatch.cli;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.control.QueryFile;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.tools.backup.Backup;
import io.tailwatch.tools.backup.StoppedServers;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = {
            "Writes a cluster's queries and settings, for cluster --restore or init --restore.",
            "It reads a running cluster, or stopped servers' folders. The file has no secrets, but names riders."
        },
        footer = {
            "  tailwatch backup --cluster marrow --out marrow.backup",
            "  tailwatch backup --data /mnt/alpha --data /mnt/bravo --out marrow.backup"
        })
final class BackupCommand implements Callable<Integer> {
    /** Longer than an election. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration PAUSE = Duration.ofMillis(500);

    @Mixin
    private ConnectOptions cluster;

    @Option(
            names = "--data",
            paramLabel = "DIR",
            arity = "1..*",
            description =
                    "A stopped server's folder, of any release, or a local cluster's. Of several, the newest log counts.")
    private List<Path> data = new ArrayList<>();

    @Option(names = "--despite-damage", description = "If the newest log is damaged, takes the changes before that.")
    private boolean despiteDamage;

    @Option(names = "--out", paramLabel = "FILE", required = true, description = "A new file, or a backup to replace.")
    private Path out;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (cluster.namesACluster() == !data.isEmpty()) {
            throw new BadInputException(
                    "name either a running cluster, with --cluster or --url, or folders, with --data");
        }
        requireReplaceable();
        Backup backup;
        if (data.isEmpty()) {
            backup = fromRunning();
        } else {
            try (QueryFileReader in = new StoppedServers(despiteDamage, ProgressBar::note).read(data)) {
                backup = write(in);
            }
        }
        System.out.printf("Wrote %s: %s.%nIt names riders, so keep it private.%n", out, backup.describe(Instant.now()));
        return 0;
    }

    /** A slip must not cost any other file. */
    private void requireReplaceable() throws IOException {
        if (OutputFile.isDevice(out)) {
            throw new BadInputException(out + " is not a file, and a backup must be written whole or not at all");
        }
        if (Files.exists(out) && Files.size(out) > 0) {
            try {
                QueryFileReader.of(out).close();
            } catch (BadInputException other) {
                throw new BadInputException(other.getMessage() + ". It would be overwritten, so name another file");
            }
        }
    }

    private Backup fromRunning() throws IOException, InterruptedException {
        Optional<ClusterFolder> folder = cluster.folder();
        Optional<String> expected = folder.isEmpty()
                ? Optional.empty()
                : Optional.of(folder.get().config().clusterId());
        long giveUpNanos = System.nanoTime() + PATIENCE.toNanos();
        try (TailwatchClient client = new TailwatchClient(cluster.clientOptions(Right.EXPORT))) {
            while (true) {
                List<String> failures = new ArrayList<>();
                List<RuntimeException> refusals = new ArrayList<>();
                for (URI server : client.servers()) {
                    try (InputStream body = client.open(server, "/v1/log/queries", QueryFile.ACCEPT)) {
                        var in = new QueryFileReader(body, "the reply of " + server);
                        requireCurrent(in.header(), server, expected);
                        return write(in);
                    } catch (ClientException e) {
                        lasting(e, server).ifPresent(refusals::add);
                        failures.add(String.valueOf(e.getMessage()));
                    } catch (BadInputException e) {
                        refusals.add(e);
                        failures.add(String.valueOf(e.getMessage()));
                    } catch (IOException e) {
                        if (e instanceof FileSystemException) {
                            throw e;
                        }
                        failures.add(server + ": " + e.getMessage());
                    }
                }
                if (refusals.size() == failures.size()) {
                    throw refusals.getFirst();
                } else if (System.nanoTime() - giveUpNanos > 0) {
                    throw new IOException(
                            "no server gave the queries (%s). If the control group is lost, stop the servers and use backup --data"
                                    .formatted(String.join("; ", failures)));
                }
                Thread.sleep(PAUSE);
            }
        }
    }

    private static Optional<RuntimeException> lasting(ClientException failure, URI server) {
        if (failure.status() == 404) {
            return Optional.of(new BadInputException(
                    server + " is of a release that gives no backups: stop it, and use backup --data"));
        }
        return failure.status() >= 400 && failure.status() < 408 ? Optional.of(failure) : Optional.empty();
    }

    private static void requireCurrent(QueryFile.Header header, URI server, Optional<String> expected) {
        if (expected.filter(id -> !id.equals(header.cluster())).isPresent()) {
            throw new BadInputException("%s is of cluster %s, but the folder is of cluster %s"
                    .formatted(server, header.cluster(), expected.get()));
        }
        if (header.tenure().role() != Tenure.Role.OWNING) {
            throw new BadInputException(
                    "this cluster is being restored, is a standby or has handed over: back up the one that owns the queries");
        }
        if (header.settings().schedule().tickAt(header.takenAtMs())
                > header.tenure().grantedThrough()) {
            throw new BadInputException(
                    "this cluster's standby may have taken over by force: see status, and back up the one that owns the queries");
        }
    }

    private Backup write(QueryFileReader in) throws IOException {
        try (OutputFile file = OutputFile.createPrivate(out)) {
            Backup backup = Backup.write(in, file.stream());
            file.finish();
            return backup;
        }
    }
}
