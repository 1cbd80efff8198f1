package io.tailwatch.cli;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.Archiver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "archive",
        description = {
            "Keeps a cluster's saved positions and queries until interrupted.",
            "Run again, it goes on, and reports any ticks that it missed. Its token needs the right export.",
            "It follows a restore or a switch. --cluster may be given more than once, and --url may name several clusters."
        },
        footer = "  tailwatch archive --cluster marrow --out /srv/evidence --keep-hours 168")
final class ArchiveCommand implements Callable<Integer> {
    /** After this a reader rests until its cluster is found again. */
    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(3);

    @Mixin
    private ConnectOptions connect;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "The archive's folder.")
    private Path out;

    @Option(
            names = "--keep-hours",
            paramLabel = "H",
            defaultValue = "72",
            description = "Deletes what is older than this (default: ${DEFAULT-VALUE}).")
    private double keepHours;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (!(keepHours > 0 && keepHours <= 1_000_000)) {
            throw new BadInputException("--keep-hours must be over 0 and at most 1,000,000, not " + keepHours);
        }
        List<ClientOptions> first = connect.eachCluster(Right.EXPORT);
        new Archiver(
                        () -> latestOptionsOr(first).stream()
                                .map(options -> options.withGiveUpAfter(GIVE_UP_AFTER))
                                .toList(),
                        new Archive(out),
                        Duration.ofMillis(
                                Math.round(keepHours * Duration.ofHours(1).toMillis())),
                        System.out::println)
                .run();
        return 0;
    }

    private List<ClientOptions> latestOptionsOr(List<ClientOptions> earlier) {
        try {
            return connect.eachCluster(Right.EXPORT);
        } catch (IOException | BadInputException beingEdited) {
            return earlier;
        }
    }
}
