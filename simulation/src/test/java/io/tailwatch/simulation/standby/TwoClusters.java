package io.tailwatch.simulation.standby;

import static io.tailwatch.model.Outcome.ACCEPTED;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.QueryBook;
import io.tailwatch.control.QueryLoad;
import io.tailwatch.faults.check.CheckFindings;
import io.tailwatch.faults.check.Rule;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.Tenure.Role;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.server.standby.Follower;
import io.tailwatch.simulation.clients.Clients;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import io.tailwatch.simulation.faults.Reshardings;
import io.tailwatch.simulation.world.Host;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One run: clients of two clusters go on while the ticks pass from one to the other, and faults strike at each step. */
final class TwoClusters {
    /**
     * @param faults how many struck
     * @param gap whether a successor lacked a tick that its first result needs
     * @param dropped limits that ended without a handover
     */
    record Outcome(
            long seed,
            Set<Rule> broken,
            String report,
            List<Event> history,
            List<Long> switches,
            int faults,
            boolean gap,
            int dropped) {
        @Override
        public String toString() {
            return "Seed %d broke %s, with switches at %s\n%s".formatted(seed, broken, switches, report);
        }
    }

    /**
     * @param faultChance at each step
     * @param losesSite whether the old site fails or is cut off for a while during the switch
     * @param viewsLag whether some of a successor's servers are slow to learn what became of the last copies
     * @param reshards whether each cluster begins to, whenever it may
     */
    record Plan(double faultChance, boolean otherWindow, boolean losesSite, boolean viewsLag, boolean reshards) {

        static Plan plain(double faultChance) {
            return new Plan(faultChance, false, false, false, false);
        }

        static Plan drawn(long seed, double faultChance) {
            var random = new SplittableRandom(seed);
            return new Plan(faultChance, random.nextInt(4) == 0, random.nextInt(5) == 0, random.nextInt(4) == 0, false);
        }

        Plan resharding() {
            return new Plan(faultChance, otherWindow, losesSite, viewsLag, true);
        }
    }

    /** As some server's view first shows it. */
    private enum Step {
        FOLLOWING,
        LIMITED,
        CONFIRMED,
        HANDED_OVER,
        TAKEN_OVER,
        ALL_COPIED
    }

    private static final List<Integer> WINDOWS = List.of(1, 2, 3, 6, 12);

    private static final List<Fault> FAULTS = Fault.usual().stream()
            .filter(fault -> fault != Fault.ADD_SERVER && fault != Fault.RETIRE_SERVER)
            .toList();

    /** For a renewal, two windows, a limit that is dropped and another. */
    private static final double SWITCH_MILLIS = 400_000;

    private static final Schedule SCHEDULE = Schedule.WALL;

    private final World world;
    private final Plan plan;
    private final List<SimulatedCluster> clusters;
    /** By the cluster that calls. */
    private final List<SimulatedOther.Link> links = List.of(new SimulatedOther.Link(), new SimulatedOther.Link());

    /** Of the hosts that do not share their site's. */
    private final Map<Host, SimulatedOther.Link> ownLinks = new HashMap<>();

    private final Crew crew;
    private final List<Injector> injectors;
    private final Accounts accounts;
    private final List<Event> history = new ArrayList<>();
    private final Map<Long, SimulatedCluster> owners = new HashMap<>();
    private final Set<Step> reached = EnumSet.noneOf(Step.class);
    private final List<Long> switches = new ArrayList<>();
    private final Set<Long> limits = new HashSet<>();
    private long operatorBackMillis;
    private int faults;
    private boolean lacksRecentTicks;
    private final Set<Tenure> takeovers = new HashSet<>();

