package io.tailwatch.cli;

import io.tailwatch.control.Restorer;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.runtime.disk.PrivateFiles;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.Predecessor;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Origin;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
            "  tailwatch init --hosts 10.0.0.1:9000,10.0.0.2:9000,10.0.0.3:9000 --shards 40 --out marrow",
            "  tailwatch init --hosts alpha,bravo,charlie --found-at 2027-01-15T08:00Z --out marrow",
            "  tailwatch init --hosts delta,echo,golf --restore marrow.backup --keys-from marrow --out marrow-2",
            "  tailwatch init --hosts delta,echo,golf --standby-of marrow --out marrow-2"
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

    @Option(
            names = "--found-at",
            paramLabel = "TIME",
            description =
                    "The servers that are running then found the cluster, with no one at a terminal. In ISO 8601 with"
                            + " a zone. Leave all of them time to start.")
    private @Nullable String foundAt;

    @Option(
            names = "--replicas",
            paramLabel = "3|5",
            description =
                    "Of each shard (default: 3). Five survive the loss of any two servers, and need five or more.")
    private @Nullable Integer replicas;

    @Mixin
    private RestoreOption restore;

    @Mixin
    private StandbyOption standby;

    @Option(
            names = "--keys-from",
            paramLabel = "DIR",
            description = "With --restore: the old cluster's folder, whose authority and tokens then work here.")
    private @Nullable Path keysFrom;

    @Mixin
    private MatchingOptions matching;

    @Mixin
    private TickOptions ticks;

    @Override
    public Integer call() throws IOException {
        ClusterFolder folder = new ClusterFolder(out);
        Predecessor predecessor = standby.orElse(restore, folder);
        List<Member> members = new ArrayList<>();
        for (String host : hosts) {
            Member member = Addresses.member(members.size(), host);
            Addresses.requireOwnPorts(member, members);
            members.add(member);
        }
        if (zones != null) {
            members = SetZonesCommand.inZones(members, zones);
        }
        ClusterSettings settings =
                matching.settings(members.size(), null, clock, ticks).withReplicas(replicas);
        if (!folder.exists()) {
            create(folder, settings, members, predecessor);
        } else if (predecessor != null && folder.config().members().equals(members)) {
            predecessor.requireSucceededBy(folder);
            requireWrittenFor(predecessor.origin(), folder.config().origin());
            settings.requireAgreement(folder.config(), out);
            System.out.println(out + " has been written before, and is left as it is.");
        } else {
            throw new BadInputException(out + " already holds a cluster: name a new folder");
        }
        members.forEach(member -> System.out.printf("server %d  %s%n", member.id(), folder.url(member)));
        System.out.printf("""
                Copy config.json, %sca.pem, tokens.json, server-ID.pem and server-ID.key from %s to each
                server, but not ca.key. Start each, and then found the cluster:
                  tailwatch server --config FOLDER/config.json --id ID --graph GRAPH --data DATA
                  tailwatch found --cluster %s
                """, restore.isNamed() ? Restorer.FILE + ", " : "", out, out);
        if (restore.isNamed()) {
            System.out.printf(
                    "%s names riders. Once status exits with 0, delete it from %s and from each server.%n",
                    Restorer.FILE, out);
        }
        return 0;
    }

    /** On empty disks, the folder of any other cluster of the line would found a second owner, or follow one that is gone. */
    private void requireWrittenFor(Origin wanted, @Nullable Origin written) {
        if (written == null
                || !written.predecessor().equals(wanted.predecessor())
                || !Objects.equals(written.backupVersion(), wanted.backupVersion())) {
            throw new BadInputException(("%s was not written to follow cluster %s: name a new folder. If its servers"
                            + " have handed over and still have their data, run switch --only-follow instead")
                    .formatted(out, wanted.predecessor()));
        }
    }

    private void create(
            ClusterFolder folder, ClusterSettings settings, List<Member> members, @Nullable Predecessor predecessor)
            throws IOException {
        if (folder.usesTls()) {
            throw new BadInputException(out + " has keys but no config.json. If an init was interrupted, delete the"
                    + " folder and repeat it. If a cluster uses these keys, put its config.json back");
        }
        ClusterFolder old = keysFrom == null ? standby.keys() : new ClusterFolder(keysFrom);
        if (old != null) {
            requireKeysOf(predecessor, old);
        }
        Optional<Instant> foundingTime = Optional.ofNullable(foundAt).map(InitCommand::futureTime);
        DurableFiles.createFolder(out);
        PrivateFiles.restrict(out, name -> name.startsWith(Restorer.FILE));
        ClusterConfig config = folder.prepare(settings, members, predecessor);
        if (old == null) {
            Credentials.create(folder, config);
            if (restore.isNamed()) {
                System.out.println("Without --keys-from, the authority and tokens are new: every client needs them.");
            }
        } else if (!Credentials.inherit(folder, config, old)) {
            System.out.println(old.path() + " has no ca.key, so a new authority signs: clients need the new ca.pem.");
        }
        folder.create(foundingTime.map(config::withFoundingTime).orElse(config));
    }

    private static Instant futureTime(String text) {
        return IsoTimes.parse(text)
                .filter(time -> time.isAfter(Instant.now()))
                .orElseThrow(() ->
                        new BadInputException("--found-at must be a time to come, written like 2027-01-15T08:00Z, not "
                                + BadInputException.quote(text)));
    }

    private static void requireKeysOf(@Nullable Predecessor predecessor, ClusterFolder old) throws IOException {
        if (predecessor == null) {
            throw new BadInputException("--keys-from goes with --restore");
        }
        var _ = Credentials.tokensOf(old);
        String cluster = predecessor.origin().predecessor();
        if (!old.config().clusterId().equals(cluster)
                && !old.config().lineage().equals(predecessor.origin().lineage())) {
            throw new BadInputException("%s is the folder of cluster %s, but the backup is of cluster %s"
                    .formatted(old.path(), old.config().clusterId(), cluster));
        }
    }
}
