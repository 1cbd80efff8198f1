package io.tailwatch.simulation;

import io.tailwatch.model.Schedule;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.faults.Disaster;
import io.tailwatch.simulation.faults.Disasters;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.ClusterConfig;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The cluster and the fleet of one run, and what is done to them. The seed decides all else. */
record Scenario(
        long seed,
        int servers,
        int shards,
        int window,
        boolean manual,
        int vehicles,
        int zones,
        int replicas,
        Script script) {
    Scenario(long seed, int servers, int shards, int window, boolean manual, int vehicles, int zones, Script script) {
        this(seed, servers, shards, window, manual, vehicles, zones, ClusterConfig.USUAL_REPLICAS, script);
    }

    Scenario(long seed, int servers, int shards, int window, boolean manual, int vehicles, Script script) {
        this(seed, servers, shards, window, manual, vehicles, 0, script);
    }

    /** Runs the world for as long as faults are to go on. The servers and the clients are just starting. */
    interface Script {
        void play(Crew crew, Injector injector);

        /** If not, see {@link OneTeam}. */
        default boolean allowsTeams() {
            return false;
        }

        default Schedule wallClock() {
            return Schedule.WALL;
        }
    }

    interface WithTeams extends Script {
        @Override
        default boolean allowsTeams() {
            return true;
        }
    }

    /** So many faults at random times. A few kinds, each met often, get further than a little of everything. */
    record RandomFaults(List<Fault> kinds, int count, int seconds) implements WithTeams {
        @Override
        public void play(Crew crew, Injector injector) {
            World world = crew.world;
            // Now and then faults begin before the cluster has formed.
            world.run(world.chance(0.1) ? 1000 : 4000);
            double span = 1000.0 * seconds;
            double at = 0;
            double lasted = 0;
            for (int fault = 0; fault < count; fault++) {
                // Half of them strike while the cluster is dealing with the start or the end of the last.
                double soon = at + (world.chance(0.5) ? lasted : 0) + world.spread(10, 3000);
                at = fault > 0 && soon < span && world.chance(0.5) ? soon : world.between(0, span - 1000);
                double lasts = world.spread(100, Math.min(40_000, 2 * span));
                world.after(at, () -> injector.inject(world.any(kinds), lasts));
                lasted = lasts;
            }
            world.run(span);
        }
    }

    record Disastrous(Disaster disaster, int lesserFaults) implements WithTeams {
        @Override
        public void play(Crew crew, Injector injector) {
            crew.world.run(crew.world.between(6000, 9000));
            new Disasters(crew, injector).play(disaster, lesserFaults);
        }
    }

    /** The same over three sites that are so far apart, with a deadline of a tick and a half. */
    record AtSites(double roundTripMillis, Script script) implements Script {
        static final Schedule SCHEDULE = new Schedule(false, 1000, 500, 500);

        @Override
        public void play(Crew crew, Injector injector) {
            crew.cluster.wires.siteRoundTripMillis = roundTripMillis;
            script.play(crew, injector);
        }

        @Override
        public boolean allowsTeams() {
            return script.allowsTeams();
        }

        @Override
        public Schedule wallClock() {
            return SCHEDULE;
        }

        AtSites asOneTeam() {
            return new AtSites(roundTripMillis, (crew, injector) -> script.play(crew, injector));
        }
    }

    /** A run's cost grows with the square of its servers, so most are small. */
    static Scenario of(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        int size = random.nextInt(100);
        int servers = size < 80 ? random.nextInt(3, 6) : size < 97 ? random.nextInt(6, 11) : random.nextInt(11, 41);
        // Long enough for ticks to leave the log, and for results and ended queries to be forgotten.
        boolean lasting = servers <= 5 && random.nextInt(40) == 0;
        double share = random.nextDouble(0.1, 0.7);
        List<Fault> kinds =
                Fault.usual().stream().filter(_ -> random.nextDouble() < share).toList();
        return new Scenario(
                seed,
                servers,
                random.nextInt(1, Math.max(5, servers / 2)),
                // An epoch is a sixth of the window.
                List.of(1, 2, 3, 6, 12, 12, 13, 18, 18, 24, 30, 60).get(random.nextInt(12)),
                random.nextInt(5) == 0,
                random.nextInt(8, 40),
                servers >= 5 && seed % 2 == 0 ? 3 : 0,
                new RandomFaults(
                        kinds.isEmpty() ? Fault.usual() : kinds,
                        random.nextInt(1, lasting ? 60 : 13),
                        lasting ? random.nextInt(120, 200) : random.nextInt(4, 15)));
    }

    /** Faults that outlast a lease. Such a run takes several times as long. */
    static Scenario ofDisaster(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        Disaster disaster = List.of(Disaster.values()).get(Math.floorMod(seed, Disaster.values().length));
        int servers = disaster.servers(random);
        return new Scenario(
                seed,
                servers,
                random.nextInt(1, 5),
                List.of(1, 2, 3, 3, 6, 6, 12, 12, 18, 60).get(random.nextInt(10)),
                false,
                random.nextInt(8, 25),
                servers >= 6 && random.nextBoolean() ? 3 : 0,
                new Disastrous(disaster, random.nextInt(4)));
    }

    /** Many restarts, with disks that are whole, empty, damaged or rolled back, while some of their witnesses are out of reach. */
    static Scenario ofDisks(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        List<Fault> kinds = List.of(
                Fault.ROLLED_BACK_DISK,
                Fault.EMPTY_DISK,
                Fault.DAMAGED_FILES,
                Fault.DISK_ERRORS,
                Fault.CRASH,
                Fault.BLACKOUT,
                Fault.PAUSE,
                Fault.PARTITION,
                Fault.CUT_LINK);
        return new Scenario(
                seed,
                random.nextInt(3, 7),
                random.nextInt(1, 4),
                3,
                false,
                10,
                new RandomFaults(kinds, random.nextInt(6, 20), random.nextInt(15, 40)));
    }

    Scenario atSites(double roundTripMillis) {
        return new Scenario(
                seed, servers, shards, window, manual, vehicles, 3, replicas, new AtSites(roundTripMillis, script));
    }

    /** With two more servers, if it has too few. */
    Scenario withFiveReplicas() {
        return new Scenario(
                seed, servers < 5 ? servers + 2 : servers, shards, window, manual, vehicles, zones, 5, script);
    }

    /** A bare {@link Script} allows no teams. */
    Scenario asOneTeam() {
        Script bare =
                script instanceof AtSites sites ? sites.asOneTeam() : (crew, injector) -> script.play(crew, injector);
        return new Scenario(seed, servers, shards, window, manual, vehicles, zones, replicas, bare);
    }

    ClusterConfig config() {
        return new ClusterConfig(
                        ClusterConfig.FORMAT,
                        "seed-" + seed,
                        IntStream.range(0, servers)
                                .mapToObj(id -> SimulatedCluster.member(id, zones))
                                .toList(),
                        shards,
                        window,
                        manual ? Schedule.MANUAL : script.wallClock(),
                        "cost")
                .withReplicas(replicas);
    }
}
