package io.tailwatch.cli;

import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Founders;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "found",
        description = {
            "Orders the servers of init to found their cluster, and waits until they have.",
            "It asks at a terminal. Anywhere else it only waits for the time that init --found-at has set.",
            "It leaves a cluster that has been founded alone, and exits with 0.",
            Environment.HELP
        },
        defaultValueProvider = Environment.class,
        footer = "  tailwatch found --cluster marrow")
final class FoundCommand implements Callable<Integer> {
    private static final String CURE = "If the cluster is new, run `tailwatch found` at a terminal. For a job, write"
            + " the folder with `init --found-at TIME`, or add \"found_at\": \"TIME\" to every copy of its config.json";

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            required = true,
            description = "A folder with the cluster's config.json, ca.pem and tokens.json.")
    private Path cluster;

    /** Jobs of earlier releases still give it, and must pass where the cluster stands. */
    @Option(names = "--at", hidden = true)
    private @Nullable String formerTime;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFolder folder = new ClusterFolder(cluster);
        Optional<Instant> configured = folder.config().foundingTime();
        try (var founders = new Founders(folder, Credentials.clientOptions(folder, Right.ADMIN))) {
            Founders.State state = founders.await();
            if (state.history() != null) {
                System.out.printf("The cluster was founded before, with history %s.%n", state.history());
            } else {
                String history = founders.order(timeOfOrder(configured, state.now()));
                System.out.printf("Founded the cluster, with history %s.%n", history);
            }
        }
        return 0;
    }

    /** Only a person may mean the present, since a job would mean it again after the disks were lost. */
    private Instant timeOfOrder(Optional<Instant> configured, Instant now) {
        if (formerTime != null) {
            throw new BadInputException("--at and TAILWATCH_AT are gone, and nothing was founded. " + CURE);
        }
        Optional<Console> terminal = Optional.ofNullable(System.console()).filter(Console::isTerminal);
        if (terminal.isEmpty() || configured.filter(now::isBefore).isPresent()) {
            return configured.orElseThrow(() -> new BadInputException("nothing was founded. " + CURE));
        }
        String answer = terminal.get()
                .readLine("Every founder has an empty disk. Is this a new cluster, with no data elsewhere? Type yes: ");
        if (!"yes".equals(answer)) {
            throw new BadInputException("nothing was founded");
        }
        return now;
    }
}
