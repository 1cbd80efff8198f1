package io.tailwatch.faults.inject;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.load.Load;
import io.tailwatch.faults.load.Wire;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Carries out faults one after another. Each is undone, and the cluster left to recover, before the next. */
public final class Injector {
    private static final Duration HOLD = Duration.ofSeconds(12);
    /** Long enough for a missing server's replicas to be replaced. */
    private static final Duration LONG_HOLD = Duration.ofSeconds(35);

    /** Longer than the 2W ticks for which the log keeps outcomes when all is well. */
    private static final Duration OUTAGE = Duration.ofSeconds(150);

    private static final Duration PAUSE = Duration.ofSeconds(5);
    private static final Duration SNAPSHOT_AGE = Duration.ofSeconds(2);
    private static final int CLOCK_OFF_SECONDS = 5;

    private final Testbed bed;
    private final Wire wire;
    private final Load load;
    private final Operator operator;
    private final Slowdowns slowdowns;
    private final Losses losses;
    private final Consumer<Event> history;
    private final SplittableRandom random;

    public Injector(Testbed bed, Wire wire, Load load, long seed, Consumer<Event> history) {
        this.bed = bed;
        this.wire = wire;
        this.load = load;
        this.history = history;
        operator = new Operator(wire);
        slowdowns = new Slowdowns(bed, operator, history);
        losses = new Losses(bed, wire, load, operator);
        random = new SplittableRandom(seed);
    }

    /** Stops at the first fault that the cluster does not recover from. */
    public void run(List<Fault> plan) throws IOException, InterruptedException {
        String current = "the start";
        try {
            history.accept(new Event.Outage(wire.servers(), 0, System.currentTimeMillis()));
            boolean well = load.awaitRecovery(current, System.currentTimeMillis(), null);
            for (int step = 0; step < plan.size() && well; step++) {
                Fault fault = plan.get(step);
                SplittableRandom own = random.split();
                // Lands the fault anywhere in a tick.
                Thread.sleep(own.nextInt(2000, 4000));
                operator.awaitWhole();
                Roles roles = new Roles(Load.status(wire), wire.servers(), load.gateway(), own);
                int server = roles.pick(fault.target());
                current = fault + " (server " + server + ")";
                long fromMs = System.currentTimeMillis();
                ProgressBar.note("%d  %s".formatted(fromMs, current));
                inject(fault.kind(), server, roles);
                well = load.awaitRecovery(current, fromMs, fault.kind().mostStaleTicks());
                if (!fault.kind().mayRenew(Roles.replicas(roles.status()))
                        && !Roles.generations(Load.status(wire)).equals(Roles.generations(roles.status()))) {
                    history.accept(
                            new Event.Trouble(System.currentTimeMillis(), current + " cost a shard its generation"));
                }
            }
            if (well) {
                operator.awaitWhole();
            }
        } catch (Operator.StuckException e) {
            history.accept(new Event.Trouble(System.currentTimeMillis(), "after " + current + ", " + e.getMessage()));
        }
        wire.servers().forEach(bed::reportIfEnded);
    }