    private TwoClusters(long seed, Plan plan, UnaryOperator<ShardTick> plantedBug, Consumer<String> trace) {
        this.plan = plan;
        world = new World(seed, trace);
        int window = world.any(WINDOWS);
        int newWindow = plan.otherWindow
                ? world.any(WINDOWS.stream().filter(other -> other != window).toList())
                : window;
        double oneWayMillis = world.chance(0.5) ? 15 : 0;
        for (SimulatedOther.Link link : links) {
            link.plantedBug = plantedBug;
            link.oneWayMillis = oneWayMillis;
        }
        clusters = List.of(
                new SimulatedCluster(world, config("old", window, null), Seams.PLAIN),
                new SimulatedCluster(
                        world, config("new", newWindow, new Origin("old", "old", List.of("http://old"))), Seams.PLAIN));
        clusters.forEach(cluster -> cluster.abroad = jvm -> new Follower.Abroad(
                SimulatedOther.GRAPH,
                false,
                (_, _) -> new SimulatedOther(
                        other(cluster), () -> ownLinks.getOrDefault(jvm.host, links.get(clusters.indexOf(cluster))))));
        crew = new Crew(clusters, this::record);
        accounts = new Accounts(clusters);
        injectors = clusters.stream()
                .map(cluster -> new Injector(new Crew(cluster, event -> recordOf(cluster, event))))
                .toList();
    }

    private ClusterConfig config(String id, int window, Origin origin) {
        return new ClusterConfig(
                ClusterConfig.FORMAT,
                id,
                IntStream.range(0, world.random().nextInt(3, 5))
                        .mapToObj(server -> SimulatedCluster.member(server, 0))
                        .toList(),
                world.random().nextInt(1, 5),
                window,
                SCHEDULE,
                "cost",
                origin);
    }

    private SimulatedCluster other(SimulatedCluster cluster) {
        return clusters.get(1 - clusters.indexOf(cluster));
    }

    static Outcome run(long seed, Plan plan, UnaryOperator<ShardTick> plantedBug) {
        var run = new TwoClusters(
                seed, plan, plantedBug, System.getProperty("trace") == null ? null : System.out::println);
        try {
            run.play();
            Set<Rule> broken = EnumSet.noneOf(Rule.class);
            var report = new StringBuilder(plan.toString());
            for (int cluster = 0; cluster < run.clusters.size(); cluster++) {
                CheckFindings findings = run.accounts.check(cluster, run.history, run.switches);
                broken.addAll(findings.broken());
                report.append("\nCluster ").append(cluster).append(findings.report());
            }
            return run.outcome(seed, broken, report.toString());
        } catch (World.Broken | RuntimeException | AssertionError failure) {
            StringWriter report = new StringWriter();
            failure.printStackTrace(new PrintWriter(report));
            return run.outcome(seed, Set.of(Rule.UNEXPECTED), report.toString());
        }
    }

    /** The standby's site dies for good, and later its cluster restarts. Gives the milliseconds from then to each position that it refused. */
    static List<Long> refusalsWithoutTheStandby(long seed) {
        var run = new TwoClusters(seed, Plan.plain(0), UnaryOperator.identity(), null);
        new Clients(run.crew, 10).start();
        run.world.run(20_000);
        int before = run.history.size();
        run.clusters.getLast().servers().forEach(server -> server.stop(true));
        run.world.run(30_000);
        run.clusters.getFirst().servers().forEach(server -> server.stop(false));
        run.clusters.getFirst().servers().forEach(SimulatedServer::start);
        long restarted = run.world.millis();
        run.world.run(30_000);
        // Both without the standby and after the restart.
        for (long from : List.of(restarted - 10_000, restarted + 20_000)) {
            if (run.answeredBy(0)
                    .filter(TwoClusters::isAccepted)
                    .map(sent -> sent.exchange().repliedMs() - from)
                    .noneMatch(millis -> millis >= 0 && millis < 10_000)) {
                throw new AssertionError("the cluster took no batch in the 10 s from " + from);
            }
        }
        return run.history.stream()
                .skip(before)
                .flatMap(event -> event instanceof Event.Sent sent ? Stream.of(sent.exchange()) : Stream.empty())
                .filter(exchange -> Crew.clusterOf(exchange) == 0 && !exchange.isOk())
                .map(exchange -> exchange.repliedMs() - restarted)
                .toList();
    }

    /** Just after a switch the new site stops, and the operator tries to switch back. Gives the roles once both run. */
    static List<Set<Role>> rolesAfterTryingTheWayBack(long seed) {
        var run = new TwoClusters(seed, Plan.plain(0), UnaryOperator.identity(), null);
        new Clients(run.crew, 10).start();
        SimulatedCluster successor = run.clusters.getLast();
        run.switchOver();
        successor.servers().forEach(server -> server.stop(true));
        run.order(run.target());
        run.world.run(60_000);
        successor.servers().forEach(SimulatedServer::start);
        run.world.run(15_000);
        return run.clusters.stream()
                .map(cluster ->
                        run.views(cluster).map(view -> view.tenure().role()).collect(Collectors.toSet()))
                .toList();
    }

