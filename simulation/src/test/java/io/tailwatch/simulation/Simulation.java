package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.check.CheckFindings;
import io.tailwatch.faults.check.Checker;
import io.tailwatch.faults.check.HistoryEvidence;
import io.tailwatch.faults.check.Rule;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Health;
import io.tailwatch.faults.history.History;
import io.tailwatch.simulation.clients.Clients;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.clients.Exports;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.faults.Injector;
import io.tailwatch.simulation.faults.Successions;
import io.tailwatch.simulation.world.World;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One run: starts a cluster under load, injects faults, heals them all, demands recovery, and checks the history. */
final class Simulation {
    /**
     * @param digest equal for two runs only if the same things happened at the same times
     * @param computedTwice see {@link TeamCheck#computedTwice}
     */
    record Outcome(
            Scenario scenario, Set<Rule> broken, String report, List<Event> history, long digest, int computedTwice) {
        @Override
        public String toString() {
            return "Seed %d broke %s\n%s\n%s".formatted(scenario.seed(), broken, scenario, report);
        }

        <T extends Event> List<T> all(Class<T> kind) {
            return history.stream().filter(kind::isInstance).map(kind::cast).toList();
        }
    }

    private static final double RECOVERY_MILLIS = (double) Health.RECOVERY_LIMIT.toMillis();

    /** Long enough after the last fault for some ticks to be calm. */
    private static final double CALM_MILLIS = 6000;

    /** For a renewal that was just being decided to show. */
    private static final double NEWS_MILLIS = 1000;

    /** How often the successions look. */
    private static final double LOOK_MILLIS = 100;

    /** Longer than a new generation takes to be whole, or an old one to be forgotten. */
    private static final double RENEWAL_MILLIS = 300_000;

    private static final double SETTLING_MILLIS = 2 * RECOVERY_MILLIS;

    /** A server that has relapsed again and again stays drained for 160 s. */
    private static final double RELAPSED_MILLIS = 160_000 + RECOVERY_MILLIS;

    private final Scenario scenario;
    private final World world;
    private final SimulatedCluster cluster;
    private final Crew crew;
    private final Exports exports;
    private final HistoryEvidence evidence = new HistoryEvidence();
    private final List<Event> history = new ArrayList<>();
    private final Health health = new Health();
    private final Relapses relapses = new Relapses();
    private final TeamCheck teams = new TeamCheck();

    private Simulation(Scenario scenario, Seams seams, Consumer<String> trace) {
        this.scenario = scenario;
        world = new World(scenario.seed(), trace);
        cluster = new SimulatedCluster(
                world,
                scenario.config(),
                teams.listening(scenario.script().allowsTeams() ? seams : OneTeam.beside(seams)));
        crew = new Crew(cluster, this::record);
        exports = new Exports(crew);
    }

    static Outcome run(Scenario scenario) {
        return run(scenario, Seams.PLAIN, System.getProperty("trace") == null ? null : System.out::println);
    }

    /** Fails the test if a promise is broken. */
    static Outcome pass(Scenario scenario) {
        Outcome outcome = run(scenario);
        assertThat(outcome.broken()).withFailMessage(outcome::toString).isEmpty();
        return outcome;
    }

    /** @param trace is told every fault, request, event and line of a server's log, unless it is null */
    static Outcome run(Scenario scenario, Seams seams, Consumer<String> trace) {
        Simulation simulation = new Simulation(scenario, seams, trace);
        try {
            List<String> lapses = simulation.play();
            CheckFindings findings = Checker.check(simulation.evidence, SimulatedCluster.ROADS.graph());
            simulation.exports.check(simulation.history, findings);
            lapses.forEach(lapse -> findings.breach(Rule.UNAVAILABLE, "%s", lapse));
            return new Outcome(
                    scenario,
                    findings.broken(),
                    findings.report(),
                    simulation.history,
                    simulation.world.digest(),
                    simulation.teams.computedTwice());
        } catch (World.Broken | RuntimeException | AssertionError failure) {
            StringWriter report = new StringWriter();
            failure.printStackTrace(new PrintWriter(report));
            return new Outcome(
                    scenario,
                    Set.of(Rule.UNEXPECTED),
                    report.toString(),
                    simulation.history,
                    simulation.world.digest(),
                    simulation.teams.computedTwice());
        }
    }

    /** Returns the lapses of availability. */
    private List<String> play() {
        record(new Event.Setup(History.FORMAT, cluster.config.schedule(), scenario.window(), true));
        Clients clients = new Clients(crew, scenario.vehicles());
        Injector injector = new Injector(crew);
        clients.start();
        exports.start();
        world.every(500, () -> {
            cluster.observe(this::record);
            relapses.look(cluster);
            teams.look(cluster);
        });
        scenario.script().play(crew, injector);
        injector.heal();
        if (!world.runUntil(injector::isIdle, 2 * RECOVERY_MILLIS)) {
            complain("a server was never added or retired");
        }

        Successions successions = injector.successions();
        world.run(NEWS_MILLIS);
        world.runUntil(successions::areWhole, RENEWAL_MILLIS);
        long healedMillis = Math.max(world.millis() - (long) NEWS_MILLIS, successions.wholeFromMillis());
        long healed = crew.tick();
        world.run(CALM_MILLIS - NEWS_MILLIS);
        world.runUntil(
                () -> health.firstWell(Math.max(healed, crew.tick() - 10), crew.tick(), cluster.ids())
                        .isPresent(),
                RECOVERY_MILLIS + 10_000);
        record(new Event.Fault("all", World.START_MILLIS, healedMillis, cluster.ids()));
        settle();

        long lastTick = crew.tick();
        clients.finish();
        // What a lost generation left in doubt is settled only when it expires.
        world.runUntil(() -> crew.unfinished().isEmpty() || !successions.keepALostGeneration(), RENEWAL_MILLIS);
        if (!world.runUntil(() -> crew.unfinished().isEmpty(), RECOVERY_MILLIS)) {
            clients.giveUp();
        }
        // The last client may have heard of an expiry that the successions have yet to see.
        world.run(LOOK_MILLIS);
        teams.breaches().forEach(this::complain);
        return Availability.check(cluster.config.schedule(), history, injector.disturbances(), lastTick);
    }

    /** Only a server that has relapsed gets the longer time. */
    private void settle() {
        long from = world.millis();
        world.runUntil(() -> cluster.unsettled(relapses.servers()).isEmpty(), SETTLING_MILLIS);
        cluster.unsettled(relapses.servers()).ifPresent(this::complain);
        world.runUntil(() -> cluster.unsettled(Set.of()).isEmpty(), RELAPSED_MILLIS - (double) (world.millis() - from));
        cluster.unsettled(Set.of()).ifPresent(this::complain);
    }

    private void complain(String what) {
        record(new Event.Trouble(world.millis(), what));
    }

    private void record(Event event) {
        world.trace(event);
        history.add(event);
        evidence.accept(event);
        health.accept(event);
    }
}
