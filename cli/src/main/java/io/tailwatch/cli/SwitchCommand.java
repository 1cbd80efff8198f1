package io.tailwatch.cli;

import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Progress;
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

    @Option(
            names = "--force",
            description =
                    "Take over at once if the other cluster does not answer. Its last ticks and changes are lost.")
    private boolean force;

    @Option(names = "--only-follow", description = "Only make a cluster that has handed over its successor's standby.")
    private boolean onlyFollow;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (force && onlyFollow) {
            throw new BadInputException("give --force or --only-follow, not both");
        }
        ClusterFolder folder = new ClusterFolder(to);
        var switching =
                new Switching(folder.config().clusterId(), Roster.clientOptions(folder, Right.ADMIN), Progress::note);
        Switch.Report report = onlyFollow ? switching.follow() : switching.takeOver(force);
        if (report.stage() == Switch.Stage.FOLLOWING) {
            System.out.println("It is a standby.");
            return 0;
        }
        System.out.printf("Switched at tick %d.%n", report.tick());
        if (!report.detail().isEmpty()) {
            System.out.println(report.detail());
        }
        return 0;
    }
}
