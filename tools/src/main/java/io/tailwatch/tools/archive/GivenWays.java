package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The way to each cluster that the user has named, as it was when it could last be read. */
final class GivenWays {
    private final List<Archiver.Source> sources;
    private final Report report;
    private final Map<Archiver.Source, Way> ways = new LinkedHashMap<>();
    private final Map<Archiver.Source, String> unreadable = new HashMap<>();

    GivenWays(List<Archiver.Source> sources, Report report) {
        this.sources = sources;
        this.report = report;
    }

    /** @param mayLackSome whether one that has never been read may be the folder of a cluster that was removed */
    void read(boolean mayLackSome) throws IOException {
        for (Archiver.Source source : sources) {
            try {
                ways.put(source, Way.of(source.read(), all()));
                unreadable.remove(source);
            } catch (IOException | UncheckedIOException | BadInputException | ClientException failure) {
                // Two sources may read one folder.
                String cause = String.valueOf(failure.getMessage());
                boolean isNews = !unreadable.containsKey(source) && !unreadable.containsValue(cause);
                unreadable.put(source, cause);
                boolean hasNone = ways.isEmpty() && unreadable.keySet().containsAll(sources);
                if (hasNone || (!mayLackSome && !ways.containsKey(source))) {
                    throw failure;
                }
                if (isNews) {
                    report.say("Cannot read a cluster's settings, and goes on with what it has: " + cause);
                }
            }
        }
    }

    List<Way> all() {
        return ways.values().stream().distinct().toList();
    }

    boolean include(URI server) {
        return ways.values().stream().anyMatch(way -> way.servers().contains(server));
    }
}
