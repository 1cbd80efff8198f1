package io.tailwatch.simulation.faults;

import io.tailwatch.consensus.Groups;
import io.tailwatch.faults.history.Event;
import io.tailwatch.region.tick.Phase;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.world.Host;
import io.tailwatch.simulation.world.Jvm;
import io.tailwatch.simulation.world.Wires;
import io.tailwatch.simulation.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Starts faults, and ends each after a drawn time or when told to heal. */
public final class Injector {
    /** Only one clock may be wrong, and one that has been set right counts as wrong until all have heard of that. */
    private static final long CLOCK_NEWS_MILLIS = 2000;

    private final Crew crew;
    private final SimulatedCluster cluster;
    private final World world;
    private final Wires wires;
    private final Operator operator;
    final Witness witness;
    private final Successions successions;
    private final Handoffs handoffs;
    private final List<Runnable> cures = new ArrayList<>();
    private boolean healed;
    private int wrongClock = -1;
    private int faultsOfThatClock;
    private long otherClocksFromMillis;

    public Injector(Crew crew) {
        this.crew = crew;
        cluster = crew.cluster;
        world = cluster.world;
        wires = cluster.wires;
        witness = new Witness(crew);
        successions = new Successions(crew, witness);
        operator = new Operator(crew, witness);
        handoffs = new Handoffs(crew);
    }

    public void inject(Fault fault, double millis) {
        inject(fault, target(), millis);
    }

    /** Returns what ends it sooner. */
    public Runnable inject(Fault fault, SimulatedServer target, double millis) {
        if (healed) {
            return () -> {};
        }
        world.trace("FAULT %s at server %d for %.0f ms".formatted(fault, target.host.id, millis));
        Disturbance period = fault.disturbs() ? witness.disturbance(fault.name(), Disturbance.EVERY_SERVER) : null;
        Runnable undo = begin(fault, target);
        Runnable cure = () -> {
            world.trace("CURED %s at server %d".formatted(fault, target.host.id));
            undo.run();
            if (period != null) {
                period.toMs = world.millis();
            }
            witness.look();
        };
        cures.add(cure);
        witness.look();
        Runnable end = () -> {
            if (cures.remove(cure)) {
                cure.run();
            }
        };
        world.after(millis, end);
        return end;
    }

    /** Makes matching so many times dearer on every server. */
    public void overload(double factor, double millis) {
        witness.disturbance("overload", Disturbance.EVERY_SERVER).toMs = world.millis() + (long) millis;
        world.after(millis, set(cluster.servers(), host -> host.overload = factor, host -> host.overload = 1));
    }

    /** The same, until what it returns is run or all is healed. */
    public Runnable overloadAll(double factor) {
        Disturbance period = witness.disturbance("overload", Disturbance.EVERY_SERVER);
        Runnable undo = set(cluster.servers(), host -> host.overload = factor, host -> host.overload = 1);
        Runnable cure = () -> {
            undo.run();
            period.toMs = world.millis();
        };
        cures.add(cure);
        return () -> {
            if (cures.remove(cure)) {
                cure.run();
            }
        };
    }

    /** Cuts links between servers of which all keep a majority. No seed draws this, since that would change every seed's plan. */
    public void cutApart(Wires.Cut cut, double millis) {
        witness.disturbance("a cut", Disturbance.EVERY_SERVER).toMs = world.millis() + (long) millis;
        wires.cut(cut);
        world.after(millis, during(cluster.ids(), () -> wires.mend(cut)));
    }

    /** Lets none of the group's messages pass. */
    public void silence(int group, double millis) {
        if (!healed) {
            world.trace("FAULT silence of %s for %.0f ms".formatted(Groups.name(group), millis));
            Disturbance period = witness.disturbance("a silence", Disturbance.EVERY_SERVER);
            Runnable undo = cluster.consensus.silence(group);
            Runnable cure = () -> {
                undo.run();
                period.toMs = world.millis();
            };
            cures.add(cure);
            world.after(millis, () -> {
                if (cures.remove(cure)) {
                    cure.run();
                }
            });
        }
    }

