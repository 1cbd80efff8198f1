package io.tailwatch.region;

import io.tailwatch.engine.store.Crowds;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Workers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One seed's choices, and the comparisons with brute force. */
public final class FuzzRun {
    private static final int SEEDS_A_GRAPH = 10;

    /** Tied places on a wide map, among newcomers in reused slots, are rare unless all of these are chosen together. */
    private static final Map<String, Object> TRAILS_ON_A_WIDE_MAP = Map.of("trails", 100, "graph", "wide", "window", 8);

    final SplittableRandom random;
    final FuzzedFleet fleet;
    final Workers workers = Workers.INLINE;
    final int ticks;

    private final Map<String, Object> fixed;
    private final Map<String, Object> choices = new LinkedHashMap<>();
    private final Map<Query, List<FuzzedFleet.Match>> truths = new HashMap<>();
    private final int trailPercent;
    private final int mostK = mostK();
    private int steps = -1;
    private long compared;

    private FuzzRun(long seed, Map<Long, FuzzedRoads> graphs) {
        random = new SplittableRandom(seed);
        fixed = seed / EngineFuzzTest.SEEDS_A_BLOCK % 5 == 4 ? TRAILS_ON_A_WIDE_MAP : Map.of();
        long graph = seed / SEEDS_A_GRAPH;
        String kind = choose("graph", FuzzedRoads.KINDS.get((int) (graph % FuzzedRoads.KINDS.size())));
        graphs.keySet().removeIf(other -> other != graph);
        FuzzedRoads roads = graphs.computeIfAbsent(graph, _ -> new FuzzedRoads(kind, graph));
        int window = choose(
                "window",
                random.nextInt(1, 8),
                random.nextInt(8, 16),
                random.nextInt(8, 16),
                random.nextInt(1, 34),
                random.nextInt(16, 34),
                oneIn(3) ? random.nextInt(34, 132) : 60);
        int size = choose("vehicles", 8, 25, 40, 40, 70, 70, 120, 120, 300, window > 30 ? 200 : 900);
        trailPercent = choose("trails", 0, 0, 0, window > 30 ? 15 : 50);
        ticks = 5 * window + 80;
        fleet = new FuzzedFleet(roads, window, size, Math.min(size, choose("riders", 3, 8, 8)), random.split());
    }

    /** Says how each seed that fails first differs from brute force. All are of one block. */
    public static List<String> failuresOf(long firstSeed, long lastSeed) {
        SmallThresholds.chooseFor(firstSeed / EngineFuzzTest.SEEDS_A_BLOCK);
        Map<Long, FuzzedRoads> graphs = new HashMap<>();
        List<String> failures = new ArrayList<>();
        long compared = 0;
        for (long seed = firstSeed; seed <= lastSeed; seed++) {
            FuzzRun run = new FuzzRun(seed, graphs);
            try {
                run.drive();
            } catch (AssertionError | RuntimeException failure) {
                failures.add("Seed %d in its tick %d, with %s: %s".formatted(seed, run.steps, run.choices, failure));
                System.out.println(failures.getLast());
                failure.printStackTrace(System.out);
            }
            compared += run.compared;
        }
        System.out.printf("Seeds %d to %d: %d results compared%n", firstSeed, lastSeed, compared);
        return compared == 0 ? List.of("nothing was compared") : failures;
    }

    private void drive() {
        if (choose("regions", false, true)) {
            new FuzzedRegions(this).run();
        } else {
            new FuzzedEngines(this).run();
        }
    }

    /** Read by name, since the compiler would copy the usual value. */
    private static int mostK() {
        try {
            var shown = Crowds.class.getDeclaredField("SHOWN");
            shown.setAccessible(true);
            return Math.min(Query.MAX_K, shown.getInt(null) - 4);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    @SafeVarargs
    @SuppressWarnings("unchecked")
    final <T> T choose(String name, T... among) {
        T chosen = (T) fixed.getOrDefault(name, among[random.nextInt(among.length)]);
        choices.put(name, chosen);
        return chosen;
    }

    /** True once in so many times, or never for 0. */
    boolean oneIn(int times) {
        return times > 0 && random.nextInt(times) == 0;
    }

    /** It takes a whole score for every candidate, and a wrong bound lasts. */
    boolean auditsBounds() {
        return steps % 4 == 0;
    }

    Query query(long id) {
        return fleet.query(id, mostK, trailPercent);
    }

    void step() {
        fleet.step();
        steps++;
        truths.clear();
    }

    List<FuzzedFleet.Match> truth(Query query) {
        return truths.computeIfAbsent(query, fleet::best);
    }

    void expect(Query query, Object wanted, Object found) {
        compared++;
        if (!wanted.equals(found)) {
            throw new AssertionError("%s%n  wanted %.600s%n  found  %.600s".formatted(query, wanted, found));
        }
    }
}
