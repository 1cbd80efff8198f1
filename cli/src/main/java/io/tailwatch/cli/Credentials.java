package io.tailwatch.cli;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.gateway.http.Tokens;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.CertificateAuthority;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The keys and tokens in a cluster's folder. */
final class Credentials {
    private Credentials() {}

    static void create(ClusterFolder folder, ClusterConfig config) {
        CertificateAuthority.create(folder.path(), config.clusterId());
        Tokens.create(folder.tokensFile());
        config.members().forEach(member -> issue(folder, member));
    }

    private static void issue(ClusterFolder folder, Member member) {
        CertificateAuthority.open(folder.path()).issue(member, certOf(folder, member), keyOf(folder, member));
    }

    /** For a member that is not recorded yet. What an interrupted attempt left may be cut off, or for another host. */
    static void issueAfresh(ClusterFolder folder, Member member) throws IOException {
        Files.deleteIfExists(certOf(folder, member));
        Files.deleteIfExists(keyOf(folder, member));
        issue(folder, member);
    }

    private static Path certOf(ClusterFolder folder, Member member) {
        return folder.path().resolve("server-" + member.id() + ".pem");
    }

    private static Path keyOf(ClusterFolder folder, Member member) {
        return folder.path().resolve("server-" + member.id() + ".key");
    }

    /** Reaches all of the folder's servers, with the token that has the most rights. */
    static ClientOptions clientOptions(ClusterFolder folder) throws IOException {
        String token = Files.exists(folder.tokensFile())
                ? Tokens.read(folder.tokensFile()).broadestSecret()
                : null;
        return ClientOptions.of(folder.urls()).withCredentials(folder.usesTls() ? folder.caCert() : null, token);
    }
}
