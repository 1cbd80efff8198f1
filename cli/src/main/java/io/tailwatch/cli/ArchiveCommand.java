package io.tailwatch.cli;

import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.Archiver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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
        footer = {
            "  tailwatch archive --cluster marrow --out /srv/evidence --keep-hours 168",
            "  tailwatch archive --cluster marrow --out /srv/evidence \\",
            "      --serve 127.0.0.1:7500 --graph city --tokens agents.json"
        })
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
            description = "Deletes what is older than this (default: as in the folder's last run, or "
                    + Archiver.DEFAULT_HOURS + ").")
    private @Nullable Double keepHours;

    @ArgGroup(exclusive = false, heading = "%nTo give agents evidence in the browser, and Prometheus metrics:%n")
    private @Nullable ServeOptions serve;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (keepHours != null && !(keepHours > 0 && keepHours <= 1_000_000)) {
            throw new BadInputException("--keep-hours must be over 0 and at most 1,000,000, not " + keepHours);
        }
        Archive archive = new Archive(out);
        Archiver archiver = new Archiver(
                connect.eachClusterAndSecret(Right.EXPORT).stream()
                        .<Archiver.Source>map(source -> () -> source.read().withGiveUpAfter(GIVE_UP_AFTER))
                        .toList(),
                archive,
                keepHours == null
                        ? null
                        : Duration.ofMillis(
                                Math.round(keepHours * Duration.ofHours(1).toMillis())),
                System.out::println);
        if (serve == null) {
            archiver.run();
        } else {
            serve.during(archiver, archive);
        }
        return 0;
    }
}
