package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.PrivateFiles;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys and tokens in a cluster's folder. */
final class Credentials {
    /** Temporary files by their certificates, since an archive asks every second. */
    private static final Map<String, Path> TRUST_FILES = new ConcurrentHashMap<>();

    private Credentials() {}

    static void create(ClusterFolder folder, ClusterConfig config) {
        CertificateAuthority.create(folder.path(), config.clusterId());
        Tokens.create(folder.tokensFile());
        config.members().forEach(member -> issue(folder, member));
    }

    /**
     * Gives a successor the tokens and the authority of another cluster, so that its clients need no change. Without the
     * authority's key, a new one signs, and {@code ca.pem} lists both.
     *
     * @return false if clients need the new {@code ca.pem}
     */
    static boolean inherit(ClusterFolder folder, ClusterConfig config, ClusterFolder from) throws IOException {
        Tokens tokens = tokensOf(from);
        for (String name : List.of(
                CertificateAuthority.CERT_FILE,
                CertificateAuthority.KEY_FILE,
                KeyFiles.HTTPS_CERT,
                KeyFiles.HTTPS_KEY)) {
            if (Files.exists(from.path().resolve(name))) {
                PrivateFiles.replace(
                        folder.path().resolve(name),
                        Files.readAllBytes(from.path().resolve(name)));
            }
        }
        boolean hasKey = Files.exists(from.path().resolve(CertificateAuthority.KEY_FILE));
        if (!hasKey) {
            CertificateAuthority.addSuccessor(folder.path(), config.clusterId(), CertificateAuthority.LIFETIME);
        }
        PrivateFiles.replace(folder.tokensFile(), tokens.toJson());
        config.members().forEach(member -> issue(folder, member));
        return hasKey;
    }

    /** A cluster's tokens as another cluster needs them, so that those which it gave to phones work there too. */
    static Tokens tokensOf(ClusterFolder from) throws IOException {
        String clusterId = from.config().clusterId();
        if (!from.usesTls() || !Files.exists(from.tokensFile())) {
            throw new BadInputException(
                    from.path() + " lacks ca.pem or tokens.json: only a cluster made by init has keys and tokens");
        }
        Tokens tokens = Tokens.read(from.tokensFile());
        return new Tokens(tokens.format(), tokens.tokens(), tokens.signingId(clusterId));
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

    /** Reaches all of the folder's servers, with a token that has these rights. */
    static ClientOptions clientOptions(ClusterFolder folder, Right... needed) throws IOException {
        return withAcceptedSecret(folder, withToken(folder, secretWith(folder, needed)));
    }

    /**
     * During a rotation, takes the old secret if any server refuses the new one. All servers have the old one until all
     * have the new one. It asks no server at other times.
     */
    static ClientOptions withAcceptedSecret(ClusterFolder folder, ClientOptions newest) {
        String before = secretBefore(folder, newest.token());
        return !Objects.equals(before, newest.token()) && anyServerRefuses(newest)
                ? newest.withCredentials(newest.caCert(), before)
                : newest;
    }

    private static boolean anyServerRefuses(ClientOptions options) {
        try (var client = new TailwatchClient(options);
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return threads
                    .invokeAll(options.servers().stream()
                            .<Callable<JsonNode>>map(server -> () -> client.status(server))
                            .toList())
                    .stream()
                    .anyMatch(reply -> reply.state() == Future.State.FAILED
                            && reply.exceptionNow() instanceof ClientException refusal
                            && refusal.status() == 401);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    static ClientOptions withToken(ClusterFolder folder, @Nullable String token) throws IOException {
        return ClientOptions.of(folder.urls()).withCredentials(folder.usesTls() ? trustFile(folder) : null, token);
    }

    private static Path trustFile(ClusterFolder folder) throws IOException {
        Path https = folder.path().resolve(KeyFiles.HTTPS_CERT);
        return Files.exists(https)
                ? TRUST_FILES.computeIfAbsent(
                        Files.readString(folder.caCert()) + Files.readString(https),
                        _ -> KeyFiles.trustFile(folder.caCert()))
                : folder.caCert();
    }

    /**
     * Null if the cluster has no tokens. Of several it takes the one with the most rights, which is the operator's own,
     * so that the audit log does not blame a program.
     */
    static @Nullable String secretWith(ClusterFolder folder, Right... needed) {
        if (!Files.exists(folder.tokensFile())) {
            return null;
        }
        String rights = Stream.of(needed).map(Right::label).collect(Collectors.joining(" and "));
        return Tokens.read(folder.tokensFile()).tokens().stream()
                .filter(token -> token.rights().containsAll(List.of(needed)))
                .max(Comparator.comparingInt(token -> token.rights().size()))
                .orElseThrow(() -> new BadInputException("%s has no token%s; make one with token add"
                        .formatted(folder.tokensFile(), rights.isEmpty() ? "" : " with " + rights)))
                .secret();
    }

    /** The secret that this one has replaced, if the folder still has that. Otherwise this one. */
    static @Nullable String secretBefore(ClusterFolder folder, @Nullable String secret) {
        if (!Files.exists(folder.tokensFile())) {
            return secret;
        }
        List<Tokens.Token> tokens = Tokens.read(folder.tokensFile()).tokens();
        return tokens.stream()
                .filter(token -> token.secret().equals(secret))
                .flatMap(token -> tokens.stream().filter(old -> old.name().equals(token.name() + TokenCommand.OLD)))
                .map(Tokens.Token::secret)
                .findFirst()
                .orElse(secret);
    }
}