    private void inject(Fault.Kind kind, int server, Roles roles) throws IOException, InterruptedException {
        List<Integer> one = List.of(server);
        int half = roles.servers().size() / 2;
        switch (kind) {
            case NONE -> Thread.sleep(HOLD);
            case KILL -> keepDown(one, LONG_HOLD, roles);
            case RESTART -> keepDown(one, Duration.ZERO, roles);
            case PAUSE_300MS -> pause(server, Duration.ofMillis(300));
            case PAUSE_5S -> pause(server, PAUSE);
            case PAUSE_90S -> pause(server, Duration.ofSeconds(90));
            case STOP -> restartInTurn(one);
            case SLOW_START -> slowdowns.startSlowly(server);
            case SLOW_DISK -> slowdowns.slowDisks(one, roles.allBut(one).getFirst());
            case HUNG_DISK -> slowdowns.hangDisk(server, roles.allBut(one).getFirst());
            case FLAPPING_DISK -> slowdowns.flapDisk(server);
            case TWO_SLOW_DISKS -> slowdowns.slowDisks(roles.serversFrom(server).subList(0, 2), server);
            case SLOW_LINK -> slowdowns.slowLink(server);
            case SLOW_CORES -> slowdowns.slowCores(server);
            case SUSPEND -> slowdowns.suspend(server);
            case CLOCK_LEAP -> slowdowns.leap(server);
            case ZONE_CUT -> split(bed.zoneOf(server, roles.servers()), roles);
            case ZONE_DOWN -> cutPower(bed.zoneOf(server, roles.servers()), roles);
            case ZONES_APART -> cutApart(bed.zoneOf(server, roles.servers()), roles);
            case EMPTY_DISK -> restartEmpty(server);
            case OLD_DISK -> restartOld(server, false);
            case ROLLED_BACK_DISK -> restartOld(server, true);
            case DAMAGED_DISK -> restartDamaged(server, roles.random());
            case FULL_DISK -> fillDisk(server);
            case CLOCK_AHEAD -> skewClock(server, CLOCK_OFF_SECONDS);
            case CLOCK_BEHIND -> skewClock(server, -CLOCK_OFF_SECONDS);
            case ISOLATE -> split(one, roles);
            case MUTE -> cut(one, roles.allBut(one), false, one);
            case DEAF -> cut(roles.allBut(one), one, false, one);
            case CUT_LINK -> cut(one, roles.replicasWith(server).subList(1, 2), false, List.of());
            case TWO_DOWN -> keepDown(roles.replicasWith(server).subList(0, 2), HOLD, roles);
            case MAJORITY_DOWN -> keepDown(roles.serversFrom(server).subList(0, half + 1), HOLD, roles);
            case ALL_DOWN -> keepDown(roles.servers(), PAUSE, roles);
            case LONG_OUTAGE -> keepDown(roles.servers(), OUTAGE, roles);
            case ROLLING_RESTART -> restartInTurn(roles.serversFrom(server));
            case FORGETFUL_MAJORITY -> forgetWhileLeaderSleeps(roles.replicasWith(server));
            case ROLLED_BACK_MAJORITY -> rollBackBesideLaggard(roles.replicasWith(server), roles);
            case ALL_DOWN_ONE_LATE -> losses.restartWithout(server, roles);
            case TWO_LOST -> losses.loseTwo(roles.replicasWith(server).subList(0, 2), roles);
            case LOST_THEN_RESTART -> losses.loseOneAndRestartSoon(roles.replicasWith(server), roles);
            case LOST_THEN_LATE_RESTART -> losses.loseOneAndRestartLater(roles.replicasWith(server), roles);
            case OLD_GENERATION ->
                losses.wakeOldGeneration(roles.replicasWith(server).subList(0, 2), roles);
            case CUT_REPLICAS -> split(roles.replicasWith(server).subList(0, 2), roles);
            case EVEN_SPLIT -> split(roles.serversFrom(server).subList(0, half), roles);
            case CUT_VOTERS -> split(roles.voters().subList(0, roles.voters().size() / 2 + 1), roles);
            case TWO_LOST_APART ->
                losses.loseTwoApart(roles.replicasWith(server).subList(0, 2), roles);
            case PAUSE_THEN_LOST -> losses.pauseAndLoseAnother(roles.replicasWith(server), roles);
            case POWER_CUT_ONE_LOST -> losses.cutPowerAndLose(server, roles);
            case FIVE_REPLICAS -> operator.setReplicas(ClusterConfig.MOST_REPLICAS);
            case THREE_REPLICAS -> operator.setReplicas(ClusterConfig.USUAL_REPLICAS);
            case ADD_SERVER -> addServer();
            case RETIRE_SERVER -> retire(server, roles.allBut(one).getFirst());
        }
    }

    private void keepDown(List<Integer> servers, Duration time, Roles roles) throws IOException, InterruptedException {
        bed.kill(servers);
        holdMinority(withoutMajority(roles.allBut(servers), roles), time);
        for (int server : servers) {
            bed.start(server);
        }
    }

    /** Machines without power refuse no connection, so only their silence shows. */
    private void cutPower(List<Integer> servers, Roles roles) throws IOException, InterruptedException {
        bed.sandbox().drop(hosts(servers), hosts(roles.allBut(servers)), true);
        keepDown(servers, LONG_HOLD, roles);
        bed.sandbox().heal();
    }

    private void restartInTurn(List<Integer> servers) throws IOException, InterruptedException {
        for (int server : servers) {
            bed.stop(server);
            bed.start(server);
            operator.awaitReady(server);
        }
    }

    private void pause(int server, Duration time) throws IOException, InterruptedException {
        bed.pause(server);
        Thread.sleep(time);
        bed.resume(server);
    }

    private void restartEmpty(int server) throws IOException {
        bed.kill(List.of(server));
        Disks.empty(bed.server(server).data());
        bed.start(server);
    }

    /** An old disk is put back as new files or, as a volume snapshot would be, under the same ones. */
    private void restartOld(int server, boolean inPlace) throws IOException, InterruptedException {
        Path data = bed.server(server).data();
        bed.pause(server);
        Disks.mirror(data, bed.scratch());
        bed.resume(server);
        Thread.sleep(HOLD);
        bed.kill(List.of(server));
        if (!inPlace) {
            Disks.empty(data);
        }
        Disks.mirror(bed.scratch(), data);
        bed.start(server);
    }

    private void restartDamaged(int server, SplittableRandom own) throws IOException {
        bed.kill(List.of(server));
        Disks.damage(bed.server(server).data(), own).forEach(done -> ProgressBar.note("    " + done));
        bed.start(server);
    }

    /** Leaves a shard's newest entries on its sleeping leader alone. The other two must not go on without them. */
    private void forgetWhileLeaderSleeps(List<Integer> replicas) throws IOException, InterruptedException {
        int leader = replicas.get(0);
        int laggard = replicas.get(1);
        bed.pause(laggard);
        Thread.sleep(PAUSE);
        bed.pause(leader);
        long emptiedMs = System.currentTimeMillis();
        restartEmpty(replicas.get(2));
        bed.resume(laggard);
        Thread.sleep(HOLD.plus(PAUSE));
        bed.resume(leader);
        withoutVote(replicas.get(2), emptiedMs);
    }

