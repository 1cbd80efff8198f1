package io.tailwatch.tools.bench;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Cities;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Ride;
import io.tailwatch.simulator.Traffic;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The traffic that one {@link BenchPart} sends: the riders that all parts share, then its own vehicles. */
public final class PartTraffic {
    /** One core generates this many in well under a tick. A larger fleet is several, generated side by side. */
    private static final int MOST_IN_A_FLEET = 2_000_000;

    /** Generated ids are below this, so each fleet's can be moved apart from the others'. */
    private static final long IDS_PER_FLEET = 1L << 40;

    private record Fleet(
            Traffic traffic,
            LongUnaryOperator rename,
            int firstSeat,
            @Nullable Uuids names) {
        Stream<Ride> rides(int ticks) {
            return traffic.rides(ticks).stream()
                    .map(ride -> ride.withRider(firstSeat + ride.seat(), rename.applyAsLong(ride.rider())));
        }

        PositionBatch next(long tick) {
            PositionBatch batch = traffic.next(tick);
            Arrays.setAll(batch.vehicles(), i -> rename.applyAsLong(batch.vehicles()[i]));
            return names == null ? batch : names.name(batch);
        }
    }

    private final RoadGraph graph;
    private final Cities cities;
    private final List<Fleet> shared;
    private final List<Fleet> own;

    PartTraffic(RoadGraph graph, Workload workload) {
        this(graph, workload, MOST_IN_A_FLEET);
    }

    PartTraffic(RoadGraph graph, Workload workload, int mostInAFleet) {
        this.graph = graph;
        cities = new Cities(graph);
        if (workload.surgeCity() > cities.count()) {
            throw new BadInputException("--surge-city is %d, but the graph's last city is number %d"
                    .formatted(workload.surgeCity(), cities.count()));
        }
        BenchPart part = workload.part();
        int riders = part.sharedRiders();
        CompletableFuture<List<Fleet>> sharing = CompletableFuture.supplyAsync(() -> part.isWhole()
                ? List.of()
                : List.of(new Fleet(
                        variant(graph, workload, riders, riders, part.count()), part::sharedVehicle, 0, null)));
        int vehicles = part.shareOf(workload.vehicles());
        int queries = part.shareOf(workload.queries());
        int fleets = Math.min(queries, Math.ceilDiv(vehicles, mostInAFleet));
        own = IntStream.range(0, fleets)
                .parallel()
                .mapToObj(i -> new Fleet(
                        variant(
                                graph,
                                workload,
                                (vehicles + i) / fleets,
                                (queries + i) / fleets,
                                part.index() + i * (part.count() + 1)),
                        id -> part.ownVehicle(id + i * IDS_PER_FLEET),
                        i * Math.ceilDiv(queries, fleets),
                        workload.names() ? new Uuids() : null))
                .toList();
        shared = sharing.join();
    }

    private static Traffic variant(RoadGraph graph, Workload workload, int vehicles, int queries, int variant) {
        return new Traffic(
                graph,
                workload.scenario(),
                vehicles,
                queries,
                workload.seed(),
                Followers.of(workload.scenario()),
                variant,
                workload.wrongPlace());
    }

    Cities cities() {
        return cities;
    }

    int cityOf(Ride ride) {
        return cities.ofEdge(graph.edgeIndex(ride.firstEdgeId()));
    }

    /** The rides that every part follows. */
    List<Ride> sharedRides(int ticks) {
        return shared.stream().flatMap(fleet -> fleet.rides(ticks)).toList();
    }

    List<Ride> ownRides(int ticks) {
        return own.stream().flatMap(fleet -> fleet.rides(ticks)).toList();
    }

    PositionBatch next(long tick) {
        List<PositionBatch> batches = Stream.concat(shared.stream(), own.stream()).toList().parallelStream()
                .map(fleet -> fleet.next(tick))
                .toList();
        return PositionBatch.join(tick, batches);
    }
}
