package io.tailwatch.tools.bench;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Ride;
import io.tailwatch.simulator.Traffic;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The traffic that one {@link Part} sends: the riders that all parts share, then its own vehicles. */
public final class PartTraffic {
    private final Part part;
    private final Traffic own;
    private final @Nullable Traffic shared;

    PartTraffic(RoadGraph graph, Workload workload) {
        part = workload.part();
        int riders = part.sharedRiders();
        var sharing = CompletableFuture.supplyAsync(
                () -> part.isWhole() ? null : variant(graph, workload, riders, riders, part.count()));
        own = variant(
                graph, workload, part.shareOf(workload.vehicles()), part.shareOf(workload.queries()), part.index());
        shared = sharing.join();
    }

    private static Traffic variant(RoadGraph graph, Workload workload, int vehicles, int queries, int variant) {
        return new Traffic(graph, workload.scenario(), vehicles, queries, workload.seed(), Followers.DEFAULT, variant);
    }

    /** The rides that every part follows. */
    List<Ride> sharedRides(int ticks) {
        return shared == null
                ? List.of()
                : shared.rides(ticks).stream()
                        .map(ride -> ride.withRider(part.sharedVehicle(ride.rider())))
                        .toList();
    }

    List<Ride> ownRides(int ticks) {
        return own.rides(ticks).stream()
                .map(ride -> ride.withRider(part.ownVehicle(ride.rider())))
                .toList();
    }

    PositionBatch next(long tick) {
        PositionBatch mine = own.next(tick);
        if (shared == null) {
            Arrays.setAll(mine.vehicles(), i -> part.ownVehicle(mine.vehicles()[i]));
            return mine;
        }
        PositionBatch common = shared.next(tick);
        long[] vehicles = new long[common.size() + mine.size()];
        Arrays.setAll(
                vehicles,
                i -> i < common.size()
                        ? part.sharedVehicle(common.vehicles()[i])
                        : part.ownVehicle(mine.vehicles()[i - common.size()]));
        return new PositionBatch(
                tick, vehicles, joined(common.edgeIds(), mine.edgeIds()), joined(common.offsetsDm(), mine.offsetsDm()));
    }

    private static int[] joined(int[] first, int[] second) {
        int[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return both;
    }
}
