package io.tailwatch.tools.bench;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.tools.Faults;
import io.tailwatch.tools.ProgressBar;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares some of a run's results with the oracle's, over the run's traffic generated again. */
final class SampleCheck {
    private record Match(long scoreDm, long vehicle, int silentTicks, int lagTicks) {}

    /** How many ticks the answers may fall behind the traffic. The oracle keeps that many more. */
    private static final int LAG_TICKS = 20;

    private final QueryPlan plan;
    private final Oracle oracle;
    private final int window;
    private final Faults faults;

    SampleCheck(QueryPlan plan, RoadGraph graph, int window, Faults faults) {
        this.plan = plan;
        this.window = window;
        this.faults = faults;
        oracle = new Oracle(graph, window);
    }

    /** Generating, storing and answering overlap. {@code traffic} must be new, and seeded as the run's was. */
    void run(List<Result> samples, LongFunction<PositionBatch> traffic, UnaryOperator<PositionBatch> saved) {
        Map<Long, List<Result>> byTick = samples.stream().collect(Collectors.groupingBy(Result::tick));
        Measure longest = Measure.longestOf(plan.queries());
        long lastTick = samples.stream().mapToLong(Result::tick).max().orElse(plan.firstTick() - 1);
        CompletableFuture<Void> stored = CompletableFuture.completedFuture(null);
        CompletableFuture<Void> storedEarlier = stored;
        Deque<CompletableFuture<Void>> answering = new ArrayDeque<>();
        try (ProgressBar progress = new ProgressBar("Checking against the oracle", lastTick - plan.firstTick() + 1)) {
            for (long tick = plan.firstTick(); tick <= lastTick; tick++) {
                PositionBatch positions = traffic.apply(tick);
                storedEarlier.join();
                storedEarlier = stored;
                if (answering.size() > LAG_TICKS) {
                    answering.removeFirst().join();
                }
                stored = CompletableFuture.allOf(stored, CompletableFuture.runAsync(() -> {
                    oracle.add(saved.apply(positions));
                    oracle.forgetBefore(longest.oldestNeededBy(positions.tick() - LAG_TICKS, window) - 2);
                }));
                List<Result> due = byTick.getOrDefault(tick, List.of());
                answering.add(stored.thenRunAsync(() -> due.parallelStream().forEach(this::compare)));
                progress.at(tick - plan.firstTick());
            }
            answering.forEach(CompletableFuture::join);
        }
    }

    private void compare(Result result) {
        Query query = plan.queries().get(plan.indexOf(result.query()));
        Result expected = result.vehicles().length == query.k()
                ? oracle.answer(query, result.tick(), result.scoresDm()[query.k() - 1])
                : oracle.answer(query, result.tick());
        boolean rightStatus = result.status() == expected.status() || result.status() == Status.LATE;
        if (!rightStatus || !result.sameAnswer(withOtherParts(expected, result, query))) {
            faults.add(() -> "got " + result + ", but the oracle has " + expected);
        }
    }

    /**
     * The best k of the oracle's matches and of those that the result claims among other parts' vehicles. If that is the
     * result in every part, then each match has been scored by its own part, and no part has a better one left out.
     */
    private Result withOtherParts(Result own, Result claimed, Query query) {
        List<Match> best = Stream.concat(
                        matches(own),
                        matches(claimed).filter(match -> !plan.part().sends(match.vehicle())))
                .sorted(Comparator.comparingLong(Match::scoreDm).thenComparingLong(Match::vehicle))
                .limit(query.k())
                .toList();
        return new Result(
                own.query(),
                own.tick(),
                own.status(),
                own.riderSilentTicks(),
                best.stream().mapToLong(Match::vehicle).toArray(),
                best.stream().mapToLong(Match::scoreDm).toArray(),
                best.stream().mapToInt(Match::silentTicks).toArray(),
                query.measure() == Measure.TRAIL
                        ? best.stream().mapToInt(Match::lagTicks).toArray()
                        : new int[0]);
    }

    private static Stream<Match> matches(Result result) {
        return IntStream.range(0, result.vehicles().length)
                .mapToObj(i -> new Match(
                        result.scoresDm()[i],
                        result.vehicles()[i],
                        result.silentTicks()[i],
                        result.hasLags() ? result.lagTicks()[i] : -1));
    }
}
