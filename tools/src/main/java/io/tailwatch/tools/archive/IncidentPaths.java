package io.tailwatch.tools.archive;

import static io.tailwatch.tools.archive.NamingScorer.differ;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.client.RideEvidence;
import io.tailwatch.client.Sighting;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The positions of a rider and its matches, as one GeoJSON feature each: the rider, and then the longest listed. */
final class IncidentPaths {
    private static final double PLACES = 1e7;

    private static final class Track {
        final long vehicle;

        @Nullable
        String name;

        final LongArrayList ticks = new LongArrayList();
        final List<double[]> places = new ArrayList<>();
        final long firstListed;
        long lastListed;

        /** An incomplete result may list a vehicle that no subscriber saw, so these two count only the others. */
        int timesListed;

        int bestRank = Integer.MAX_VALUE;

        /** For each result: the rank from 1, or 0 where it is not listed. */
        final int[] ranks;

        Track(long vehicle, long firstListed, int results) {
            this.vehicle = vehicle;
            this.firstListed = firstListed;
            ranks = new int[results];
        }
    }

    private final int window;
    private final Query query;
    private final List<Result> results;
    private final Track rider;

    /** A number can pass to another name, which is another vehicle. */
    private final Long2ObjectMap<List<Track>> tracks = new Long2ObjectOpenHashMap<>();

    /** In its positions. A query may have only its number. */
    private final Set<String> ridersNames = new HashSet<>();

    IncidentPaths(int window, Query query, List<Result> results) {
        this.window = window;
        this.query = query;
        this.results = results;
        rider = new Track(query.rider(), results.getFirst().tick(), 0);
        rider.lastListed = results.getLast().tick();
        rider.name = query.names().rider();
        tracks.put(rider.vehicle, List.of(rider));
        for (int i = 0; i < results.size(); i++) {
            Result result = results.get(i);
            for (int rank = 1; rank <= result.vehicles().length; rank++) {
                long vehicle = result.vehicles()[rank - 1];
                String name = result.names().vehicle(rank - 1);
                List<Track> ofNumber = tracks.computeIfAbsent(vehicle, _ -> new ArrayList<>());
                Track track = ofNumber.reversed().stream()
                        .filter(known -> !differ(known.name, name))
                        .findFirst()
                        .orElse(null);
                if (track == null) {
                    track = new Track(vehicle, result.tick(), results.size());
                    ofNumber.add(track);
                }
                track.name = name == null ? track.name : name;
                track.ranks[i] = rank;
                track.lastListed = result.tick();
                if (result.status() != Status.INCOMPLETE) {
                    track.timesListed++;
                    track.bestRank = Math.min(track.bestRank, rank);
                }
            }
        }
    }

    /** On any thread. */
    boolean hasTrackOf(long vehicle) {
        return tracks.containsKey(vehicle);
    }

    /** A vehicle's positions from the window in which it was first listed until it was last. On any thread. */
    PositionBatch wantedOf(PositionBatch tick) {
        return tick.select(IntStream.range(0, tick.size())
                .filter(i -> trackOf(tick, i) != null)
                .toArray());
    }

    private @Nullable Track trackOf(PositionBatch tick, int index) {
        for (Track track : tracks.getOrDefault(tick.vehicles()[index], List.of())) {
            if (tick.tick() > track.firstListed - window
                    && tick.tick() <= track.lastListed
                    && !differ(track.name, tick.name(index))) {
                return track;
            }
        }
        return null;
    }

    void add(RoadGraph graph, PositionBatch wanted) {
        for (int i = 0; i < wanted.size(); i++) {
            Track track = Objects.requireNonNull(trackOf(wanted, i));
            if (track.equals(rider) && wanted.name(i) != null) {
                ridersNames.add(wanted.name(i));
            }
            track.ticks.add(wanted.tick());
            long point = graph.point(wanted.edgeIds()[i], wanted.offsetsDm()[i]);
            track.places.add(new double[] {rounded(graph.pointLon(point)), rounded(graph.pointLat(point))});
        }
    }

