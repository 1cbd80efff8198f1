package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Zones;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
        try (TailwatchClient client = new TailwatchClient(cluster.clientOptions());
                FileChannel turn = FileChannel.open(
                        folder.path().resolve("add-server.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                // Two at once would take the same id, and the refused one would delete the other's keys.
                var _ = turn.lock()) {
            // Writes nothing for a cluster that cannot be reached.
            JsonNode status = cluster.requireOwnStatus(client);
            boolean zoned = !status.at("/servers/0/zone").asText().isEmpty();
            if (zoned != (zone != null)) {
                throw new BadInputException(
                        zoned
                                ? "this cluster has zones: name the new server's with --zone"
                                : "this cluster has no zones: give them to its servers with set-zones first");
            }
            String name = zone == null ? "" : Zones.requireName(zone);
            Optional<Member> recorded = recorded(folder, status);
            Member member = recorded.isPresent() ? recorded.get() : next(folder, status);
            try {
                // The keys of a server that is no member are not renewed.
                if (folder.usesTls()
                        && (!folder.members().contains(member) || !Files.exists(Credentials.keyOf(folder, member)))) {
                    deleteKeys(folder, member);
                    Credentials.issue(folder, member);
                }
                client.addMember(member.inZone(name));
            } catch (ClientException refused) {
                if (recorded.isEmpty()) {
                    deleteKeys(folder, member);
                }
                throw refused;
            }
            // Last, since every other command takes the folder's word for who is a member.
            folder.add(member.inZone(name));
            folder.reinstate(member.id());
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

    /** The member at this address, if an earlier run has added it, or else the last one there that the cluster does not know. */
    private Optional<Member> recorded(ClusterFolder folder, JsonNode status) throws IOException {
        List<Member> founders = folder.config().members();
        return Stream.concat(folder.members().stream(), folder.everyMember().reversed().stream())
                .filter(member -> !Roster.hasRetired(status, member.id()))
                .filter(member -> founders.stream().noneMatch(founder -> founder.id() == member.id()))
                .filter(member -> member.inZone("").equals(Addresses.member(member.id(), host)))
                .findFirst();
    }

    private Member next(ClusterFolder folder, JsonNode status) throws IOException {
        List<Member> members = folder.members();
        Member member = Addresses.member(folder.everyMember().size(), host);
        Addresses.requireOwnPorts(member, members);
        if (!folder.usesTls() && !member.host().equals(members.getFirst().host())) {
            throw new BadInputException("this cluster has no keys, so a new server must be on "
                    + members.getFirst().host());
        }
        for (JsonNode server : status.path("servers")) {
            String url = server.path("url").asText();
            if (server.path("id").asInt() == member.id() && !url.equals(member.url(folder.usesTls()))) {
                throw new BadInputException(
                        "server %d was added at %s, but %s does not list it: first run add-server for that host again"
                                .formatted(member.id(), url, folder.path()));
            }
        }
        return member;
    }

    private static void deleteKeys(ClusterFolder folder, Member member) throws IOException {
        Files.deleteIfExists(Credentials.certOf(folder, member));
        Files.deleteIfExists(Credentials.keyOf(folder, member));
    }
}