    /** The old cluster is told to follow all through a switch. Gives the milliseconds from its last tick's close until it did. */
    static long earliestFollowing(long seed) {
        var run = new TwoClusters(seed, Plan.plain(0), UnaryOperator.identity(), null);
        SimulatedCluster old = run.clusters.getFirst();
        run.order(run.target());
        run.world.every(50, () -> {
            var _ = send(old, Wish.ONLY_FOLLOW.to(old));
        });
        Tenure following = run.await(old, tenure -> tenure.role() == Role.FOLLOWING);
        return run.world.millis() - SCHEDULE.closeMillis(following.copy().through());
    }

    /** Gives the answer to an order to the owner, once the way back has named its tick. */
    static CompletableFuture<Switch.Report> orderToAnOwnerThatIsAboutToHandBack(long seed) {
        var run = new TwoClusters(seed, Plan.plain(0), UnaryOperator.identity(), null);
        run.switchOver();
        run.order(run.target());
        run.await(run.clusters.getLast(), tenure -> tenure.limit() != null);
        var report = send(run.clusters.getLast(), Wish.SWITCH.to(run.clusters.getLast()));
        run.world.runUntil(report::isDone, SWITCH_MILLIS);
        return report;
    }

    /** Gives how many ticks a first trail query would lack when the standby begins to call itself whole. */
    static long ticksThatATrailLacksOnceWhole(long seed) {
        var run = new TwoClusters(seed, Plan.plain(0), UnaryOperator.identity(), null);
        SimulatedCluster standby = run.clusters.getLast();
        run.await(standby, tenure -> tenure.copy().through() >= 0);
        var core = standby.servers().getFirst().running().core();
        run.world.runUntil(() -> core.follower().status().orElseThrow().whole(), SWITCH_MILLIS);
        Tenure whole = core.queries().tenure();
        return Measure.TRAIL.ticksNeeded(standby.config.window())
                - (whole.copy().through() - whole.knownFrom() + 1);
    }

    /** The sites are cut apart for so long as the standby takes over. Gives whether it gave up the last ticks. */
    static boolean losesTheLastTicksInACut(long seed, double millis) {
        var run = new TwoClusters(seed, Plan.plain(0), UnaryOperator.identity(), null);
        run.order(run.target());
        run.await(run.clusters.getLast(), tenure -> tenure.role() == Role.OWNING);
        run.cutSitesApart(millis);
        Tenure settled = run.await(run.clusters.getLast(), tenure -> !tenure.copies());
        return settled.knownFrom() == settled.firstTick();
    }

    /** The control leader of a standby loses its way to the owner for good. */
    private static TwoClusters withALostRoute(long seed) {
        TwoClusters run = following(seed);
        SimulatedCluster standby = run.clusters.getLast();
        var lost = new SimulatedOther.Link();
        lost.cutUntilMillis = run.world.millis() + 10 * (long) SWITCH_MILLIS;
        run.ownLinks.put(standby.server(standby.consensus.leaderOf(Groups.CONTROL)).host, lost);
        return run;
    }

    private static TwoClusters following(long seed) {
        var run = new TwoClusters(seed, Plan.plain(0), UnaryOperator.identity(), null);
        new Clients(run.crew, 10).start();
        run.carryOut(run.clusters.getLast(), Wish.ONLY_FOLLOW.to(run.clusters.getLast()), Stage.FOLLOWING);
        return run;
    }

    /** Gives each standby server's problem just after ticks were given up, or nothing if none are for two minutes. */
    static List<String> problemsOnGivingUpWithBrokenStreams(long seed) {
        TwoClusters run = following(seed);
        SimulatedCluster standby = run.clusters.getLast();
        var broken = new SimulatedOther.Link();
        broken.plantedBug = _ -> {
            throw new IllegalStateException("the stream broke off");
        };
        // The first server copies a shard, however few there are.
        run.ownLinks.put(standby.server(0).host, broken);
        long cut = SCHEDULE.tickAt(run.world.millis());
        if (!run.world.runUntil(
                () -> run.views(standby).allMatch(view -> view.tenure().knownFrom() > cut), 120_000)) {
            return List.of();
        }
        run.world.run(500);
        return standby.servers().stream()
                .map(server -> server.running().core().follower().problem().orElse(""))
                .toList();
    }

