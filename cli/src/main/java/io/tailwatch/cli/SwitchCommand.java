package io.tailwatch.cli;

import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.tools.standby.Switching;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "switch",
        description = {
            "Waits until a standby is whole, and hands everything over to it at one tick.",
            "If it is interrupted once it has named the tick, the clusters finish by themselves. It is safe to repeat."
        },
        footer = {"  tailwatch switch --to marrow-2", "  tailwatch switch --to marrow --only-follow"})
final class SwitchCommand implements Callable<Integer> {
    @Option(
            names = "--to",
            paramLabel = "DIR",
            required = true,
            description = "The folder of a standby, or of a cluster that has handed over and is to take over again.")
    private Path to;

    /** Only to refuse them with the cure. */
    @Option(
            names = {"--force", "--allow-force"},
            hidden = true)
    private boolean[] force = {};

    @Option(names = "--only-follow", description = "Only make a cluster that has handed over its successor's standby.")
    private boolean onlyFollow;

    @Option(
            names = "--release",
            description =
                    "Only let an owner go on whose standby release 0.6.0 allowed to be forced. It is your word that the"
                            + " standby has not taken over, and never will by force.")
    private boolean release;

    @Option(
            names = "--drop-off-map",
            description = "Do without the positions on roads that this standby's graph lacks.")
    private boolean dropOffMap;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (force.length > 0) {
            throw new BadInputException(release ? "give --release alone, without --force" : Switch.NO_FORCE);
        }
        if (release && onlyFollow) {
            throw new BadInputException("give only one of --only-follow and --release");
        }
        ClusterFolder folder = new ClusterFolder(to);
        var switching = new Switching(
                folder.config().clusterId(), Roster.clientOptions(folder, Right.ADMIN), ProgressBar::note);
        if (release) {
            System.out.println(switching.release().detail());
            return 0;
        }
        if (onlyFollow) {
            if (switching.follow(dropOffMap).stage() != Switch.Stage.FOLLOWING) {
                throw new BadInputException("this cluster is not a standby: it owns its ticks already");
            }
            System.out.println("It is a standby.");
            return 0;
        }
        Switch.Report report = switching.takeOver(dropOffMap);
        System.out.printf("Switched at tick %d.%n", report.tick());
        if (!report.detail().isEmpty()) {
            System.out.println(report.detail());
        }
        return 0;
    }
}