    public void loseMessages(double share, double millis) {
        witness.disturbance("losses", Disturbance.EVERY_SERVER).toMs = world.millis() + (long) millis;
        wires.lostShare = share;
        world.after(millis, () -> wires.lostShare = 0);
    }

    public void heal() {
        healed = true;
        cures.forEach(Runnable::run);
        cures.clear();
    }

    public Successions successions() {
        return successions;
    }

    public List<Disturbance> disturbances() {
        return witness.disturbances;
    }

    /** Whether the servers that were being added, retired or stopped have been. */
    public boolean isIdle() {
        return operator.isIdle() && cluster.servers().stream().noneMatch(SimulatedServer::isLeaving);
    }

    /** Half the time a leader, and then often the control group's. */
    private SimulatedServer target() {
        int drawn = world.chance(0.5) ? 0 : world.random().nextInt(cluster.config.shards() + 1);
        int group = drawn == 0 ? Groups.CONTROL : cluster.consensus.newestOf(drawn - 1);
        SimulatedServer leader = cluster.server(cluster.consensus.leaderOf(group));
        return leader != null && world.chance(0.5) ? leader : world.any(cluster.servers());
    }

    private Runnable begin(Fault fault, SimulatedServer target) {
        Host host = target.host;
        int servers = cluster.ids().size();
        return switch (fault) {
            case CRASH -> stop(List.of(target), false);
            case CRASH_AT_WORK -> {
                Fault stop = world.any(List.of(Fault.CRASH, Fault.POWER_CUT));
                handoffs.whenIn(
                        target,
                        world.any(List.of(Phase.values())),
                        world.millis() + 1000,
                        () -> inject(stop, target, world.spread(200, 5000)));
                yield () -> {};
            }
            case POWER_CUT -> stop(List.of(target), true);
            case BLACKOUT -> stop(withOthers(target, world.chance(0.5) ? servers : servers / 2 + 1), world.chance(0.5));
            case EMPTY_DISK -> {
                Runnable restart = stop(List.of(target), false);
                target.wipeDiskIfSafe();
                witness.watchFilesOf(host.id);
                witness.awayUntilItVotes(host.id);
                yield restart;
            }
            case ROLLED_BACK_DISK -> {
                Runnable restart = stop(List.of(target), false);
                if (!host.isRunning()) {
                    cluster.consensus.rollBack(host.id);
                }
                witness.watchFilesOf(host.id);
                witness.awayUntilItVotes(host.id);
                yield restart;
            }
            case DAMAGED_FILES -> {
                cluster.consensus.damage(host.id);
                witness.watchFilesOf(host.id);
                witness.awayUntilItVotes(host.id);
                yield () -> {};
            }
            case DISK_ERRORS ->
                during(List.of(host.id), set(List.of(target), h -> h.diskErrors++, h -> h.diskErrors--));
            case FULL_DISK -> set(List.of(target), h -> h.diskFull = true, h -> h.diskFull = false);
            case PAUSE -> pause(host, false);
            case SUSPEND -> withWrongClock(host, () -> pause(host, true));
            case CLOCK_LEAP ->
                withWrongClock(host, () -> {
                    if (host.isRunning()) {
                        host.jvm().leap(world.spread(300, 100_000));
                    }
                    return witness.outage(List.of(host.id));
                });
            case STOP -> terminate(target);
            case SLOW_START -> {
                stop(List.of(target), false).run();
                yield during(
                        List.of(host.id), set(List.of(target), Injector::slowDownReplicas, Injector::restoreReplicas));
            }
            case SLOW_DISK ->
                during(
                        List.of(host.id),
                        set(List.of(target), h -> h.setSyncMillis(world.spread(300, 2000)), h -> h.setSyncMillis(0)));
            case HUNG_DISK ->
                during(
                        List.of(host.id),
                        set(List.of(target), h -> h.setSyncMillis(Double.POSITIVE_INFINITY), h -> h.setSyncMillis(0)));
            case SLOW_LINK -> {
                wires.slowLinks.put(host.id, world.between(100, 250));
                yield during(List.of(host.id), () -> wires.slowLinks.remove(host.id));
            }
            case SLOW_CORES ->
                during(
                        List.of(host.id),
                        set(List.of(target), h -> h.coreShare = world.spread(0.002, 0.02), h -> h.coreShare = 1));
            case ZONE_CUT -> {
                List<Integer> zone = ids(cluster.zoneOf(target));
                Wires.Cut cut = (from, to) -> zone.contains(from) != zone.contains(to);
                wires.cut(cut);
                yield during(zone, () -> wires.mend(cut));
            }
            case ZONE_POWER_CUT -> stop(cluster.zoneOf(target), true);
            case PARTITION -> {
                List<Integer> side =
                        ids(withOthers(target, world.chance(0.5) ? 1 : 1 + servers / 2 - draw(servers / 2)));
                yield during(side, cut((from, to) -> side.contains(from) && !side.contains(to)));
            }
            case CUT_LINK -> {
                int other = withOthers(target, 2).getLast().host.id;
                yield during(List.of(host.id, other), cut((from, to) -> from == host.id && to == other));
            }
            case DELAYS -> {
                wires.delayedShare = world.spread(0.005, 0.3);
                wires.longestDelayMillis = world.spread(10, 1000);
                yield during(cluster.ids(), () -> wires.delayedShare = 0);
            }
            case LOSSES -> {
                wires.lostShare = world.spread(0.001, 0.1);
                yield during(cluster.ids(), () -> wires.lostShare = 0);
            }
            case WRONG_CLOCK ->
                withWrongClock(host, () -> {
                    host.clockErrorMillis = world.spread(300, 100_000) * (world.chance(0.5) ? 1 : -1);
                    return () -> host.clockErrorMillis = 0;
                });
            case SLOW_SERVER ->
                during(
                        List.of(host.id),
                        set(List.of(target), h -> h.slownessMillis = world.spread(2, 60), h -> h.slownessMillis = 0));
            case LAGGING_REPLICAS ->
                set(List.of(target), h -> h.applyLagMillis = world.spread(20, 2000), h -> h.applyLagMillis = 0);
            case OVERLOAD -> {
                double factor = world.spread(20, 400);
                yield set(
                        withOthers(target, world.chance(0.5) ? 1 : servers),
                        h -> h.overload = factor,
                        h -> h.overload = 1);
            }
            case FORCED_MAPS -> {
                AtomicBoolean forcing = new AtomicBoolean(true);
                world.every(world.between(300, 3000), () -> {
                    if (forcing.get()) {
                        handoffs.rotate();
                    }
                });
                yield () -> forcing.set(false);
            }
            case STALE_VIEW ->
                during(
                        cluster.consensus.votersOf(Groups.CONTROL).contains(host.id) ? cluster.ids() : List.of(host.id),
                        set(List.of(target), h -> h.staleViews++, h -> h.staleViews--));
            case SILENT_CONTROL -> during(cluster.ids(), cluster.consensus.silence(Groups.CONTROL));
            case SILENT_SHARD ->
                cluster.consensus.silence(cluster.consensus.newestOf(draw(cluster.config.shards() - 1)));
            case ADD_SERVER -> {
                operator.addServer();
                yield () -> {};
            }
            case RETIRE_SERVER -> {
                operator.retire(host.id);
                yield () -> {};
            }
        };
    }