    /** Gives how many ticks the copies are behind, half a minute into the leader's lost route. */
    static long ticksBehindWithALostRoute(long seed) {
        TwoClusters run = withALostRoute(seed);
        run.world.run(30_000);
        return SCHEDULE.tickAt(run.world.millis())
                - run.await(run.clusters.getLast(), _ -> true).copy().through();
    }

    /**
     * Queries fill two thirds of a standby's room. While the sites are cut apart, as many with lower ids replace them, so
     * that a file of changes has the additions first. Gives how many of those the standby then lacks.
     */
    static long replacementsThatANearlyFullStandbyLacks(long seed) {
        var run = new TwoClusters(seed, Plan.plain(0), UnaryOperator.identity(), null);
        for (SimulatedServer server : run.clusters.getLast().servers()) {
            run.world.run(10_000);
            server.stop(false);
            server.host.heapBytes = 128 << 20;
            server.start();
        }
        run.world.run(10_000);
        var standby = run.clusters.getLast().servers().getFirst().running().core();
        QueryBook owner =
                run.clusters.getFirst().servers().getFirst().running().core().queries();
        long count = standby.memory().queryLimit().roomFor(Query.MAX_K, QueryLoad.NONE) * 2 / 3;
        LongFunction<List<Query>> from = first -> LongStream.range(first, first + count)
                .mapToObj(id -> Query.of(id, 1, Query.MAX_K))
                .toList();
        LongUnaryOperator lackedFrom = first -> LongStream.range(first, first + count)
                .filter(id -> standby.queries().find(id).isEmpty())
                .count();

        run.change(owner, version -> owner.add(from.apply(count), version));
        run.world.run(3000);
        if (count == 0 || lackedFrom.applyAsLong(count) > 0) {
            run.world.fail("the first " + count + " queries do not fit", null);
        }
        run.cutSitesApart(8000);
        run.world.run(1000);
        run.change(owner, version -> owner.endFeed(Query.DEFAULT_FEED, version));
        run.change(owner, version -> owner.add(from.apply(0), version));
        run.world.run(30_000);
        return lackedFrom.applyAsLong(0);
    }

    private void change(QueryBook book, LongFunction<CompletableFuture<?>> atVersion) {
        var done = book.version().thenCompose(atVersion::apply);
        world.runUntil(done::isDone, SWITCH_MILLIS);
        var _ = done.resultNow();
    }

    private Tenure await(SimulatedCluster cluster, Predicate<Tenure> test) {
        world.runUntil(() -> views(cluster).map(ClusterState::tenure).anyMatch(test), SWITCH_MILLIS);
        return views(cluster).map(ClusterState::tenure).filter(test).findFirst().orElseThrow();
    }

    private static boolean isAccepted(Event.Sent sent) {
        return List.of(RecordedReplies.outcomes(
                        sent.exchange(), PositionBatchCodec.decode(sent.batch()).size()))
                .contains(ACCEPTED);
    }

    private Stream<Event.Sent> answeredBy(int cluster) {
        return history.stream()
                .flatMap(event -> event instanceof Event.Sent sent ? Stream.of(sent) : Stream.empty())
                .filter(sent -> Crew.clusterOf(sent.exchange()) == cluster
                        && sent.exchange().isOk());
    }

    private void carryOut(SimulatedCluster at, Switch.Order order, Stage last) {
        for (long end = world.millis() + (long) SWITCH_MILLIS; world.millis() < end; world.run(250)) {
            var report = send(at, order);
            world.runUntil(report::isDone, SWITCH_MILLIS);
            if (!report.isCompletedExceptionally() && report.join().stage() == last) {
                return;
            }
        }
        world.fail("it never came to " + last + ": " + tenures(), null);
    }

    private static CompletableFuture<Switch.Report> send(SimulatedCluster to, Switch.Order order) {
        return new SimulatedOther(to, SimulatedOther.Link::new)
                .call(10_000, server -> server.core().admin().advance(order));
    }

