package io.tailwatch.cli;

import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Founders;
import io.tailwatch.tools.Progress;
import java.io.Console;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "found",
        description = {
            "Orders the servers of init to found their cluster, and waits until they have.",
            "It leaves a cluster that has been founded alone, and exits with 0.",
            Environment.HELP
        },
        defaultValueProvider = Environment.class,
        footer = {"  tailwatch found --cluster marrow", "  tailwatch found --cluster marrow --at 2027-01-15T08:00Z"})
final class FoundCommand implements Callable<Integer> {
    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            required = true,
            description = "A folder with the cluster's config.json, ca.pem and tokens.json.")
    private Path cluster;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description =
                    "When to found it, in ISO 8601 with a zone. A server that started later refuses, so a job with a"
                            + " fixed time never founds it twice. Without this, the command asks at the terminal.")
    private @Nullable String at;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Instant named = at == null ? null : parse(at);
        ClusterFolder folder = new ClusterFolder(cluster);
        try (var founders = new Founders(folder, Credentials.clientOptions(folder, Right.ADMIN))) {
            Founders.State state = founders.await();
            if (state.history() != null) {
                System.out.printf("The cluster was founded before, with history %s.%n", state.history());
            } else {
                Instant time = named == null ? confirmed(state.now()) : named;
                String order = folder.config().clusterId() + " " + time;
                requireNoOtherOrder(order, folder.config().clusterId());
                String history = founders.order(time);
                note(order);
                System.out.printf("Founded the cluster, with history %s.%n", history);
            }
        }
        return 0;
    }

    private Path orderFile() {
        return cluster.resolve("founding-order");
    }

    /** Servers refuse the same order again, but cannot tell a new one from the first. */
    private void requireNoOtherOrder(String order, String clusterId) throws IOException {
        String earlier =
                Files.exists(orderFile()) ? Files.readString(orderFile()).strip() : order;
        if (earlier.startsWith(clusterId) && !earlier.equals(order)) {
            throw new BadInputException(
                    ("this cluster was founded before, and its founders' disks are now empty. Give them"
                                    + " their own disks, or restore a backup. To found it anew, without its data, delete %s")
                            .formatted(orderFile()));
        }
    }

    private void note(String order) {
        try {
            DurableFiles.replace(orderFile(), (order + "\n").getBytes(StandardCharsets.UTF_8));
        } catch (IOException readOnly) {
            Progress.note("The folder cannot note this founding, so never give it another --at: " + readOnly);
        }
    }

    private static Instant parse(String time) {
        return IsoTimes.parse(time)
                .orElseThrow(() -> new BadInputException(
                        "--at must be like 2027-01-15T08:00Z, not " + BadInputException.quote(time)));
    }

    /** Only a person may mean the present, since a job would mean it again after the disks were lost. */
    private static Instant confirmed(Instant now) {
        Optional<String> answer = Optional.ofNullable(System.console())
                .filter(Console::isTerminal)
                .map(terminal -> terminal.readLine(
                        "Every founder has an empty disk. Is this a new cluster, with no data elsewhere? Type yes: "));
        if (!answer.equals(Optional.of("yes"))) {
            throw new BadInputException("nothing was founded. If the cluster is new, add --at "
                    + now.plusSeconds(1).truncatedTo(ChronoUnit.SECONDS));
        }
        return now;
    }
}