    private Runnable stop(List<SimulatedServer> servers, boolean losesPower) {
        List<SimulatedServer> stopped =
                servers.stream().filter(server -> server.host.isRunning()).toList();
        stopped.forEach(server -> server.stop(losesPower));
        Disturbance down = witness.disturbance("a restart", Disturbance.EVERY_SERVER);
        down.stopped = ids(stopped);
        down.toMs = down.fromMs;
        return () -> stopped.forEach(server -> world.after(world.spread(1, 1000), () -> {
            down.toMs = world.millis();
            crew.record(new Event.Outage(List.of(server.host.id), down.fromMs, down.toMs));
            if (cluster.ids().contains(server.host.id)) {
                server.start();
                witness.look();
            } else {
                // It has retired meanwhile, so its machine returns only to break the old connections.
                server.host.powered = true;
            }
        }));
    }

    /** Does nothing while another server's clock counts as wrong. */
    private Runnable withWrongClock(Host host, Supplier<Runnable> harm) {
        if (host.id != wrongClock && world.millis() < otherClocksFromMillis) {
            return () -> {};
        }
        wrongClock = host.id;
        otherClocksFromMillis = Long.MAX_VALUE;
        faultsOfThatClock++;
        Runnable cure = harm.get();
        return () -> {
            cure.run();
            if (--faultsOfThatClock == 0) {
                otherClocksFromMillis = world.millis() + CLOCK_NEWS_MILLIS;
            }
        };
    }

