package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.ShortestPaths;
import io.tailwatch.tools.archive.TickRanges.Run;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The vehicles that came within a radius of a rider, each for the ticks around that. Any result's positions lie within {@code span}
 * ticks of each other. So a path that has a slot within the radius of one of the rider's is here in full, and every other slot, of
 * any path made from these or from all positions, is further from all of the rider's.
 */
final class NearbyVehicles {
    /** So many ticks share their near edges. */
    private static final int BLOCK_TICKS = 32;

    private static final class Stay {
        final long first;
        long last;

        Stay(long first) {
            this.first = first;
        }
    }

    private final Evidence evidence;
    private final Run ticks;
    private final long span;
    private final Long2ObjectMap<Stay> stays = new Long2ObjectOpenHashMap<>();

    /** Reads all of these ticks once. */
    NearbyVehicles(Evidence evidence, RoadGraph graph, long rider, Run ticks, long span, long radiusDm)
            throws IOException {
        this.evidence = evidence;
        this.ticks = ticks;
        this.span = span;
        NavigableMap<Long, Integer> ridersEdges = new TreeMap<>();
        evidence.read(ticks, Selection.of(vehicle -> vehicle == rider), (own, _) -> {
            if (own.size() > 0) {
                ridersEdges.put(own.tick(), graph.edgeIndex(own.edgeIds()[0]));
            }
        });
        if (ridersEdges.isEmpty()) {
            return;
        }
        List<IntPredicate> near = Parallel.map(blockOf(ticks.last()) + 1, block -> {
            long first = ticks.first() + (long) BLOCK_TICKS * block;
            int[] ends = ridersEdges.subMap(first - span, first + BLOCK_TICKS + span).values().stream()
                    .flatMapToInt(edge -> IntStream.of(graph.from(edge), graph.to(edge)))
                    .toArray();
            return edgesWithin(graph, ends, radiusDm)::contains;
        });
        // A file's earlier ticks are decoded too.
        var onNearEdges = new Selection(_ -> true, tick -> near.get(Math.clamp(blockOf(tick), 0, near.size() - 1)));
        evidence.read(ticks, onNearEdges, (found, _) -> {
            for (long vehicle : found.vehicles()) {
                stays.computeIfAbsent(vehicle, _ -> new Stay(found.tick())).last = found.tick();
            }
        });
    }

    private int blockOf(long tick) {
        return Math.toIntExact((tick - ticks.first()) / BLOCK_TICKS);
    }

    /** By id. A way from any other edge to one between these nodes is longer than the radius. */
    private static IntSet edgesWithin(RoadGraph graph, int[] nodes, long radiusDm) {
        long[] distances = new ShortestPaths(graph, nodes, radiusDm + 1).distancesDm();
        // Few collisions, since nearly every lookup fails.
        IntSet edges = new IntOpenHashSet(0, 0.125f);
        for (int node = 0; node < distances.length; node++) {
            if (distances[node] <= radiusDm) {
                for (int arc = graph.firstArc(node); arc < graph.firstArc(node + 1); arc++) {
                    edges.add(graph.edgeId(graph.arcEdge(arc)));
                }
            }
        }
        return edges;
    }

    /** Visits every tick in order. The rider is among them. */
    void read(Consumer<PositionBatch> visitor) throws IOException {
        evidence.read(
                ticks,
                Selection.of(stays::containsKey),
                (batch, _) -> visitor.accept(batch.select(IntStream.range(0, batch.size())
                        .filter(i -> {
                            Stay stay = stays.get(batch.vehicles()[i]);
                            return batch.tick() >= stay.first - span && batch.tick() <= stay.last + span;
                        })
                        .toArray())));
    }
}
