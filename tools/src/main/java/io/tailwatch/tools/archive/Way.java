package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.LogReader;
import io.tailwatch.model.InputFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How to reach some servers.
 *
 * @param authority what the options' CA file held, so that a renewed one makes another way
 * @param template a closed reader, whose trust outlasts the CA file; no part of equality
 */
record Way(ClientOptions options, String authority, LogReader template) {
    /** Refuses a CA file that is missing or half written. A known way that is the same saves opening a reader. */
    static Way of(ClientOptions options, List<Way> known) throws IOException {
        Path file = options.caCert();
        String authority =
                file == null ? "" : Files.readString(InputFiles.requireRegular(file), StandardCharsets.ISO_8859_1);
        for (Way way : known) {
            if (way.is(options, authority)) {
                return way;
            }
        }
        try (LogReader template = new LogReader(options)) {
            return new Way(options, authority, template);
        }
    }

    LogReader newReader() {
        return template.withServers(servers());
    }

    List<URI> servers() {
        return options.servers();
    }

    Way to(List<URI> servers) {
        return new Way(options.withServers(servers), authority, template);
    }

    private boolean is(ClientOptions otherOptions, String otherAuthority) {
        return options.equals(otherOptions) && authority.equals(otherAuthority);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Way way && way.is(options, authority);
    }

    @Override
    public int hashCode() {
        return Objects.hash(options, authority);
    }
}
