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
import java.util.stream.Stream;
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
                    "Take over even if the other cluster does not answer, once its lease has run out. It needs an earlier"
                            + " --allow-force; otherwise restore a backup. Positions that were not copied are lost."
                            + " After a handover, it ends the wait for the other cluster's last ticks.")
    private boolean force;

    @Option(names = "--only-follow", description = "Only make a cluster that has handed over its successor's standby.")
    private boolean onlyFollow;

    @Option(
            names = "--allow-force",
            description =
                    "Only let this standby be forced later. From then on its owner acknowledges no change of a query,"
                            + " and stops within about 30 ticks, whenever the standby is dead or cut off.")
    private boolean allowForce;

    @Option(
            names = "--release",
            description =
                    "Only undo --allow-force. If the standby is gone for good, name the owner's folder and add --force.")
    private boolean release;

    @Option(
            names = "--drop-off-map",
            description = "Do without the positions on roads that this standby's graph lacks.")
    private boolean dropOffMap;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Stream.of(force || release, onlyFollow, allowForce)
                        .filter(given -> given)
                        .count()
                > 1) {
            throw new BadInputException("give only one of --force, --only-follow, --allow-force and --release");
        }
        ClusterFolder folder = new ClusterFolder(to);
        var switching =
                new Switching(folder.config().clusterId(), Roster.clientOptions(folder, Right.ADMIN), Progress::note);
        if (allowForce || release) {
            System.out.println((release ? switching.release(force) : switching.allowForce(dropOffMap)).detail());
            return 0;
        }
        if (onlyFollow) {
            if (switching.follow(dropOffMap).stage() != Switch.Stage.FOLLOWING) {
                throw new BadInputException("this cluster is not a standby: it owns its ticks already");
            }
            System.out.println("It is a standby.");
            return 0;
        }
        Switch.Report report = switching.takeOver(force, dropOffMap);
        System.out.printf("Switched at tick %d.%n", report.tick());
        if (!report.detail().isEmpty()) {
            System.out.println(report.detail());
        }
        return 0;
    }
}
