package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "certificate",
        description =
                "Renews the certificates in a cluster's folder, and says which servers have loaded them. None restarts.",
        footer = {
            "  tailwatch certificate renew --cluster marrow",
            "",
            "To replace the authority too:",
            "  tailwatch certificate new-authority --cluster marrow    # then give ca.pem to every client",
            "  tailwatch certificate renew --cluster marrow",
            "  tailwatch certificate drop-old-authority --cluster marrow"
        })
final class CertificateCommand {
    static final class Lifetime {
        @Option(names = "--days", paramLabel = "N", description = "How long it is valid (default: 3650).")
        private @Nullable Integer days;

        Duration get() {
            ClusterSettings.requireRange("--days", days, 1, 36_500);
            return days == null ? CertificateAuthority.LIFETIME : Duration.ofDays(days);
        }
    }

    static final class Insistence {
        @Option(names = "--force", description = "Go on though a server is down, or has not loaded the step before.")
        private boolean force;

        void requireAll(ClusterFolder folder, String what, Rollout.Test test) throws IOException, InterruptedException {
            List<String> lagging = force ? List.of() : new Rollout(folder, List.of()).lagging(test);
            if (!lagging.isEmpty()) {
                throw new BadInputException("this would cut off servers that have not loaded %s:%n%s"
                        .formatted(what, String.join("\n", lagging)));
            }
        }
    }

    @Command(
            description = "Lists the certificates and when they expire. Exits with 1 if a server has others.",
            footer = "  tailwatch certificate list --cluster marrow")
    int list(@Mixin FolderOption cluster) throws IOException, InterruptedException {
        ClusterFolder folder = withKeys(cluster);
        List<Path> files = new ArrayList<>(List.of(folder.caCert()));
        folder.members().forEach(server -> files.add(Credentials.certOf(folder, server)));
        Optional<Path> https =
                Optional.of(folder.path().resolve(KeyFiles.HTTPS_CERT)).filter(Files::exists);
        https.ifPresent(files::add);
        for (Path file : files) {
            for (X509Certificate certificate : Pem.certificates(file)) {
                System.out.printf(
                        "%-16s until %s  %s%n",
                        file.getFileName(),
                        certificate.getNotAfter().toInstant(),
                        certificate.getSubjectX500Principal());
            }
        }
        Rollout.Test own = hasOwn(folder);
        Rollout.Test authorities = hasAuthorities(folder);
        Rollout.Test all = (server, status) -> own.passes(server, status)
                && authorities.passes(server, status)
                && https.stream()
                        .allMatch(file ->
                                Rollout.lists(status, Pem.certificates(file).getFirst()));
        String names = (https.isPresent() ? "https.pem, https.key, " : "") + "ca.pem, server-ID.pem and server-ID.key";
        return new Rollout(folder, List.of()).report(names, all) ? 0 : Main.FAILED;
    }

    @Command(
            description = "Gives servers new keys and certificates, signed by the newest authority.",
            footer = "  tailwatch certificate renew --cluster marrow --days 365")
    void renew(
            @Mixin FolderOption cluster,
            @Option(names = "--id", paramLabel = "N", description = "Only this server.") @Nullable Integer id,
            @Mixin Lifetime lifetime,
            @Mixin Insistence insistence)
            throws IOException, InterruptedException {
        ClusterFolder folder = withKeys(cluster);
        Duration valid = lifetime.get();
        List<Member> servers = folder.members().stream()
                .filter(server -> id == null || server.id() == id)
                .toList();
        if (servers.isEmpty()) {
            throw new BadInputException("the cluster has no server " + id);
        }
        CertificateAuthority authority = CertificateAuthority.open(folder.path());
        if (Pem.certificates(folder.caCert()).size() > 1) {
            insistence.requireAll(
                    folder, "the new ca.pem", (_, status) -> Rollout.lists(status, authority.certificate()));
        }
        for (Member server : servers) {
            authority.issue(server, Credentials.certOf(folder, server), Credentials.keyOf(folder, server), valid);
        }
        Instant end = Pem.certificates(Credentials.certOf(folder, servers.getFirst()))
                .getFirst()
                .getNotAfter()
                .toInstant();
        boolean capped = end.equals(authority.certificate().getNotAfter().toInstant());
        System.out.printf("Renewed until %s%s.%n", end, capped ? ", when the authority expires" : "");
        new Rollout(folder, List.of()).report("server-ID.pem and server-ID.key", hasOwn(folder));
    }

    @Command(
            name = "new-authority",
            description = "Adds an authority to ca.pem, which signs from now on. The old one stays trusted.",
            footer = "  tailwatch certificate new-authority --cluster marrow")
    void newAuthority(@Mixin FolderOption cluster, @Mixin Lifetime lifetime) throws IOException, InterruptedException {
        ClusterFolder folder = withKeys(cluster);
        requireOwner(folder);
        CertificateAuthority.addSuccessor(folder.path(), folder.config().clusterId(), lifetime.get());
        new Rollout(folder, List.of()).report("ca.pem", hasAuthorities(folder));
        System.out.println("Give ca.pem to every client too. Then run: tailwatch certificate renew");
    }

    @Command(
            name = "drop-old-authority",
            description = "Leaves only the newest authority in ca.pem.",
            footer = "  tailwatch certificate drop-old-authority --cluster marrow")
    void dropOldAuthority(@Mixin FolderOption cluster, @Mixin Insistence insistence)
            throws IOException, InterruptedException {
        ClusterFolder folder = withKeys(cluster);
        CertificateAuthority authority = CertificateAuthority.open(folder.path());
        for (Member server : folder.members()) {
            if (!Pem.isSignedBy(
                    Pem.certificates(Credentials.certOf(folder, server)).getFirst(), authority.certificate())) {
                throw new BadInputException(
                        "server %d's certificate is from an old authority: renew it first".formatted(server.id()));
            }
        }
        insistence.requireAll(folder, "their new certificates", hasOwn(folder));
        authority.dropOthers();
        new Rollout(folder, List.of()).report("ca.pem", hasAuthorities(folder));
    }

    /** Two clusters that each made an authority would stop trusting each other. */
    private static void requireOwner(ClusterFolder folder) throws IOException, InterruptedException {
        Set<String> roles = ConcurrentHashMap.newKeySet();
        var _ = new Rollout(folder, List.of()).lagging((_, status) -> {
            roles.add(status.path("tenure").path("role").asText());
            return true;
        });
        if (roles.contains("following") || roles.contains("handed_over")) {
            throw new BadInputException(
                    "this cluster shares its authority with the one that owns the ticks. Run new-authority only"
                            + " with that one's folder, and copy its ca.pem and ca.key to " + folder.path());
        }
    }

    private static ClusterFolder withKeys(FolderOption cluster) throws IOException {
        ClusterFolder folder = cluster.folder();
        folder.config();
        if (!folder.usesTls()) {
            throw new BadInputException(folder.path() + " has no ca.pem: only a cluster made by init has certificates");
        }
        return folder;
    }

    private static Rollout.Test hasOwn(ClusterFolder folder) {
        return (server, status) -> Rollout.lists(
                status, Pem.certificates(Credentials.certOf(folder, server)).getFirst());
    }

    private static Rollout.Test hasAuthorities(ClusterFolder folder) {
        List<X509Certificate> authorities = Pem.certificates(folder.caCert());
        return (_, status) -> authorities.stream().allMatch(authority -> Rollout.lists(status, authority))
                && authorities.size()
                        == status.path("certificates")
                                .valueStream()
                                .filter(listed -> listed.path("role").asText().endsWith("authority"))
                                .count();
    }
}