    List<Sighting> sightings() {
        RideEvidence evidence = new RideEvidence(Long.MAX_VALUE);
        for (int i = 0; i < rider.ticks.size(); i++) {
            evidence.riderAt(
                    rider.ticks.getLong(i), rider.places.get(i)[1], rider.places.get(i)[0]);
        }
        results.forEach(evidence::add);
        return evidence.longestFirst();
    }

    /** Ticks get their length only if the origin says that they are times, and the query its id only if it stood. */
    byte[] toGeoJson(ArchiveOrigin origin, boolean stood, TickRanges gaps, TickRanges unknown) {
        ObjectNode collection = Json.MAPPER.createObjectNode().put("type", "FeatureCollection");
        if (stood) {
            collection.put("query", query.id()).put("query_text", Long.toString(query.id()));
            putIfAny(collection, "query_name", query.names().query());
        }
        collection.put("measure", query.measure().label());
        collection.put("from_tick", rider.firstListed).put("until_tick", rider.lastListed);
        if (origin.wallClock()) {
            collection.put("tick_ms", origin.tickMs());
        }
        long[] incomplete = results.stream()
                .filter(result -> result.status() == Status.INCOMPLETE)
                .mapToLong(Result::tick)
                .toArray();
        if (incomplete.length > 0) {
            collection.putPOJO("incomplete_ticks", incomplete);
        }
        putIfAny(collection, "gaps", gaps);
        putIfAny(collection, "unknown", unknown);
        ArrayNode features = collection.put("window", window).putArray("features");
        tracks.values().stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparing((Track track) -> !track.equals(rider))
                        .thenComparingInt(track -> -track.timesListed)
                        .thenComparingInt(track -> track.bestRank)
                        .thenComparingLong(track -> track.vehicle))
                .forEach(track -> write(track, features.addObject().put("type", "Feature")));
        return Json.write(collection);
    }

    private void write(Track track, ObjectNode feature) {
        ObjectNode properties = feature.putObject("properties")
                .put("vehicle", track.vehicle)
                .put("vehicle_text", Long.toString(track.vehicle))
                .put("role", track.equals(rider) ? "rider" : "match");
        putIfAny(
                properties,
                "vehicle_name",
                track.equals(rider) && ridersNames.size() == 1
                        ? ridersNames.iterator().next()
                        : track.name);
        if (!track.equals(rider)) {
            properties
                    .put("best_rank", track.timesListed == 0 ? null : Integer.valueOf(track.bestRank))
                    .put("ticks_listed", track.timesListed);
            properties.put("first_listed", track.firstListed).put("last_listed", track.lastListed);
            properties.putPOJO("ranks", track.ranks);
        }
        ArrayNode silences = properties.putArray("silent_ticks");
        for (int i = 0; i < results.size(); i++) {
            int silent = silentTicks(track, i);
            silences.add(silent == Result.NOT_LIVE ? null : Integer.valueOf(silent));
        }
        properties.putPOJO("ticks", track.ticks.toLongArray());
        List<double[]> places = track.places;
        switch (places.size()) {
            case 0 -> feature.putNull("geometry");
            case 1 -> feature.putObject("geometry").put("type", "Point").putPOJO("coordinates", places.getFirst());
            default -> feature.putObject("geometry").put("type", "LineString").putPOJO("coordinates", places);
        }
    }

    private static void putIfAny(ObjectNode object, String field, @Nullable String text) {
        if (text != null) {
            object.put(field, text);
        }
    }

    private static void putIfAny(ObjectNode object, String field, TickRanges ticks) {
        for (TickRanges.Run run : ticks.runs()) {
            object.withArrayProperty(field).addArray().add(run.first()).add(run.last());
        }
    }

    private int silentTicks(Track track, int index) {
        Result result = results.get(index);
        if (track.equals(rider)) {
            return result.riderSilentTicks();
        }
        return track.ranks[index] == 0 ? Result.NOT_LIVE : result.silentTicks()[track.ranks[index] - 1];
    }

    /** To about a centimetre. */
    private static double rounded(double degrees) {
        return Math.rint(degrees * PLACES) / PLACES;
    }
}
