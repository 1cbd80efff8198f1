package io.tailwatch.tools.archive;

import io.tailwatch.client.Sighting;
import io.tailwatch.model.CaseRequest;
import io.tailwatch.model.EarlierRoads;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.tools.archive.TickRanges.Run;
import io.tailwatch.tools.names.AbsentIds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One query's results over some ticks, worked out again from an archive. */
public final class Incident {
    /** A stretch of ticks that is scored on a thread of its own also reads two or three windows before it, so it is no shorter. */
    private static final long LEAST_WINDOWS_A_STRETCH = 8;

    /** A generous share of the heap for each byte of a file, at 8 bytes a slot against about one a position. */
    private static final int HEAP_PER_FILE_BYTE = 16;

    /** The ticks that one cluster served, with its roads and window. */
    private record Part(Run ticks, Evidence evidence, ArchiveOrigin origin, RoadGraph graph) {}

    /** The paths that some results were made from, and every vehicle that they list, the longest listed first, the holes in the ticks that they depend on, the fewest positions in one of those that the archive has whole, and the query's ids that have none. */
    public record Findings(
            byte[] geoJson, List<Sighting> sightings, List<Hole> holes, OptionalInt fewest, AbsentIds absent) {}

    /** @param positions how many the whole tick had */
    private record Excerpt(PositionBatch wanted, int positions) {}

    private final Archive archive;
    private final Query query;
    private final boolean stood;
    private final boolean isCutShort;
    private final List<Part> parts = new ArrayList<>();

    /**
     * Keeps to the ticks that the query had, and refuses if the archive lacks any that those need.
     *
     * @param history the only one to read, whoever served the ticks
     * @param id a number or a name
     * @param allowsGaps whether results that need a tick which is not whole are given, as incomplete
     */
    public Incident(
            Archive archive,
            OptionalInt history,
            List<Path> graphFolders,
            String id,
            long fromTick,
            long untilTick,
            boolean allowsGaps)
            throws IOException {
        this(
                archive,
                ArchivedRide.find(archive, history, id, new Run(fromTick, untilTick), allowsGaps),
                true,
                graphFolders);
    }

    /** What this query would have given in those ticks, had it stood. */
    public Incident(
            Archive archive,
            OptionalInt history,
            List<Path> graphFolders,
            Query query,
            long fromTick,
            long untilTick,
            boolean allowsGaps)
            throws IOException {
        this(
                archive,
                ArchivedRide.supposing(archive, history, query, new Run(fromTick, untilTick), allowsGaps),
                false,
                graphFolders);
    }

    /** A refusal is worded as the ticks were asked for. */
    public static Incident of(Archive archive, List<Path> graphFolders, CaseRequest request, AskedTicks ticks)
            throws IOException {
        OptionalInt history = request.history() == null ? OptionalInt.empty() : OptionalInt.of(request.history());
        Run asked = new Run(ticks.from(), ticks.until());
        String id = request.query();
        try {
            ArchivedRide ride = id == null
                    ? ArchivedRide.supposing(archive, history, request.supposed(), asked, request.partial())
                    : ArchivedRide.find(archive, history, id, asked, request.partial());
            return new Incident(archive, ride, id != null, graphFolders);
        } catch (CaseRefusal refusal) {
            throw refusal.in(ticks.wording());
        }
    }

    private Incident(Archive archive, ArchivedRide ride, boolean stood, List<Path> graphFolders) throws IOException {
        this.archive = archive;
        this.stood = stood;
        Map<String, Path> graphs = new HashMap<>();
        graphFolders.forEach(folder -> graphs.put(GraphFolder.fingerprint(folder), folder));
        query = ride.query();
        isCutShort = ride.isCutShort();
        for (ArchivedRide.Leg leg : ride.legs()) {
            ArchiveOrigin origin = leg.folder().origin();
            Path graph = graphs.get(origin.graph());
            if (graph == null) {
                graphs.keySet()
                        .forEach(given ->
                                EarlierRoads.requireSameReading(leg.folder().path(), origin.graph(), given));
                throw new CaseRefusal(
                        "%s is not the graph that the archived cluster had in %s; give --graph for each graph",
                        new Phrase.Graphs(graphFolders), leg.ticks());
            }
            parts.add(new Part(leg.ticks(), leg.evidence(), origin, RoadIndexes.openGraph(graph)));
        }
    }

    public long fromTick() {
        return parts.getFirst().ticks().first();
    }

    public long untilTick() {
        return parts.getLast().ticks().last();
    }

    public Query query() {
        return query;
    }

    public List<Result> results() throws IOException {
        List<Result> results = new ArrayList<>();
        AtomicLong done = new AtomicLong();
        try (ProgressBar progress = new ProgressBar("Matching", untilTick() - fromTick() + 1)) {
            for (Part part : parts) {
                List<Run> stretches = stretches(part, part.ticks());
                Parallel.map(
                                stretches.size(),
                                i -> results(part, stretches.get(i), () -> progress.at(done.incrementAndGet())))
                        .forEach(results::addAll);
            }
        }
        return results;
    }

