package io.tailwatch.server;

import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.ListenAddress;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.Keys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who a server is, from its configuration file and the files beside it. The host of {@code self} is where it listens. */
record Identity(
        ClusterConfig config,
        Member self,
        @Nullable Keys keys,
        @Nullable Tokens tokens) {
    static Identity read(ServerOptions options) {
        Path configFile = options.configFile();
        int id = options.id();
        ClusterConfig config = read(configFile, ClusterConfig.class);
        if (!config.hasKnownFormat()) {
            throw new BadInputException(configFile + " has format " + config.format() + "; this release reads 1 to "
                    + ClusterConfig.NEWEST_FORMAT);
        }
        Path caCert = configFile.resolveSibling("ca.pem");
        Path tokens = tokensFile(configFile);
        String name = "server-" + id;
        Member self = config.members().stream()
                .filter(member -> member.id() == id)
                .findFirst()
                .orElseGet(() -> {
                    Path added = memberFile(configFile, id);
                    if (!Files.exists(added)) {
                        throw new BadInputException(configFile + " has no server " + id + ", and there is no " + added);
                    }
                    return read(added, Member.class);
                });
        Path cert = configFile.resolveSibling(name + ".pem");
        Path key = configFile.resolveSibling(name + ".key");
        // A file that is away must not turn a secured server into an open one.
        boolean secured = Stream.of(caCert, cert, key).anyMatch(Files::exists);
        return new Identity(
                config,
                ListenAddress.of(
                        self, config.members(), options.listen(), Files.exists(caCert) && Files.exists(tokens)),
                secured ? new Keys(existing(caCert), existing(cert), existing(key)) : null,
                secured || Files.exists(tokens) ? Tokens.read(tokens) : null);
    }

    /** The added servers whose files lie beside the configuration. Others than its own are needed only after a move. */
    static List<Member> addedServers(Path configFile, ClusterConfig config, int self) {
        List<Member> added = new ArrayList<>();
        for (int id = config.members().size(); id <= self || Files.exists(memberFile(configFile, id)); id++) {
            try {
                added.add(read(memberFile(configFile, id), Member.class));
            } catch (BadInputException _) {
                // The list of members has its address.
            }
        }
        return added;
    }

    private static Path memberFile(Path configFile, int id) {
        return configFile.resolveSibling("server-" + id + ".json");
    }

    static Path tokensFile(Path configFile) {
        return configFile.resolveSibling("tokens.json");
    }

    String urlOf(Member member) {
        return member.url(keys != null);
    }

    private static Path existing(Path file) {
        if (!Files.isReadable(file)) {
            throw new BadInputException("the cluster uses TLS, but " + file + " cannot be read");
        }
        return file;
    }

    private static <T> T read(Path file, Class<T> type) {
        try {
            return Json.MAPPER.readValue(file.toFile(), type);
        } catch (IOException e) {
            throw new BadInputException("cannot read " + file + ": " + e.getMessage(), e);
        }
    }
}
