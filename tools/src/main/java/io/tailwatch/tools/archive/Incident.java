package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.tools.ListedQuery;
import io.tailwatch.tools.Progress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** One query's results over some ticks, worked out again from an archive by brute force. */
public final class Incident {
    /** This many ticks are answered side by side, and kept in memory beside two windows. */
    private static final int TICKS_AT_ONCE = 16;

    private final ArchiveFolder archive;
    private final RoadGraph graph;
    private final int window;
    private final Query query;
    private final long fromTick;
    private final long untilTick;

    /** Keeps to the ticks that the query had, and refuses if the archive lacks any that those need. */
    public Incident(ArchiveFolder archive, Path graphFolder, long id, long fromTick, long untilTick)
            throws IOException {
        this.archive = archive;
        ArchiveFolder.Origin origin = archive.origin();
        window = origin.window();
        if (!GraphFolder.fingerprint(graphFolder).equals(origin.graph())) {
            throw new BadInputException(graphFolder + " is not the graph that the archived cluster had");
        }
        StandingQuery standing = find(id, fromTick, untilTick);
        query = standing.query();
        this.fromTick = Math.max(fromTick, standing.firstTick());
        this.untilTick = Math.min(untilTick, standing.lastTick());
        requireTicks(oldestNeeded(), this.untilTick);
        graph = RoadIndexes.openGraph(graphFolder);
    }

    public long fromTick() {
        return fromTick;
    }

    public long untilTick() {
        return untilTick;
    }

    public long rider() {
        return query.rider();
    }

    /** A slot of the path at tick t can need a position from t - 2W + 2. */
    private long oldestNeeded() {
        return Math.max(0, fromTick - 2L * window + 2);
    }

    private void requireTicks(long from, long until) throws IOException {
        Optional<String> gap = archive.firstGap(from, until);
        if (gap.isPresent()) {
            throw new BadInputException("%s is missing %s, and these results need %s"
                    .formatted(archive.path(), gap.get(), ArchiveFolder.describe(from, until)));
        }
    }

    private StandingQuery find(long id, long from, long until) throws IOException {
        NavigableMap<Long, StandingQuery> byFirstTick = new TreeMap<>();
        for (Map.Entry<Long, Path> file : archive.filesOf(from, until).entrySet()) {
            Map<Long, StandingQuery> inFile = new HashMap<>();
            boolean[] hasTicks = {false};
            ArchiveFolder.read(file.getValue(), Long.MAX_VALUE, frame -> {
                hasTicks[0] |= frame.kind() == Frame.POSITIONS;
                for (ListedQuery listed : frame.kind() == Frame.QUERIES ? frame.queries() : List.<ListedQuery>of()) {
                    if (listed.query() == id) {
                        inFile.put(listed.standing().firstTick(), listed.standing());
                    }
                }
            });
            for (StandingQuery earlier : byFirstTick.values()) {
                if (hasTicks[0] && earlier.covers(file.getKey()) && !inFile.containsKey(earlier.firstTick())) {
                    throw new BadInputException(
                            "query %d ended before tick %d, and the archive missed when".formatted(id, file.getKey()));
                }
            }
            byFirstTick.putAll(inFile);
        }
        List<StandingQuery> found = byFirstTick.values().stream()
                .filter(standing -> standing.firstTick() <= until && standing.lastTick() >= from)
                .toList();
        if (found.isEmpty()) {
            requireTicks(from, until);
            throw new BadInputException(
                    "the archive has no query %d in %s".formatted(id, ArchiveFolder.describe(from, until)));
        }
        if (found.size() > 1) {
            throw new BadInputException("%d queries had the id %d in these ticks; ask for one at a time: %s"
                    .formatted(
                            found.size(),
                            id,
                            found.stream().map(Incident::describe).collect(Collectors.joining("; "))));
        }
        return found.getFirst();
    }

    private static String describe(StandingQuery standing) {
        return "rider %d from tick %d".formatted(standing.query().rider(), standing.firstTick())
                + (standing.lastTick() == Query.FOREVER ? "" : " until " + standing.lastTick());
    }

    public List<Result> results() throws IOException {
        Oracle oracle = new Oracle(graph, window);
        List<Result> results = new ArrayList<>();
        try (Progress progress = new Progress("Matching", untilTick - fromTick + 1)) {
            archive.readTicks(oldestNeeded(), untilTick, tick -> {
                oracle.add(tick);
                long unanswered = fromTick + results.size();
                if (tick.tick() - unanswered + 1 == TICKS_AT_ONCE || tick.tick() == untilTick) {
                    results.addAll(LongStream.rangeClosed(unanswered, tick.tick())
                            .parallel()
                            .mapToObj(due -> oracle.answer(query, due))
                            .toList());
                    oracle.forgetBefore(tick.tick() - 2L * window);
                    progress.at(results.size());
                }
            });
        }
        if (results.size() != untilTick - fromTick + 1) {
            throw new IOException("files of " + archive.path() + " were deleted while they were read");
        }
        return results;
    }

    /** The paths that those results were made from, as GeoJSON. */
    public byte[] paths(List<Result> results) throws IOException {
        IncidentPaths paths = new IncidentPaths(graph, window, query, results);
        archive.readTicks(oldestNeeded(), untilTick, paths::add);
        return paths.toGeoJson();
    }
}