    private List<Run> stretches(Part part, Run all) throws IOException {
        int window = part.origin().window();
        int heldTicks = query.measure() == Measure.TRAIL ? 3 * window : window;
        long heapEach = HEAP_PER_FILE_BYTE
                * part.evidence().bytesOfAFileEach(all)
                * Math.ceilDiv(heldTicks, Series.TICKS_A_FILE);
        int most = Math.clamp(
                Runtime.getRuntime().maxMemory() / heapEach,
                1,
                Runtime.getRuntime().availableProcessors());
        long ticks = all.last() - all.first() + 1;
        int count = Math.clamp(ticks / (LEAST_WINDOWS_A_STRETCH * window), 1, most);
        List<Run> stretches = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            stretches.add(new Run(all.first() + ticks * i / count, all.first() + ticks * (i + 1) / count - 1));
        }
        return stretches;
    }

    private List<Result> results(Part part, Run stretch, Runnable afterEach) throws IOException {
        return RideScores.of(part.evidence(), part.graph(), part.origin(), query, stretch, afterEach).stream()
                .map(result -> marked(part, result))
                .toList();
    }

    private Result marked(Part part, Result result) {
        long oldest = part.origin().oldestNeededBy(result.tick(), query.measure());
        return part.evidence().gaps().within(oldest, result.tick()).isEmpty()
                ? result
                : NamingScorer.asIncomplete(result);
    }

    /** The ticks that the results need and the archive does not have whole, in words. */
    public List<String> gaps(Wording wording) {
        return gapTicks().runs().stream().map(wording::of).toList();
    }

    private TickRanges gapTicks() {
        TickRanges gaps = new TickRanges();
        parts.forEach(part -> gaps.addAll(part.evidence().gaps()));
        return gaps;
    }

    /** Whether later ticks were wanted, which the archive has not reached. */
    public boolean isCutShort() {
        return isCutShort;
    }

    public Findings findings(List<Result> results) throws IOException {
        int longestWindow =
                parts.stream().mapToInt(part -> part.origin().window()).max().orElseThrow();
        IncidentPaths paths = new IncidentPaths(longestWindow, query, results);
        long oldest = Math.max(0, fromTick() - parts.getFirst().origin().window() + 1);
        AbsentIds absent = new AbsentIds(List.of(query));
        IntStream.Builder positions = IntStream.builder();
        Run needed = new Run(parts.getFirst().origin().oldestNeededBy(fromTick(), query.measure()), untilTick());
        long first = needed.first();
        for (Part part : parts) {
            List<Run> stretches = stretches(part, new Run(first, part.ticks().last()));
            Parallel.map(stretches.size(), i -> {
                        List<Excerpt> wanted = new ArrayList<>();
                        part.evidence()
                                .read(
                                        stretches.get(i),
                                        Selection.of(vehicle -> paths.hasTrackOf(vehicle)
                                                || query.exclude().contains(vehicle)),
                                        (tick, all) -> {
                                            absent.see(tick);
                                            wanted.add(new Excerpt(paths.wantedOf(tick), all));
                                        });
                        return wanted;
                    })
                    .forEach(ticks -> ticks.forEach(tick -> {
                        if (tick.wanted().tick() >= oldest) {
                            paths.add(part.graph(), tick.wanted());
                        }
                        positions.add(tick.positions());
                    }));
            first = part.ticks().last() + 1;
        }
        if (!absent.isEmpty()) {
            offerVehicles(results, absent);
        }
        int[] counts = positions.build().toArray();
        PositionCounts around = new PositionCounts(archive, needed);
        TickRanges gaps = gapTicks();
        TickRanges blank = new TickRanges();
        IntStream.range(0, counts.length)
                .filter(i -> counts[i] == 0)
                .forEach(i -> blank.add(needed.first() + i, needed.first() + i));
        return new Findings(
                paths.toGeoJson(parts.getLast().origin(), stood, gaps, gaps.within(blank)),
                paths.sightings(),
                Hole.among(needed.first(), counts, around.before(), around.after()).stream()
                        .flatMap(hole -> hole.without(gaps, tick -> counts[(int) (tick - needed.first())]))
                        .toList(),
                IntStream.range(0, counts.length)
                        .filter(i -> !gaps.contains(needed.first() + i))
                        .map(i -> counts[i])
                        .min(),
                absent);
    }

    /** Those that were listed, and those of the last tick. */
    private void offerVehicles(List<Result> results, AbsentIds absent) throws IOException {
        for (Result result : results) {
            for (int i = 0; i < result.vehicles().length; i++) {
                absent.offer(result.vehicles()[i], result.names().vehicle(i));
            }
        }
        parts.getLast()
                .evidence()
                .read(new Run(untilTick(), untilTick()), Selection.ALL, (tick, _) -> absent.offer(tick));
    }
}
