package io.tailwatch.tools.recording;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Optional;

/**
 * Whether a sample of vehicles moves as vehicles can. Only slowness tells of a wrong unit, since any jump is valid. Parked
 * vehicles tell nothing, however their fixes wander and however seldom they come.
 */
final class Pace {
    /** A walker makes 1.4 m a second and a car up to 0.06 m a millisecond. */
    static final double LEAST_METRES_A_TICK = 0.1;

    private static final int SAMPLE_VEHICLES = 200;
    private static final int ENOUGH_REPORTS = 100 * SAMPLE_VEHICLES;
    private static final int ENOUGH_LEAD_OF_BRISK_MOVES = 500;

    private static final int FEWEST_CONFLICTS = 10;

    // What it takes to count as travelling.
    private static final int TRAVEL_MOVES = 3;
    private static final double TRAVEL_METRES = 15;

    private static final class Track {
        final long start;
        long tick;
        long point;
        int brisk;
        int creeping;
        boolean leftStart;

        /** Of its latest move along one edge, or NaN. */
        double dmATick = Double.NaN;

        Track(long tick, long point) {
            this.tick = tick;
            this.point = point;
            start = point;
        }

        boolean travels() {
            return leftStart && brisk + creeping >= TRAVEL_MOVES;
        }
    }

    private final RoadGraph graph;
    private final Long2ObjectMap<Track> tracks = new Long2ObjectOpenHashMap<>();
    private final Crossings crossings;
    private int reports;
    private int conflicts;
    private int leadOfBriskMoves;

    Pace(RoadGraph graph) {
        this.graph = graph;
        crossings = new Crossings(graph);
    }

    boolean wantsMore() {
        return reports < ENOUGH_REPORTS && (leadOfBriskMoves < ENOUGH_LEAD_OF_BRISK_MOVES || crossings.wantsMore());
    }

    boolean samples(long vehicle) {
        return tracks.size() < SAMPLE_VEHICLES || tracks.containsKey(vehicle);
    }

    /** Ticks must not decrease. */
    void add(long vehicle, long tick, long point) {
        Track track = tracks.computeIfAbsent(vehicle, _ -> new Track(tick, point));
        if (tick == track.tick) {
            conflicts += point == track.point ? 0 : 1;
            return;
        }
        reports++;
        double metres = metres(track.point, point);
        if (metres >= LEAST_METRES_A_TICK * (tick - track.tick)) {
            track.brisk++;
            leadOfBriskMoves++;
        } else if (metres > 0) {
            track.creeping++;
            leadOfBriskMoves--;
        }
        if (Point.edge(point) == Point.edge(track.point)) {
            track.dmATick = 10 * metres / (double) (tick - track.tick);
        } else if (!Double.isNaN(track.dmATick)) {
            crossings.add(track.point, point, track.dmATick * (double) (tick - track.tick));
        }
        track.leftStart |= metres(track.start, point) >= TRAVEL_METRES;
        track.tick = tick;
        track.point = point;
    }

    /** Whether nearly every vehicle that travels does so slower than a walker. A few may have wild fixes. */
    boolean isImpossible() {
        long travelling = tracks.values().stream().filter(Track::travels).count();
        long brisk = tracks.values().stream()
                .filter(track -> track.travels() && track.brisk >= track.creeping)
                .count();
        return 20 * brisk < travelling;
    }

    /** Whether vehicles are mostly in several places in one tick. */
    boolean isCrowdedIntoTicks() {
        return conflicts >= FEWEST_CONFLICTS && conflicts > reports + tracks.size();
    }

    Optional<String> whyOffsetsAreMisread() {
        return crossings.whyMisread();
    }

    private double metres(long point, long other) {
        return Point.edge(point) == Point.edge(other)
                ? Math.abs(Point.offset(point) - Point.offset(other)) / 10.0
                : Earth.metres(
                        graph.pointLat(point), graph.pointLon(point), graph.pointLat(other), graph.pointLon(other));
    }
}
