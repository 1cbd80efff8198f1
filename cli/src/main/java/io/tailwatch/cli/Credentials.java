package io.tailwatch.cli;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.gateway.http.Tokens;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.CertificateAuthority;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.KeyFiles;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The keys and tokens in a cluster's folder. */
final class Credentials {
    private Credentials() {}

    static void create(ClusterFolder folder, ClusterConfig config) {
        CertificateAuthority.create(folder.path(), config.clusterId());
        Tokens.create(folder.tokensFile());
        config.members().forEach(member -> issue(folder, member));
    }

    static void issue(ClusterFolder folder, Member member) {
        CertificateAuthority.open(folder.path()).issue(member, certOf(folder, member), keyOf(folder, member));
    }

    static Path certOf(ClusterFolder folder, Member member) {
        return folder.path().resolve("server-" + member.id() + ".pem");
    }

    static Path keyOf(ClusterFolder folder, Member member) {
        return folder.path().resolve("server-" + member.id() + ".key");
    }

    /** Reaches all of the folder's servers, with the token that has the most rights. */
    static ClientOptions clientOptions(ClusterFolder folder) throws IOException {
        return clientOptions(
                folder,
                Files.exists(folder.tokensFile())
                        ? Tokens.read(folder.tokensFile()).broadestSecret()
                        : null);
    }

    static ClientOptions clientOptions(ClusterFolder folder, @Nullable String token) throws IOException {
        return ClientOptions.of(folder.urls()).withCredentials(folder.usesTls() ? trusted(folder) : null, token);
    }

    /** Servers whose hosts a public certificate names show that one, so then it is trusted beside the cluster's own. */
    private static Path trusted(ClusterFolder folder) throws IOException {
        Path https = folder.path().resolve(KeyFiles.HTTPS_CERT);
        if (!Files.exists(https)) {
            return folder.caCert();
        }
        Path both = Files.createTempFile("tailwatch-", ".pem");
        both.toFile().deleteOnExit();
        return Files.writeString(both, Files.readString(folder.caCert()) + "\n" + Files.readString(https));
    }
}
