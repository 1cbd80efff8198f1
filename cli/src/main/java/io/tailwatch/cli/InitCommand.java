package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.runtime.disk.PrivateFiles;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "init",
        description = "Writes the configuration, keys and tokens of a cluster on separate machines.",
        footer = {
            "  tailwatch init --hosts alpha,bravo,charlie --zones east,west,north --out marrow",
            "  tailwatch init --hosts 10.0.0.1:9000,10.0.0.2:9000,10.0.0.3:9000 --shards 40 --out marrow"
        })
final class InitCommand implements Callable<Integer> {
    @Option(
            names = "--hosts",
            paramLabel = "HOST[:PORT]",
            split = ",",
            required = true,
            description = "One for each server, which listens on PORT (default: 7400) and the port after it.")
    private List<String> hosts;

    @Option(
            names = "--zones",
            paramLabel = "ZONE",
            split = ",",
            description = "The zone of each host, in the same order. Servers of one zone may fail together.")
    private @Nullable List<String> zones;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "The folder to write.")
    private Path out;

    @Option(names = "--clock", paramLabel = "wall|manual", description = "What closes ticks (default: wall).")
    private @Nullable String clock;

    @Mixin
    private MatchingOptions matching;

    @Mixin
    private TickOptions ticks;

    @Override
    public Integer call() throws IOException {
        ClusterFolder folder = new ClusterFolder(out);
        if (folder.exists()) {
            throw new BadInputException(out + " already holds a cluster: name a new folder");
        }
        if (folder.usesTls()) {
            throw new BadInputException(out + " has keys but no config.json. If an init was interrupted, delete the"
                    + " folder and repeat it. If a cluster uses these keys, put its config.json back");
        }
        List<Member> members = new ArrayList<>();
        for (String host : hosts) {
            Member member = Addresses.member(members.size(), host);
            Addresses.requireOwnPorts(member, members);
            members.add(member);
        }
        if (zones != null) {
            members = SetZonesCommand.inZones(members, zones);
        }
        ClusterConfig config =
                matching.settings(members.size(), null, clock, ticks).newConfig(members);
        DurableFiles.createFolder(out);
        PrivateFiles.restrict(out, _ -> false);
        Credentials.create(folder, config);
        folder.create(config);
        members.forEach(member -> System.out.printf("server %d  %s%n", member.id(), folder.url(member)));
        System.out.printf("""

                Copy config.json, ca.pem, tokens.json, server-ID.pem and server-ID.key from %s to each
                server, but not ca.key. Create the empty file DATA/new-cluster on each, this once. Then start each with:
                  tailwatch server --config FOLDER/config.json --id ID --graph GRAPH --data DATA
                """, out);
        return 0;
    }
}