    private void switchOver() {
        order(target());
        int before = switches.size();
        if (!world.runUntil(() -> switches.size() > before, SWITCH_MILLIS)) {
            world.fail("the switch never ended: " + tenures(), null);
        }
    }

    private Outcome outcome(long seed, Set<Rule> broken, String report) {
        return new Outcome(seed, broken, report, history, switches, faults, lacksRecentTicks, (int)
                limits.stream().filter(tick -> !switches.contains(tick)).count());
    }

    private void play() {
        Clients clients = new Clients(crew, world.random().nextInt(8, 20));
        clients.start();
        world.every(10, this::look);
        world.every(500, () -> clusters.forEach(cluster -> cluster.observe(event -> recordOf(cluster, event))));
        if (plan.reshards) {
            world.every(
                    3000,
                    () -> clusters.stream()
                            .filter(cluster -> cluster.layouts().kept().size() == 1)
                            .forEach(cluster -> Reshardings.tryToBegin(
                                    cluster,
                                    world.random().nextInt(2, 6),
                                    cluster.layouts().nextShard())));
            // So the switch comes before the cut, at it, or after it.
            world.run(world.between(0, 60_000));
        }
        if (plan.losesSite) {
            world.after(world.between(0, 40_000), this::loseSite);
        }
        for (int left = !plan.losesSite && world.chance(0.3) ? 2 : 1; left > 0; left--) {
            switchOver();
            world.run(world.spread(10, 8000));
        }
        injectors.forEach(Injector::heal);
        long healedMillis = Math.max(world.millis(), links.getLast().cutUntilMillis);
        if (lacksRecentTicks && faults == 0) {
            record(new Event.Trouble(world.millis(), "a successor lacked ticks without a fault"));
        }
        if (!world.runUntil(() -> hasResultsSince(healedMillis), SWITCH_MILLIS)) {
            record(new Event.Trouble(world.millis(), "results never became exact: " + tenures()));
        }
        clients.finish();
        if (!world.runUntil(() -> crew.unfinished().isEmpty(), SWITCH_MILLIS)) {
            clients.giveUp();
        }
    }

    private SimulatedCluster target() {
        return clusters.get(1 - switches.size() % 2);
    }

    private boolean hasResultsSince(long millis) {
        return history.reversed().stream()
                .limit(500)
                .anyMatch(event -> event instanceof Event.Received received
                        && SCHEDULE.closeMillis(received.id()) > millis
                        && received.data().contains("\"exact\""));
    }

    /** As the command does. A pause stands for its death and its repetition. */
    private void order(SimulatedCluster to) {
        var _ = send(to, Wish.SWITCH.to(to)).whenComplete((report, _) -> {
            world.trace(report);
            if (report != null && report.stage() == Stage.DONE) {
                switches.add(report.tick());
                reached.clear();
            } else {
                world.after((double) Math.max(250, operatorBackMillis - world.millis()), () -> order(to));
            }
        });
    }

    private Stream<ClusterState> views(SimulatedCluster cluster) {
        return cluster.servers().stream()
                .map(SimulatedServer::running)
                .filter(Objects::nonNull)
                .map(server -> server.core().control().view().clusterState());
    }

    private List<List<Tenure>> tenures() {
        return clusters.stream()
                .map(cluster -> views(cluster).map(ClusterState::tenure).toList())
                .toList();
    }

    private void look() {
        for (SimulatedCluster cluster : clusters) {
            views(cluster).forEach(view -> {
                noteCopies(cluster, view.tenure());
                noteLease(cluster, view);
                Step step = cluster == target() ? stepOfSuccessor(view.tenure()) : stepOfOwner(view.tenure());
                if (step != null && reached.add(step)) {
                    world.trace("STEP " + step + " " + view.tenure());
                    strike();
                    if (step == Step.TAKEN_OVER && plan.viewsLag) {
                        freezeViews(cluster);
                    }
                }
            });
        }
    }

    private void noteCopies(SimulatedCluster cluster, Tenure tenure) {
        if (tenure.copy() != null && tenure.role() == Role.OWNING && takeovers.add(tenure)) {
            lacksRecentTicks |= tenure.knownFrom() > Math.max(0, tenure.firstTick() - 2L * cluster.config.window() + 2);
            record(new Event.TookOver(
                    Crew.names(clusters.indexOf(cluster), cluster.ids()),
                    world.millis(),
                    tenure.firstTick(),
                    tenure.knownFrom(),
                    !plan.otherWindow));
        }
    }

