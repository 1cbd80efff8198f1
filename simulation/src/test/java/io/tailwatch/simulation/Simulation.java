package io.tailwatch.simulation;

import io.tailwatch.harness.faults.check.Checker;
import io.tailwatch.harness.faults.check.Evidence;
import io.tailwatch.harness.faults.check.Findings;
import io.tailwatch.harness.faults.check.Rule;
import io.tailwatch.harness.faults.history.Event;
import io.tailwatch.harness.faults.history.Health;
import io.tailwatch.harness.faults.history.History;
import io.tailwatch.simulation.clients.Clients;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.faults.Injector;
import io.tailwatch.simulation.world.World;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Set;
import java.util.function.Consumer;

/** One run: starts a cluster under load, injects faults, heals them all, demands recovery, and checks the history. */
final class Simulation {
    /** @param digest equal for two runs only if the same things happened at the same times */
    record Outcome(Scenario scenario, Set<Rule> broken, String report, long digest) {
        @Override
        public String toString() {
            return "Seed %d broke %s. Replay it with -Dseeds=%d -Dtrace\n%s\n%s"
                    .formatted(scenario.seed(), broken, scenario.seed(), scenario, report);
        }
    }

    private static final double RECOVERY_MILLIS = (double) Health.RECOVERY_LIMIT.toMillis();

    private final Scenario scenario;
    private final World world;
    private final SimulatedCluster cluster;
    private final Crew crew;
    private final Evidence evidence = new Evidence();
    private final Health health = new Health();

    private Simulation(Scenario scenario, Seams seams, Consumer<String> trace) {
        this.scenario = scenario;
        world = new World(scenario.seed(), trace);
        cluster = new SimulatedCluster(world, scenario.config(), seams);
        crew = new Crew(cluster, this::record);
    }

    static Outcome run(Scenario scenario) {
        return run(scenario, Seams.PLAIN, null);
    }

    /** @param trace is told every fault, request, event and line of a server's log, unless it is null */
    static Outcome run(Scenario scenario, Seams seams, Consumer<String> trace) {
        Simulation simulation = new Simulation(scenario, seams, trace);
        try {
            simulation.play();
            Findings findings = Checker.check(simulation.evidence, SimulatedCluster.ROADS.graph());
            return new Outcome(scenario, findings.broken(), findings.report(), simulation.world.digest());
        } catch (World.Broken | RuntimeException failure) {
            StringWriter report = new StringWriter();
            failure.printStackTrace(new PrintWriter(report));
            return new Outcome(scenario, Set.of(Rule.UNEXPECTED), report.toString(), simulation.world.digest());
        }
    }

    private void play() {
        record(new Event.Setup(History.FORMAT, cluster.config.schedule(), scenario.window(), true));
        Clients clients = new Clients(crew);
        Injector injector = new Injector(crew);
        clients.start();
        // Now and then faults begin before the cluster has formed.
        world.run(world.chance(0.1) ? 1000 : 4000);

        long faultsFrom = world.millis();
        double span = 1000.0 * scenario.faultSeconds();
        for (int fault = 0; fault < scenario.faults(); fault++) {
            double lasts = world.spread(200, Math.min(40_000, 2 * span));
            world.after(world.between(0, span - 1000), () -> injector.inject(world.any(scenario.kinds()), lasts));
        }
        world.run(span);
        injector.heal();
        if (!world.runUntil(injector::isIdle, 2 * RECOVERY_MILLIS)) {
            complain("a server was never added or retired");
        }

        long healedMillis = world.millis();
        long healed = crew.tick();
        world.runUntil(
                () -> health.firstWell(Math.max(healed, crew.tick() - 10), crew.tick(), cluster.ids())
                        .isPresent(),
                RECOVERY_MILLIS + 10_000);
        record(new Event.Fault("all", faultsFrom, healedMillis, cluster.ids()));
        world.runUntil(() -> cluster.unsettled().isEmpty(), 2 * RECOVERY_MILLIS);
        cluster.unsettled().ifPresent(this::complain);

        clients.finish();
        if (!world.runUntil(() -> crew.unfinished().isEmpty(), RECOVERY_MILLIS)) {
            clients.giveUp();
        }
    }

    private void complain(String what) {
        record(new Event.Trouble(world.millis(), what));
    }

    private void record(Event event) {
        world.trace(event);
        evidence.accept(event);
        health.accept(event);
    }
}
