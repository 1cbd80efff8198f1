package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.EarlierRoads;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.tools.ListedQuery;
import io.tailwatch.tools.Progress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One query's results over some ticks, worked out again from an archive by scoring every vehicle. */
public final class Incident {
    /** A stretch of ticks that is scored on a thread of its own also reads two windows before it, so it is no shorter. */
    private static final long LEAST_WINDOWS_A_STRETCH = 8;

    /** A generous share of the heap for each byte of a file, at 8 bytes a slot against about one a position. */
    private static final int HEAP_PER_FILE_BYTE = 16;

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
        String fingerprint = GraphFolder.fingerprint(graphFolder);
        EarlierRoads.requireSameReading(archive.path(), origin.graph(), fingerprint);
        if (!fingerprint.equals(origin.graph())) {
            throw new BadInputException(graphFolder + " is not the graph that the archived cluster had");
        }
        StandingQuery standing = find(id, fromTick, untilTick);
        query = standing.query();
        this.fromTick = Math.max(fromTick, standing.firstTick());
        this.untilTick = Math.min(untilTick, standing.lastTick());
        requireTicks(oldestNeededBy(this.fromTick), this.untilTick);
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
    private long oldestNeededBy(long tick) {
        return Math.max(0, tick - 2L * window + 2);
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
        long ticks = untilTick - fromTick + 1;
        int stretches = Math.clamp(ticks / (LEAST_WINDOWS_A_STRETCH * window), 1, mostStretchesAtOnce());
        AtomicLong done = new AtomicLong();
        try (Progress progress = new Progress("Matching", ticks)) {
            return inParallel(stretches, stretch -> {
                long first = fromTick + ticks * stretch / stretches;
                long last = fromTick + ticks * (stretch + 1) / stretches - 1;
                return results(first, last, () -> progress.at(done.incrementAndGet()));
            });
        }
    }

    private int mostStretchesAtOnce() throws IOException {
        long largest = 1;
        for (Path file : archive.filesOf(fromTick, untilTick).values()) {
            largest = Math.max(largest, Files.size(file));
        }
        long each = HEAP_PER_FILE_BYTE * largest * Math.ceilDiv(window, ArchiveWriter.TICKS_A_FILE);
        return Math.clamp(
                Runtime.getRuntime().maxMemory() / each, 1, Runtime.getRuntime().availableProcessors());
    }

    private List<Result> results(long first, long last, Runnable afterEach) throws IOException {
        RunningScores scores = new RunningScores(graph, window, query);
        List<Result> results = new ArrayList<>();
        long[] next = {oldestNeededBy(first)};
        archive.readTicks(next[0], last, tick -> {
            if (tick.tick() == next[0]) {
                next[0]++;
                scores.add(tick);
                if (tick.tick() >= first) {
                    results.add(scores.result());
                    afterEach.run();
                }
            }
        });
        if (next[0] <= last) {
            throw new IOException("files of " + archive.path() + " were deleted while they were read");
        }
        return results;
    }

    /** The paths that those results were made from, as GeoJSON. */
    public byte[] paths(List<Result> results) throws IOException {
        IncidentPaths paths = new IncidentPaths(graph, window, query, results);
        long first = Math.max(0, fromTick - window + 1);
        List<Long> starts = List.copyOf(archive.filesOf(first, untilTick).keySet());
        int stretches = Math.min(starts.size(), mostStretchesAtOnce());
        inParallel(stretches, stretch -> {
                    int next = starts.size() * (stretch + 1) / stretches;
                    List<PositionBatch> wanted = new ArrayList<>();
                    archive.readTicks(
                            starts.get(starts.size() * stretch / stretches),
                            next < starts.size() ? starts.get(next) - 1 : untilTick,
                            tick -> wanted.add(paths.wantedOf(tick)));
                    return wanted;
                })
                .forEach(paths::add);
        return paths.toGeoJson();
    }

    private interface Stretch<T> {
        List<T> read(int number) throws IOException;
    }

    /** The stretches' lists, end to end. */
    private static <T> List<T> inParallel(int count, Stretch<T> stretch) {
        return IntStream.range(0, count)
                .parallel()
                .mapToObj(number -> {
                    try {
                        return stretch.read(number);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                })
                .flatMap(List::stream)
                .toList();
    }
}