    /** The server starts again once it has exited and the fault has ended. */
    private Runnable terminate(SimulatedServer target) {
        SimulatedServer.Running running = target.running();
        if (running == null) {
            return () -> {};
        }
        Disturbance leaving = witness.disturbance("stopping", Disturbance.EVERY_SERVER);
        var exited = new CompletableFuture<Runnable>();
        running.jvm().onEnd(() -> leaving.toMs = world.millis());
        var _ = target.leave()
                .thenRun(() -> world.after(world.spread(1, 300), () -> {
                    if (running.jvm().isAlive()) {
                        exited.complete(stop(List.of(target), false));
                    }
                }));
        return () -> {
            var _ = exited.thenAccept(Runnable::run);
        };
    }

    private static void slowDownReplicas(Host host) {
        host.setSyncMillis(host.world.spread(300, 5000));
        host.applyLagMillis = host.world.spread(200, 5000);
    }

    private static void restoreReplicas(Host host) {
        host.setSyncMillis(0);
        host.applyLagMillis = 0;
    }

    private Runnable during(List<Integer> harmed, Runnable cure) {
        Runnable record = witness.outage(List.copyOf(harmed));
        return () -> {
            cure.run();
            record.run();
        };
    }

    private Runnable pause(Host host, boolean clockToo) {
        if (!host.isAwake()) {
            return () -> {};
        }
        Jvm jvm = host.jvm();
        jvm.pause(clockToo);
        Runnable record = witness.paused(host.id);
        return () -> {
            jvm.resume();
            record.run();
        };
    }

    /** That way, the other way, or both. */
    private Runnable cut(Wires.Cut outwards) {
        Wires.Cut inwards = (from, to) -> outwards.blocks(to, from);
        Wires.Cut both = (from, to) -> outwards.blocks(from, to) || inwards.blocks(from, to);
        Wires.Cut cut = world.any(List.of(outwards, inwards, both, both));
        if (world.isTraced()) {
            world.trace(cluster.ids().stream()
                    .flatMap(from -> cluster.ids().stream()
                            .filter(to -> !to.equals(from) && cut.blocks(from, to))
                            .map(to -> from + ">" + to))
                    .toList());
        }
        wires.cut(cut);
        return () -> wires.mend(cut);
    }

    private static Runnable set(List<SimulatedServer> servers, Consumer<Host> harm, Consumer<Host> cure) {
        servers.forEach(server -> harm.accept(server.host));
        return () -> servers.forEach(server -> cure.accept(server.host));
    }

    private List<SimulatedServer> withOthers(SimulatedServer first, int count) {
        List<SimulatedServer> all = new ArrayList<>(cluster.servers());
        all.remove(first);
        Collections.shuffle(all, world.random());
        all.addFirst(first);
        return all.subList(0, count);
    }

    private int draw(int bound) {
        return world.random().nextInt(bound + 1);
    }

    private static List<Integer> ids(List<SimulatedServer> servers) {
        return servers.stream().map(server -> server.host.id).toList();
    }
}
