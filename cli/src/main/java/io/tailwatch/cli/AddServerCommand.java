package io.tailwatch.cli;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "add-server",
        description = "Adds a server to a running cluster, and writes its files. Safe to repeat.",
        footer = "  tailwatch add-server --cluster marrow --host delta")
final class AddServerCommand implements Callable<Integer> {
    @Mixin
    private FolderOption cluster;

    @Option(
            names = "--host",
            paramLabel = "HOST[:PORT]",
            required = true,
            description = "Where the new server will listen.")
    private String host;

    @Option(names = "--zone", paramLabel = "ZONE", description = "Its zone, if the cluster has zones.")
    private @Nullable String zone;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterFolder folder = cluster.folder();
        try (TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            // Writes nothing for a cluster that cannot be reached.
            boolean zoned = !client.status().at("/servers/0/zone").asText().isEmpty();
            if (zoned != (zone != null)) {
                throw new BadInputException(
                        zoned
                                ? "this cluster has zones: name the new server's with --zone"
                                : "this cluster has no zones: give them to its servers with set-zones first");
            }
            String name = zone == null ? "" : Zones.requireName(zone);
            Member member = recorded(folder).inZone(name);
            client.addMember(member);
            System.out.printf("Added server %d at %s.%n", member.id(), folder.url(member));
            if (folder.usesTls()) {
                System.out.printf(
                        "Copy config.json, ca.pem, tokens.json and server-%d.* from %s to it.%n",
                        member.id(), folder.path());
            }
            System.out.printf(
                    "Start it with:%n  tailwatch server --config %s --id %d --graph GRAPH --data %s%n",
                    folder.configFile(), member.id(), folder.usesTls() ? "DATA" : folder.dataOf(member));
        }
        return 0;
    }

    /** The member at this address: the one that an earlier attempt wrote, or a new one. */
    private Member recorded(ClusterFolder folder) throws IOException {
        List<Member> members = folder.members();
        for (Member member : members) {
            if (member.inZone("").equals(Addresses.member(member.id(), host))) {
                return member;
            }
        }
        Member member = Addresses.member(folder.everyMember().size(), host);
        Addresses.requireOwnPorts(member, members);
        if (folder.usesTls()) {
            Credentials.issue(folder, member);
        } else if (!member.host().equals(members.getFirst().host())) {
            throw new BadInputException("this cluster has no keys, so a new server must be on "
                    + members.getFirst().host());
        }
        folder.add(member);
        return member;
    }
}
