package io.tailwatch.tools.archive;

import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.WireQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Appends the queries that began or ended. A file's first frame has all that bear on its ticks. For one thread. */
final class QueryWriter {
    private record Key(long query, long firstTick) {}

    final SeriesWriter files;
    private final Map<Key, WireQuery> queries = new LinkedHashMap<>();
    private final List<WireQuery> unwritten = new ArrayList<>();

    QueryWriter(ArchiveFolder folder) {
        files = new SeriesWriter(folder, Series.QUERIES);
    }

    void note(List<WireQuery> changed) {
        for (WireQuery shown : changed) {
            StandingQuery standing = shown.standing();
            WireQuery query = WireQuery.archived(standing);
            if (!query.equals(queries.put(new Key(standing.query().id(), standing.firstTick()), query))) {
                unwritten.add(query);
            }
        }
    }

    /** For when an end may have been missed: the next file says only what is noted from now on. */
    void forget() throws IOException {
        files.close();
        queries.clear();
        unwritten.clear();
    }

    /** Says that the queries of these ticks have all been noted. */
    void append(long fromTick, long untilTick) throws IOException {
        files.append(fromTick, beginsFile -> {
            if (beginsFile) {
                // An end in the tick before may be news.
                queries.values().removeIf(query -> query.standing().lastTick() < fromTick - 1);
            }
            return ArchiveFrame.ofQueries(untilTick, beginsFile ? queries.values() : unwritten);
        });
        unwritten.clear();
    }
}