    /** Leaves a shard's newest entries on its dead leader alone, and no trace of that on the other disks. */
    private void rollBackBesideLaggard(List<Integer> replicas, Roles roles) throws IOException, InterruptedException {
        int leader = replicas.get(0);
        List<Integer> laggard = replicas.subList(1, 2);
        int restored = replicas.get(2);
        long cutMs = System.currentTimeMillis();
        bed.sandbox().drop(hosts(laggard), hosts(roles.allBut(laggard)), true);
        bed.pause(restored);
        var snapshot = new VolumeSnapshot(bed.server(restored).data());
        bed.resume(restored);
        Thread.sleep(SNAPSHOT_AGE);
        bed.kill(List.of(leader, restored));
        snapshot.restore();
        long restoredMs = System.currentTimeMillis();
        bed.start(restored);
        bed.sandbox().heal();
        history.accept(new Event.Outage(laggard, cutMs, System.currentTimeMillis()));
        Thread.sleep(HOLD.plus(PAUSE));
        if (!operator.reports(restored, "nothing vouches")) {
            history.accept(new Event.Trouble(
                    System.currentTimeMillis(), "server " + restored + " does not say that its disk waits for proof"));
        }
        bed.start(leader);
        withoutVote(restored, restoredMs);
    }

    /** A server that has lost data cannot vote until the missing one is back, which is now. */
    private void withoutVote(int server, long fromMs) {
        history.accept(new Event.Outage(List.of(server), fromMs, System.currentTimeMillis()));
    }

    private void fillDisk(int server) throws IOException, InterruptedException {
        Path ballast = bed.server(server).data().resolve("ballast");
        // Again and again, since the server frees room by deleting old files.
        for (long endMs = System.currentTimeMillis() + LONG_HOLD.toMillis(); System.currentTimeMillis() < endMs; ) {
            Disks.fill(ballast);
            Thread.sleep(20);
        }
        Files.delete(ballast);
    }

    /** The clock jumps under a running server, which is then restarted with it still wrong. */
    private void skewClock(int server, int seconds) throws IOException, InterruptedException {
        bed.clocks().set(server, seconds);
        Thread.sleep(HOLD);
        bed.kill(List.of(server));
        bed.start(server);
        Thread.sleep(HOLD.plus(PAUSE));
        bed.clocks().set(server, 0);
        Thread.sleep(2000);
    }

    private void split(List<Integer> side, Roles roles) throws IOException, InterruptedException {
        List<Integer> rest = roles.allBut(side);
        List<Integer> cutOff = new ArrayList<>(withoutMajority(side, roles));
        cutOff.addAll(withoutMajority(rest, roles));
        cut(side, rest, true, cutOff);
    }

    /** From one other zone, while the third reaches both. Either may be the one that stands aside. */
    private void cutApart(List<Integer> zone, Roles roles) throws IOException, InterruptedException {
        List<Integer> other = bed.zoneOf(roles.allBut(zone).getFirst(), roles.servers());
        long fromMs = System.currentTimeMillis();
        cut(zone, other, true, List.of());
        history.accept(new Event.Outage(
                Stream.concat(zone.stream(), other.stream()).toList(), fromMs, System.currentTimeMillis()));
    }

    private static List<Integer> withoutMajority(List<Integer> side, Roles roles) {
        return 2 * side.size() > roles.servers().size() ? List.of() : side;
    }

    private void cut(List<Integer> from, List<Integer> to, boolean bothWays, List<Integer> cutOff)
            throws IOException, InterruptedException {
        ProgressBar.note("    losing packets from %s to %s%s".formatted(from, to, bothWays ? " and back" : ""));
        long fromMs = System.currentTimeMillis();
        bed.sandbox().drop(hosts(from), hosts(to), bothWays);
        holdMinority(cutOff, HOLD);
        bed.sandbox().heal();
        List<Integer> harmed = cutOff.isEmpty() ? List.of(from.getFirst(), to.getFirst()) : cutOff;
        history.accept(new Event.Outage(harmed, fromMs, System.currentTimeMillis()));
    }

    private List<String> hosts(List<Integer> servers) {
        return servers.stream()
                .map(server -> bed.server(server).member().host())
                .toList();
    }

    private void holdMinority(List<Integer> cutOff, Duration time) throws InterruptedException {
        long fromMs = System.currentTimeMillis();
        Thread.sleep(time);
        cutOff.forEach(server -> history.accept(new Event.Minority(server, fromMs, System.currentTimeMillis())));
    }

    private void addServer() throws IOException, InterruptedException {
        Member member = bed.newMember();
        operator.add(member);
        wire.add(bed.launch(member).url());
        load.watch(member.id());
        operator.awaitWhole();
    }

    private void retire(int server, int witness) throws IOException, InterruptedException {
        long fromMs = System.currentTimeMillis();
        operator.retire(server, witness);
        history.accept(new Event.Outage(List.of(server), fromMs, System.currentTimeMillis()));
        wire.remove(server);
        bed.server(server).kill();
    }
}
