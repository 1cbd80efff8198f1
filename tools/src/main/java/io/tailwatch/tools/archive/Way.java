package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * How to reach some servers.
 *
 * @param authority what the options' CA file held, so that a renewed one makes another way
 */
record Way(ClientOptions options, String authority) {
    static Way of(ClientOptions options) throws IOException {
        Path file = options.caCert();
        return new Way(options, file == null ? "" : Files.readString(file, StandardCharsets.ISO_8859_1));
    }

    List<URI> servers() {
        return options.servers();
    }

    Way to(List<URI> servers) {
        return new Way(options.withServers(servers), authority);
    }
}