    /** It comes back by itself, as a site does. */
    private void loseSite() {
        faults++;
        double lasts = world.between(6000, 40_000) + (world.chance(0.8) ? 30_000 : 0);
        if (world.chance(0.3)) {
            cutSitesApart(lasts);
        } else {
            Fault fault = world.any(List.of(Fault.CRASH, Fault.POWER_CUT));
            clusters.getFirst().servers().forEach(server -> injectors.getFirst().inject(fault, server, lasts));
        }
    }

    /** Mostly the last copies never come, and are given up while those servers still await them. */
    private void freezeViews(SimulatedCluster successor) {
        faults++;
        if (world.chance(0.7)) {
            cutSitesApart(world.between(8000, 12_000));
        }
        Injector injector = injectors.get(clusters.indexOf(successor));
        for (SimulatedServer server : successor.servers()) {
            if (server.host.id != successor.consensus.leaderOf(Groups.CONTROL) && world.chance(0.5)) {
                double from = world.between(0, 6500);
                world.after(from, () -> injector.inject(Fault.STALE_VIEW, server, world.between(7000, 10_000) - from));
            }
        }
    }

    private void cutSitesApart(double millis) {
        world.trace("FAULT between the sites for " + millis);
        links.forEach(link -> link.cutUntilMillis = Math.max(link.cutUntilMillis, world.millis() + (long) millis));
    }

    /** Only the end of a lease moves. */
    private void noteLease(SimulatedCluster cluster, ClusterState view) {
        long last = view.lease()
                .lastTick(view.generations()
                        .newestGroup(view.generations()
                                .layouts(cluster.config.shards())
                                .lasting()
                                .firstShard()));
        for (long tick = Math.max(view.tenure().firstTick(), view.fixedThrough()); tick <= last; tick++) {
            if (owners.computeIfAbsent(tick, _ -> cluster) != cluster) {
                world.fail("both clusters own tick " + tick + ": " + tenures(), null);
            }
        }
    }

    private Step stepOfOwner(Tenure tenure) {
        if (tenure.limit() == null || switches.contains(tenure.limit().tick())) {
            return null;
        }
        limits.add(tenure.limit().tick());
        return tenure.role() == Role.HANDED_OVER
                ? Step.HANDED_OVER
                : tenure.limit().confirmed() ? Step.CONFIRMED : Step.LIMITED;
    }

    private Step stepOfSuccessor(Tenure tenure) {
        if (tenure.role() == Role.FOLLOWING) {
            return tenure.copy().through() >= 0 ? Step.FOLLOWING : null;
        }
        return !limits.contains(tenure.firstTick()) || switches.contains(tenure.firstTick())
                ? null
                : tenure.copies() ? Step.TAKEN_OVER : Step.ALL_COPIED;
    }

    /** At once, just after, or at any time before the next step. */
    private void strike() {
        while (world.chance(plan.faultChance)) {
            faults++;
            double lasts = world.spread(100, world.chance(0.1) ? 40_000 : 8000);
            world.after(
                    world.chance(0.4) ? 0 : world.spread(1, reached.contains(Step.CONFIRMED) ? 3000 : 32_000), () -> {
                        double kind = world.between(0, 1);
                        if (kind < 0.15) {
                            cutSitesApart(lasts);
                        } else if (kind < 0.2) {
                            operatorBackMillis = world.millis() + (long) (5 * lasts);
                        } else {
                            Injector injector = world.any(injectors);
                            world.trace("FAULT in cluster " + injectors.indexOf(injector));
                            injector.inject(kind < 0.45 ? Fault.BLACKOUT : world.any(FAULTS), lasts);
                        }
                    });
        }
    }

    private void recordOf(SimulatedCluster cluster, Event event) {
        if (event instanceof Event.WaitedOut || event instanceof Event.Trouble) {
            record(event);
        } else {
            accounts.note(clusters.indexOf(cluster), event);
        }
    }

    private void record(Event event) {
        world.trace(event);
        history.add(event);
    }
}
