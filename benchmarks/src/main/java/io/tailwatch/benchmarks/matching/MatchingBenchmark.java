package io.tailwatch.benchmarks.matching;

import io.tailwatch.benchmarks.rig.Cpu;
import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.matching.Engine;
import io.tailwatch.matching.ForestOnly;
import io.tailwatch.matching.Matches;
import io.tailwatch.matching.PredictingEngine;
import io.tailwatch.matching.SearchingEngine;
import io.tailwatch.matching.Watch;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Holding;
import io.tailwatch.paths.PathRoster;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs engines side by side on one region's traffic, and prints the CPU that each phase of a tick takes. */
@Command(name = "matching", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class MatchingBenchmark implements Callable<Integer> {
    private static final int QUERIES_PER_TASK = 64;

    enum Design {
        PREDICTING,
        SEARCHING,
        FOREST
    }

    @Option(names = "--graph", required = true)
    private Path graph;

    @Option(names = "--designs", split = ",")
    private List<Design> designs = List.of(Design.PREDICTING);

    @Option(names = "--scenario")
    private Scenario scenario = Scenario.STEADY;

    @Option(names = "--vehicles")
    private int vehicles = 2_000_000;

    @Option(names = "--queries")
    private int queries = 50_000;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--span", description = "Ticks to a line.")
    private int span = 10;

    @Option(names = "--k")
    private int k = 10;

    @Option(names = "--first-tick", description = "The first tick loaded; earlier ones only fill the log.")
    private int firstTick = 69;

    @Option(names = "--ticks")
    private int ticks = 51;

    @Option(names = "--samples", description = "Results of the last tick to check against the oracle.")
    private int samples = 4;

    @Option(names = "--threads")
    private int threads = 4;

    @Option(names = "--unordered", description = "Search in order of query id, not of place.")
    private boolean unordered;

    @Option(names = "--cold", description = "Start every query afresh once an epoch; that tick is the worst.")
    private boolean cold;

    @Option(names = "--stragglers", description = "The share of positions that miss a tick's draft and amend it.")
    private double stragglers;

    @Option(names = "--jumps", description = "The share of positions that are moved to anywhere, in any scenario.")
    private double jumps;

    public static void main(String[] args) {
        System.exit(new CommandLine(new MatchingBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        RoadIndex roads = RoadIndexes.open(graph);
        Window window = new Window(60);
        Traffic traffic = new Traffic(roads.graph(), scenario, vehicles, queries, seed);
        Oracle oracle = new Oracle(roads.graph(), window.size());
        ShardSet shards = new ShardSet(roads, window, TimedLoad.SHARDS);
        List<Run> runs = designs.stream()
                .map(design -> new Run(design, roads, window, traffic))
                .toList();
        int lastTick = firstTick + ticks - 1;
        CompletableFuture<PositionBatch> next = CompletableFuture.completedFuture(traffic.next(0));
        for (int tick = 0; tick <= lastTick; tick++) {
            PositionBatch batch = next.join();
            scatter(batch, roads.graph());
            next = CompletableFuture.supplyAsync(() -> traffic.next(batch.tick() + 1));
            shards.close(batch);
            next.join();
            if (samples > 0 && tick > lastTick - 2 * window.size()) {
                oracle.add(batch);
            }
            for (int i = 0; tick >= firstTick && i < runs.size(); i++) {
                runs.get(i).step(shards, tick);
                if (!Arrays.equals(runs.get(i).results, runs.getFirst().results, MatchingBenchmark::compare)) {
                    throw new IllegalStateException("The designs disagree at tick " + tick);
                }
            }
        }
        IntStream.range(0, samples).parallel().forEach(sample -> {
            int query = sample * (queries / samples) + sample % 2;
            Result truth = oracle.answer(Query.of(query, traffic.riders()[query], k), lastTick);
            if (compare(
                            runs.getFirst().results[query],
                            new Matches(truth.vehicles(), truth.scoresDm(), truth.silentTicks()))
                    != 0) {
                throw new IllegalStateException("The oracle disagrees: " + truth);
            }
        });
        System.out.println(describeLonely(runs.getFirst().results, window));
        System.out.println(samples + " samples equal the oracle");
        return 0;
    }

    private void scatter(PositionBatch batch, RoadGraph on) {
        SplittableRandom random = new SplittableRandom(seed << 32 | batch.tick());
        random.ints((long) (jumps * batch.size()), 0, batch.size()).forEach(i -> {
            batch.edgeIds()[i] = on.edgeId(random.nextInt(on.edgeCount()));
            batch.offsetsDm()[i] = 0;
        });
    }

    /** How far away the last match is for the one query in 50 that has it farthest. */
    private static String describeLonely(Matches[] results, Window window) {
        long[] metres = Arrays.stream(results)
                .mapToLong(matches ->
                        matches.size() == 0 ? 0 : matches.scoresDm()[matches.size() - 1] / window.size() / 10)
                .sorted()
                .toArray();
        int last = metres.length - 1;
        return "Metres to the last match: median %d, 98th percentile %d, 99th %d, most %d"
                .formatted(metres[last / 2], metres[last - last / 50], metres[last - last / 100], metres[last]);
    }

    private static int compare(Matches a, Matches b) {
        int byVehicles = Arrays.compare(a.vehicles(), b.vehicles());
        return byVehicles != 0 ? byVehicles : Arrays.compare(a.scoresDm(), b.scoresDm());
    }

    /** One engine, and its totals since the last line printed. */
    private final class Run {
        private final Design design;
        private final Window window;
        private final Traffic traffic;
        private final Engine engine;
        private final PathRoster roster;
        private final long[] riders;
        private final Watch[] watches = new Watch[queries];
        private final Matches[] results = new Matches[queries];
        private final Cpu meter = new Cpu(threads);
        private final long[] phaseNanos = new long[3];
        private long slowestSearchNanos;
        private final Stragglers late = new Stragglers(stragglers);
        private long amendNanos;
        private long repeatNanos;
        private long stood;
        private long allocatedBytes;
        private long lookupsBefore;
        private int ticksTotalled;

        Run(Design design, RoadIndex roads, Window window, Traffic traffic) {
            this.design = design;
            this.window = window;
            this.traffic = traffic;
            engine = switch (design) {
                case PREDICTING -> new PredictingEngine(roads, window);
                case FOREST -> ForestOnly.engine(roads, window);
                case SEARCHING -> new SearchingEngine(roads, window);
            };
            roster = new PathRoster(window, TimedLoad.SHARDS, 0, designs.indexOf(design));
            riders = traffic.riders();
            openWatches();
        }

        private void openWatches() {
            Arrays.setAll(watches, query -> engine.watch(k, new long[] {riders[query]}));
        }

        void step(ShardSet shards, int tick) {
            Holding want = new Holding(tick, window.epochOf(tick), RegionMap.even(1, new int[] {0}));
            phaseNanos[0] += TimedLoad.run(engine, roster, want, shards, meter, late);
            if (cold && tick % window.period() == window.period() / 2) {
                Arrays.stream(watches).forEach(Watch::close);
                openWatches();
            }
            long allocated = Cpu.allocatedBytes();
            long searchNanos = search(tick, false);
            phaseNanos[1] += searchNanos;
            slowestSearchNanos = Math.max(slowestSearchNanos, searchNanos);
            if (stragglers > 0) {
                amend(tick);
            }
            phaseNanos[2] += meter.total(() -> engine.plan(meter, () -> false));
            allocatedBytes += Cpu.allocatedBytes() - allocated;
            ticksTotalled++;
            if ((tick - firstTick) % span == 0) {
                report(tick);
            }
        }

        private void amend(int tick) {
            amendNanos += meter.total(() -> {
                engine.beginLoad(tick);
                late.deliver(engine);
                engine.endLoad(meter);
            });
            stood += Arrays.stream(watches).filter(Watch::stands).count();
            repeatNanos += search(tick, true);
        }

        private long search(int tick, boolean amended) {
            int[] slots = new int[queries];
            Arrays.setAll(
                    slots, query -> traffic.queryStart(query) > tick ? Engine.ABSENT : engine.slotOf(riders[query]));
            long[] order = new long[queries];
            Arrays.setAll(
                    order, query -> (unordered || slots[query] < 0 ? 0 : engine.placeOf(slots[query])) << 31 | query);
            Arrays.sort(order);
            return meter.total(() -> meter.run(Math.ceilDiv(queries, QUERIES_PER_TASK), task -> {
                int end = Math.min(queries, (task + 1) * QUERIES_PER_TASK);
                engine.expect(Arrays.stream(order, task * QUERIES_PER_TASK, end)
                        .mapToObj(place -> watches[(int) place & Integer.MAX_VALUE])
                        .toList());
                for (int i = task * QUERIES_PER_TASK; i < end; i++) {
                    int query = (int) order[i] & Integer.MAX_VALUE;
                    if (!amended || slots[query] < 0 || !watches[query].stands()) {
                        results[query] =
                                slots[query] < 0 ? Matches.NONE : watches[query].search(slots[query], Watch.NO_LIMIT);
                    }
                }
            }));
        }

        private void report(int tick) {
            double perTickMs = 1e-6 / ticksTotalled;
            System.out.printf(
                    "%s to tick %3d, CPU ms a tick: load %6.1f search %6.1f (worst %5.0f) plan %6.1f total %6.1f; %.2fM lookups; %.1f MB allocated%n",
                    design,
                    tick,
                    phaseNanos[0] * perTickMs,
                    phaseNanos[1] * perTickMs,
                    slowestSearchNanos * 1e-6,
                    phaseNanos[2] * perTickMs,
                    Arrays.stream(phaseNanos).sum() * perTickMs,
                    (engine.lookups() - lookupsBefore) * perTickMs,
                    allocatedBytes * perTickMs);
            allocatedBytes = 0;
            if (stragglers > 0) {
                System.out.printf(
                        "  and the amendment: load %.1f search %.1f; %.1f%% of the answers stood%n",
                        amendNanos * perTickMs, repeatNanos * perTickMs, 100.0 * stood / ticksTotalled / queries);
                amendNanos = 0;
                repeatNanos = 0;
                stood = 0;
            }
            lookupsBefore = engine.lookups();
            Arrays.fill(phaseNanos, 0);
            slowestSearchNanos = 0;
            ticksTotalled = 0;
        }
    }
}
