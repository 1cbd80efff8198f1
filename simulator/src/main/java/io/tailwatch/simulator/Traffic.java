package io.tailwatch.simulator;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Shares;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A city's or a country's traffic, tick by tick, in its steady state from the first. The same arguments give the same
 * positions. Only {@link #next} needs to be kept to one thread.
 */
public final class Traffic {
    public static final long NO_FOLLOWER = -1;

    /** So many reports in a row hold each area's share. */
    private static final int MIXED_REPORTS = 64;

    /** One area's traffic, which has the seats from the first given. */
    private record Part(LocalTraffic traffic, int firstSeat, int seats) {}

    private final List<Part> parts = new ArrayList<>();

    public Traffic(RoadGraph graph, Scenario scenario, int vehicles, int queries, long seed) {
        this(graph, scenario, vehicles, queries, seed, Followers.of(scenario));
    }

    /** Riders and followers count among the vehicles. If there are more queries than vehicles, they share riders. */
    public Traffic(RoadGraph graph, Scenario scenario, int vehicles, int queries, long seed, Followers followers) {
        this(graph, scenario, vehicles, queries, seed, followers, 0, WrongPlace.of(seed));
    }

    /** Each {@code variant} of a seed has the same routes and hot spots, driven by other vehicles under the same ids. */
    public Traffic(
            RoadGraph graph,
            Scenario scenario,
            int vehicles,
            int queries,
            long seed,
            Followers followers,
            int variant,
            WrongPlace wrongPlace) {
        if (vehicles < 1 || queries < 0) {
            throw new BadInputException("traffic cannot have %d vehicles and %d queries".formatted(vehicles, queries));
        }
        List<Area> areas = Area.allOf(graph, scenario, seed, wrongPlace);
        int[] fleets =
                Shares.of(vehicles, areas.stream().mapToDouble(Area::weight).toArray());
        int[] seats = Shares.of(queries, Arrays.stream(fleets).asDoubleStream().toArray());
        int firstSeat = 0;
        for (int i = 0; i < areas.size(); i++) {
            if (fleets[i] > 0) {
                LocalTraffic.Ids ids = new LocalTraffic.Ids(i, areas.size());
                var local = new LocalTraffic(areas.get(i), scenario, fleets[i], seats[i], followers, variant, ids);
                parts.add(new Part(local, firstSeat, seats[i]));
                firstSeat += seats[i];
            }
        }
    }

    /** Every vehicle's report for the next second. The tick only labels the batch. */
    public PositionBatch next(long tick) {
        List<PositionBatch> batches =
                parts.stream().map(part -> part.traffic().next(tick)).toList();
        return batches.size() == 1 ? batches.getFirst() : mix(tick, batches);
    }

    /** Otherwise each request would hold one city, and each city would report in its own part of the tick. */
    private static PositionBatch mix(long tick, List<PositionBatch> batches) {
        int size = batches.stream().mapToInt(PositionBatch::size).sum();
        PositionBatch all = new PositionBatch(tick, new long[size], new int[size], new int[size]);
        int rounds = Math.ceilDiv(size, MIXED_REPORTS);
        int[] taken = new int[batches.size()];
        int at = 0;
        for (long round = 1; round <= rounds; round++) {
            for (int i = 0; i < taken.length; i++) {
                PositionBatch batch = batches.get(i);
                for (long end = round * batch.size() / rounds; taken[i] < end; taken[i]++, at++) {
                    all.vehicles()[at] = batch.vehicles()[taken[i]];
                    all.edgeIds()[at] = batch.edgeIds()[taken[i]];
                    all.offsetsDm()[at] = batch.offsetsDm()[taken[i]];
                }
            }
        }
        return all;
    }

    /** A vehicle's id spread over all 63 bits, as real fleets' are. Each step is one-to-one. */
    public static long sparse(long id) {
        long mixed = (id * 0x9E3779B97F4A7C15L) & Long.MAX_VALUE;
        mixed = ((mixed ^ (mixed >>> 31)) * 0xBF58476D1CE4E5B9L) & Long.MAX_VALUE;
        return mixed ^ (mixed >>> 29);
    }

    /** The queries of the first so many ticks: each seat's first ride in order of seat, then all the others. */
    public List<Ride> rides(int ticks) {
        List<RidePlanner.Plan> plans = parts.stream()
                .map(part -> part.traffic().rides(part.firstSeat(), ticks))
                .toList();
        return Stream.concat(
                        plans.stream().flatMap(plan -> plan.first().stream()),
                        plans.stream().flatMap(plan -> plan.later().stream()))
                .toList();
    }

    /** The rider in each seat, as of the last tick generated. */
    public long[] riders() {
        return parts.stream()
                .flatMapToLong(part -> Arrays.stream(part.traffic().riders()))
                .toArray();
    }

    /** The vehicle that drives this rider's route some ticks later, or {@link #NO_FOLLOWER}. */
    public long followerOf(int riderIndex) {
        Part part = partOf(riderIndex);
        return part.traffic().followerOf(riderIndex - part.firstSeat());
    }

    /** The usual lag of {@link #followerOf} this rider, if there is one. */
    public int followerLagTicks(int riderIndex) {
        Part part = partOf(riderIndex);
        return part.traffic().followerLagTicks(riderIndex - part.firstSeat());
    }

    /** How many ticks after the first this rider's query should start: 0, but where demand jumps. */
    public int queryStart(int riderIndex) {
        Part part = partOf(riderIndex);
        return part.traffic().queryStart(riderIndex - part.firstSeat());
    }

    /** Whether this rider's home is among the 2% of its city's nodes nearest the centre. */
    public boolean startsDowntown(int riderIndex) {
        Part part = partOf(riderIndex);
        return part.traffic().startsDowntown(riderIndex - part.firstSeat());
    }

    private Part partOf(int seat) {
        return parts.stream()
                .filter(part -> seat < part.firstSeat() + part.seats())
                .findFirst()
                .orElseThrow(() -> new IndexOutOfBoundsException(seat));
    }
}
