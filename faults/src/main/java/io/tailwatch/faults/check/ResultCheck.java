package io.tailwatch.faults.check;

import io.tailwatch.faults.check.HistoryEvidence.Connection;
import io.tailwatch.faults.check.HistoryEvidence.Delivery;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Promise 2: every result that is not marked incomplete equals brute force over exactly the saved positions. */
final class ResultCheck {
    private record Copy(Connection connection, Result result) {}

    private final HistoryEvidence evidence;
    private final NavigableMap<Long, PositionCheck.Tick> positions;
    private final Lives lives;
    private final CheckFindings findings;
    private final Oracle oracle;
    private final int window;

    ResultCheck(
            HistoryEvidence evidence,
            RoadGraph graph,
            NavigableMap<Long, PositionCheck.Tick> positions,
            Lives lives,
            CheckFindings findings) {
        this.evidence = evidence;
        this.positions = positions;
        this.lives = lives;
        this.findings = findings;
        window = evidence.setup().window();
        oracle = new Oracle(graph, window);
    }

    void run() {
        NavigableMap<Long, List<Copy>> byTick = new TreeMap<>();
        for (Connection connection : evidence.connections.values()) {
            for (Delivery delivery : connection.deliveries) {
                for (Result result : delivery.event().results()) {
                    findings.count("results " + result.status().label(), 1);
                    if (result.status() != Status.INCOMPLETE && lives.at(result.query(), result.tick()) != null) {
                        byTick.computeIfAbsent(result.tick(), _ -> new ArrayList<>())
                                .add(new Copy(connection, result));
                    }
                }
            }
        }
        long added = Long.MIN_VALUE;
        for (Map.Entry<Long, List<Copy>> entry : byTick.entrySet()) {
            long tick = entry.getKey();
            positions.subMap(added, false, tick, true).values().forEach(known -> oracle.add(known.saved()));
            added = tick;
            oracle.forgetBefore(Measure.TRAIL.oldestNeededBy(tick, window));
            entry.getValue().stream()
                    .collect(Collectors.groupingBy(copy -> copy.result().query()))
                    .values()
                    .parallelStream()
                    .forEach(this::compare);
        }
    }

    /** Compares all the copies of one query's result for one tick. */
    private void compare(List<Copy> copies) {
        Result first = copies.getFirst().result();
        Query query = Objects.requireNonNull(lives.at(first.query(), first.tick())).query;
        Result truth = oracle.answer(query, first.tick());
        findings.count("answers of the oracle", 1);
        if (Arrays.stream(truth.scoresDm()).distinct().count() < truth.scoresDm().length) {
            findings.count("answers of the oracle with a tie", 1);
        }
        if (truth.hasLags()) {
            findings.count("answers of the oracle with matches on a trail", 1);
        }
        for (Copy copy : copies) {
            Result result = copy.result();
            if (result.sameAnswer(truth) && (result.status() == Status.LATE || result.status() == truth.status())) {
                continue;
            }
            if (dependsOnDoubt(query, result, truth)) {
                findings.count("results that differ where a position's outcome was never learned", 1);
            } else {
                findings.breach(
                        Rule.WRONG_RESULT, "%s gave %s, but the oracle has %s", copy.connection(), result, truth);
            }
        }
    }

    /** Such a position has already failed the run, and saying so is clearer than blaming the results. */
    private boolean dependsOnDoubt(Query query, Result result, Result truth) {
        List<Long> involved = Stream.of(new long[] {query.rider()}, result.vehicles(), truth.vehicles())
                .flatMapToLong(Arrays::stream)
                .boxed()
                .toList();
        return positions
                .subMap(query.measure().oldestNeededBy(result.tick(), window) - 2, true, result.tick(), true)
                .values()
                .stream()
                .anyMatch(tick -> involved.stream().anyMatch(tick.doubtful()::contains));
    }
}
