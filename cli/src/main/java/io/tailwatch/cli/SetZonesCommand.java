package io.tailwatch.cli;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.consensus.disk.FoundingRecord;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "set-zones",
        description = "Gives a running cluster's servers their zones, and waits until it can survive the loss of one.",
        footer = "  tailwatch set-zones --cluster marrow --zones east,west,north,east,west")
final class SetZonesCommand implements Callable<Integer> {
    @Mixin
    private FolderOption cluster;

    @Option(
            names = "--zones",
            paramLabel = "ZONE",
            split = ",",
            required = true,
            description = "The zone of each server, in order of id.")
    private List<String> names;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFolder folder = cluster.folder();
        List<Member> members = inZones(folder.members(), names);
        Zones zones = Zones.of(members);
        try (TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            cluster.requireOwnStatus(client);
            client.setZones(zones.names());
            folder.setZones(zones.names());
            new FoundingRecord(folder.path(), folder.config().clusterId()).write();
            if (zones.leaveAMajority(zones.names().keySet())) {
                ProgressBar.note(MoveWait.NOTICE);
                ClusterWatch.await(
                        client, client.servers(), new ZoneWait(zones, System::nanoTime, ProgressBar::note)::isOver);
                System.out.println("Every shard and the control group now survive the loss of a zone.");
            }
        }
        return 0;
    }

    /** The members with these zones, in order. It says so if they are too uneven to be of use. */
    static List<Member> inZones(List<Member> members, List<String> names) {
        if (names.size() != members.size()) {
            throw new BadInputException("--zones has %d names, but needs one for each of the %d servers"
                    .formatted(names.size(), members.size()));
        }
        List<Member> zoned = IntStream.range(0, members.size())
                .mapToObj(i ->
                        members.get(i).inZone(Zones.requireName(names.get(i).strip())))
                .toList();
        Zones zones = Zones.of(zoned);
        zones.weakness(zones.names().keySet()).ifPresent(cause -> ProgressBar.note("Warning: " + cause + "."));
        return zoned;
    }
}
