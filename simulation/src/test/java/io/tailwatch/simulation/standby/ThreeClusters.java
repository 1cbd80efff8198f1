package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.lease.Tenure.Role;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import io.tailwatch.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One run: an operator gives three clusters orders at random, under faults, while clients ask all three. No tick may have two
 * acceptors, no acknowledged change may be lost, and every standby of the last owner must end with that one's queries.
 */
final class ThreeClusters {
    /** @param acceptors how many of the clusters took positions */
    record Outcome(int acceptors, int tablesCompared) {}

    private static final List<Fault> FAULTS = Fault.usual().stream()
            .filter(fault -> fault != Fault.ADD_SERVER && fault != Fault.RETIRE_SERVER)
            .toList();

    private static final List<Wish> WISHES =
            List.of(Wish.SWITCH, Wish.SWITCH, Wish.SWITCH, Wish.ONLY_FOLLOW, Wish.RELEASE);

    private static final double BUSY_MILLIS = 170_000;

    private final Sites sites;
    private final World world;
    private final List<Injector> injectors;
    private final TreeMap<Long, SimulatedCluster> acceptors = new TreeMap<>();
    private final List<Long> mustStand = new ArrayList<>();
    private final Set<Long> mustHaveEnded = new TreeSet<>();
    private long nextQuery;
    private boolean busy = true;

    private ThreeClusters(long seed) {
        sites = new Sites(seed, 3, Schedule.WALL);
        world = sites.world;
        injectors = sites.clusters.stream()
                .map(cluster -> new Injector(new Crew(cluster, world::trace)))
                .toList();
    }

    /** Throws if a promise is broken. */
    static Outcome run(long seed) {
        return new ThreeClusters(seed).play();
    }

    private Outcome play() {
        world.every(700, this::sendPositions);
        world.run(3000);
        repeat(2000, this::changeQueries);
        repeat(
                8000,
                () -> insist(world.any(sites.clusters), world.any(WISHES), world.millis() + world.spread(300, 10_000)));
        repeat(30_000, this::strike);
        world.run(BUSY_MILLIS);
        busy = false;
        injectors.forEach(Injector::heal);
        return check(awaitLastOwner());
    }

    private void repeat(double longestPause, Runnable step) {
        world.after(world.between(0, longestPause), () -> {
            if (busy) {
                step.run();
                repeat(longestPause, step);
            }
        });
    }

    private void sendPositions() {
        long tick = sites.tick() + world.random().nextInt(Schedule.MAX_TICKS_AHEAD + 1);
        for (SimulatedCluster cluster : sites.clusters) {
            var _ = Sites.send(cluster, tick).thenAccept(accepted -> {
                if (accepted && acceptors.computeIfAbsent(tick, _ -> cluster) != cluster) {
                    world.after(0, () -> world.fail("two clusters accepted for tick " + tick, null));
                }
            });
        }
    }

    private void changeQueries() {
        for (SimulatedCluster cluster : sites.clusters) {
            long query = nextQuery++;
            var _ = Sites.add(cluster, query).thenRun(() -> mustStand.add(query));
        }
        if (!mustStand.isEmpty() && world.chance(0.4)) {
            Long query = world.any(mustStand);
            mustStand.remove(query);
            for (SimulatedCluster cluster : sites.clusters) {
                var _ = Sites.end(cluster, query).thenRun(() -> mustHaveEnded.add(query));
            }
        }
    }

    private void insist(SimulatedCluster cluster, Wish wish, double untilMillis) {
        if (busy && world.millis() < untilMillis) {
            var _ = Sites.order(cluster, wish).whenComplete((report, failure) -> {
                world.trace(wish + " at " + cluster.config.clusterId() + ": " + (failure == null ? report : failure));
                world.after(250, () -> insist(cluster, wish, untilMillis));
            });
        }
    }

    private void strike() {
        SimulatedCluster one = world.any(sites.clusters);
        List<SimulatedCluster> others =
                sites.clusters.stream().filter(cluster -> cluster != one).toList();
        double lasts = world.spread(500, 40_000);
        switch (world.random().nextInt(5)) {
            case 0 -> sites.cutApart(one, world.any(others), lasts);
            case 1 -> sites.cut(sites.link(world.any(one.servers()).host, world.any(others)), lasts);
            case 2 ->
                others.forEach(other -> {
                    double forLong = world.between(25_000, 45_000);
                    sites.cutApart(one, other, forLong);
                    insist(other, Wish.SWITCH, world.millis() + forLong);
                });
            default -> world.any(injectors).inject(world.chance(0.3) ? Fault.BLACKOUT : world.any(FAULTS), lasts);
        }
    }

    /** One that has taken positions for a while, and is about to hand over to none. */
    private SimulatedCluster awaitLastOwner() {
        sites.await("the cuts to end", () -> world.millis() > sites.cutUntilMillis());
        world.run(3000);
        for (int seconds = 0; seconds < 400; seconds++) {
            world.run(1000);
            var last = acceptors.ceilingEntry(sites.tick());
            if (last != null
                    && sites.clusters.stream().allMatch(ThreeClusters::isBack)
                    && Sites.tenure(last.getValue()).limit() == null
                    && !Sites.tenure(last.getValue()).copies()) {
                return last.getValue();
            }
        }
        throw new AssertionError("no cluster serves: "
                + sites.clusters.stream().map(Sites::tenure).toList()
                + sites.clusters.stream().map(Sites::problems).toList());
    }

    private static boolean isBack(SimulatedCluster cluster) {
        return Sites.running(cluster)
                .anyMatch(server -> server.liveness().hasMajority()
                        && server.core().queries().fixedThrough() >= 0);
    }

    private Outcome check(SimulatedCluster owner) {
        List<SimulatedCluster> standbys = sites.clusters.stream()
                .filter(cluster -> Sites.tenure(cluster).role() == Role.FOLLOWING
                        && Sites.tenure(cluster).copy().source().equals(owner.config.clusterId()))
                .toList();
        long settled = sites.tick();
        for (SimulatedCluster standby : standbys) {
            sites.await(standby, tenure -> tenure.copy().through() > settled);
            assertThat(Sites.standing(standby)).isEqualTo(Sites.standing(owner));
        }
        List<Long> standing =
                Sites.standing(owner).stream().map(life -> life.query().id()).toList();
        assertThat(mustStand).isSubsetOf(standing);
        assertThat(standing).noneMatch(mustHaveEnded::contains);
        return new Outcome(Set.copyOf(acceptors.values()).size(), standbys.size());
    }
}
