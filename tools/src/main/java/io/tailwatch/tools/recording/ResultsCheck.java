package io.tailwatch.tools.recording;

import com.fasterxml.jackson.databind.DeserializationFeature;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.tools.Faults;
import io.tailwatch.tools.ProgressBar;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares every line of a {@code results.jsonl} with the oracle's answer over the same recording. */
public final class ResultsCheck {
    private final TreeMap<Long, Map<Long, Result>> byTick = new TreeMap<>();
    private final Faults faults;
    private long compared;

    private ResultsCheck(Faults faults) {
        this.faults = faults;
    }

    /** Notes each wrong, missing, surplus or misplaced line, and returns how many results were due. */
    public static long run(
            RoadGraph graph, int window, Positions positions, List<Query> queries, Path results, Faults faults)
            throws IOException {
        NamesCheck.require(queries, positions);
        ResultsCheck check = new ResultsCheck(faults);
        check.load(results);
        check.compare(new Oracle(graph, window), window, positions, queries);
        check.byTick
                .values()
                .forEach(left -> left.values().forEach(result -> check.fault("no query asked for " + result)));
        return check.compared;
    }

    private void load(Path file) throws IOException {
        Map<Long, Long> lastTicks = new HashMap<>();
        try (BufferedReader lines = Files.newBufferedReader(file)) {
            long number = 1;
            for (String line = lines.readLine(); line != null; line = lines.readLine(), number++) {
                if (line.isBlank()) {
                    continue;
                }
                Result result = parse(line, file, number);
                Long before = lastTicks.put(result.query(), result.tick());
                if (before != null && result.tick() <= before) {
                    fault("line %d: query %d has tick %d after tick %d"
                            .formatted(number, result.query(), result.tick(), before));
                }
                byTick.computeIfAbsent(result.tick(), _ -> new HashMap<>()).put(result.query(), result);
            }
        }
    }

    private static Result parse(String line, Path file, long number) {
        try {
            Json.MAPPER.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).readTree(line);
            return ResultJson.readResult(line.getBytes(StandardCharsets.UTF_8));
        } catch (IOException | UncheckedIOException | ArithmeticException | NoSuchElementException e) {
            throw new BadInputException(file + ", line " + number + ": not a result", e);
        }
    }

    private void compare(Oracle oracle, int window, Positions positions, List<Query> queries) throws IOException {
        Measure longest = Measure.longestOf(queries);
        Timeline timeline = new Timeline(positions.ticks(), queries);
        try (ProgressBar progress = new ProgressBar("Checking", timeline.size())) {
            long done = 0;
            for (long tick = timeline.first(); tick != Timeline.END; tick = timeline.after(tick)) {
                oracle.add(positions.read(tick));
                oracle.forgetBefore(longest.oldestNeededBy(tick, window));
                compareTick(oracle, tick, queries, positions);
                progress.at(++done);
            }
        }
    }

    private void compareTick(Oracle oracle, long tick, List<Query> queries, Positions positions) {
        List<Result> answers = queries.parallelStream()
                .filter(query -> query.fromTick() <= tick && tick <= query.untilTick())
                .map(query -> named(oracle.answer(query, tick), query, positions))
                .toList();
        Map<Long, Result> lines = byTick.computeIfAbsent(tick, _ -> new HashMap<>());
        for (Result expected : answers) {
            Result actual = lines.remove(expected.query());
            compared++;
            if (actual == null) {
                fault("missing: " + expected);
            } else if (actual.status() != expected.status()
                    || !withSilences(actual, expected).sameAnswer(expected)) {
                fault("got " + actual + ", but the oracle has " + expected);
            } else if (!namesIn(actual).equals(namesIn(expected))) {
                fault("got the names " + namesIn(actual) + " in " + actual + ", but the recording has "
                        + namesIn(expected));
            }
        }
    }

    private static Result named(Result answer, Query query, Positions positions) {
        @Nullable String[] vehicles = new String[answer.vehicles().length];
        Arrays.setAll(vehicles, match -> positions.nameOf(answer.vehicles()[match]));
        return answer.named(new ResultNames(query.names().query(), query.names().rider(), vehicles));
    }

    /** The query's, the rider's and then each match's, with a dash for none. */
    private static List<String> namesIn(Result result) {
        ResultNames names = result.names();
        return Stream.concat(
                        Stream.of(quoted(names.query()), quoted(names.rider())),
                        IntStream.range(0, result.vehicles().length).mapToObj(match -> quoted(names.vehicle(match))))
                .toList();
    }

    private static String quoted(@Nullable String name) {
        return name == null ? "-" : new String(Json.write(name), StandardCharsets.UTF_8);
    }

    private void fault(String description) {
        faults.add(() -> description);
    }

    /** Files written before matches had silent ticks are checked in all else. */
    private static Result withSilences(Result actual, Result expected) {
        return Arrays.stream(actual.silentTicks()).allMatch(ticks -> ticks == Result.NOT_LIVE)
                ? new Result(
                        actual.query(),
                        actual.tick(),
                        actual.status(),
                        actual.riderSilentTicks(),
                        actual.vehicles(),
                        actual.scoresDm(),
                        expected.silentTicks(),
                        actual.lagTicks())
                : actual;
    }
}
