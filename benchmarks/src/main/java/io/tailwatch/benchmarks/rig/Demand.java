package io.tailwatch.benchmarks.rig;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.simulator.Ride;
import io.tailwatch.simulator.Traffic;
import java.util.List;
import java.util.stream.IntStream;

/** The queries that some traffic calls for. Their ids count from 0. */
public record Demand(List<Query> queries) {
    public static Demand of(Traffic traffic, int ticks, int usualK) {
        List<Ride> rides = traffic.rides(ticks);
        return new Demand(IntStream.range(0, rides.size())
                .mapToObj(id -> {
                    Ride ride = rides.get(id);
                    int k = ride.isBrief() ? ride.k() : usualK;
                    return new Query(id, ride.rider(), k, "default", List.of(), ride.from(), ride.until());
                })
                .toList());
    }

    public Demand by(Measure measure) {
        return new Demand(queries.stream().map(query -> query.by(measure)).toList());
    }

    public List<Query> at(long tick) {
        return queries.stream()
                .filter(query -> query.fromTick() <= tick && tick <= query.untilTick())
                .toList();
    }
}
