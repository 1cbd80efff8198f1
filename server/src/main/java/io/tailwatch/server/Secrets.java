package io.tailwatch.server;

import io.tailwatch.gateway.http.tokens.TokenFile;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.server.standby.HttpCluster;
import io.tailwatch.server.standby.OtherCluster;
import io.tailwatch.server.standby.OtherClusterTrust;
import io.tailwatch.transport.Origin;
import io.tailwatch.transport.links.Network;
import io.tailwatch.transport.tls.KeyFiles;
import io.tailwatch.transport.tls.Keys;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tokens and certificates of a running server, which follow their files. A cluster may have neither. */
record Secrets(@Nullable TokenFile tokens, @Nullable KeyFiles keys) {
    private static final Duration REREAD = Duration.ofSeconds(1);

    /** Reads the certificates before anything else does, so that no later change of their files is missed. */
    static Secrets read(Identity identity, Path configFile, Platform platform) {
        // It waits for the disk, so it shares its loop with nothing.
        Loop loop = platform.newDiskLoop("tokens");
        Tokens first = identity.tokens();
        Keys files = identity.keys();
        return new Secrets(
                first == null ? null : new TokenFile(Identity.tokensFile(configFile), first, loop, platform::nanos),
                files == null ? null : new KeyFiles(files));
    }

    /** The gateway looks at the certificates in each handshake, and the network is told of each change. */
    void followKeys(Network network, Platform platform) {
        if (keys != null) {
            keys.onChange(network::useKeys);
            platform.newDiskLoop("keys").every(REREAD, keys::reread);
        }
    }

    /** The clusters of one line share their authority. */
    OtherCluster.Finder otherClusters(@Nullable Origin origin, LongSupplier nowMillis, Path scratch) {
        var own = new OtherClusterTrust.Credentials(keys, tokens, nowMillis);
        return (cluster, urls) -> {
            List<String> given = origin != null && origin.predecessor().equals(cluster) ? origin.urls() : List.of();
            return new HttpCluster(new OtherClusterTrust(cluster, given, own), urls, scratch);
        };
    }

    @Nullable
    String tokensDigest() {
        return tokens == null ? null : tokens.get().digest();
    }

    List<KeyFiles.Summary> certificates() {
        return keys == null ? List.of() : keys.summaries();
    }

    Stream<String> problems(long nowMillis) {
        return Stream.concat(
                Stream.ofNullable(tokens).flatMap(file -> file.problem().stream()),
                Stream.ofNullable(keys).flatMap(files -> files.problems(nowMillis).stream()));
    }
}
