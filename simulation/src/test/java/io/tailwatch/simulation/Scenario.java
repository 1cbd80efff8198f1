package io.tailwatch.simulation;

import io.tailwatch.model.Schedule;
import io.tailwatch.net.ClusterConfig;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.faults.Fault;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The shape of one run.
 *
 * @param kinds the faults that it draws from. Few kinds, each met often, get further than a little of everything
 * @param faultSeconds how long faults go on for
 */
record Scenario(
        long seed,
        int servers,
        int shards,
        int window,
        boolean manual,
        List<Fault> kinds,
        int faults,
        int faultSeconds) {

    /** A run's cost grows with the square of its servers, so most are small. */
    static Scenario of(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        int size = random.nextInt(100);
        int servers = size < 80 ? random.nextInt(3, 6) : size < 97 ? random.nextInt(6, 11) : random.nextInt(11, 41);
        // Long enough for ticks to leave the log, and for results and ended queries to be forgotten.
        boolean lasting = servers <= 5 && random.nextInt(40) == 0;
        double share = random.nextDouble(0.1, 0.7);
        List<Fault> kinds = Arrays.stream(Fault.values())
                .filter(_ -> random.nextDouble() < share)
                .toList();
        return new Scenario(
                seed,
                servers,
                random.nextInt(1, Math.max(5, servers / 2)),
                List.of(1, 2, 3, 4, 6, 6, 12).get(random.nextInt(7)),
                random.nextInt(5) == 0,
                kinds.isEmpty() ? List.of(Fault.OVERLOAD) : kinds,
                random.nextInt(1, lasting ? 40 : 9),
                lasting ? random.nextInt(120, 200) : random.nextInt(4, 15));
    }

    ClusterConfig config() {
        return new ClusterConfig(
                ClusterConfig.FORMAT,
                "seed-" + seed,
                IntStream.range(0, servers).mapToObj(SimulatedCluster::member).toList(),
                shards,
                window,
                manual ? Schedule.MANUAL : Schedule.WALL,
                "cost");
    }
}
