package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Change;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A start is held on its way, and its sender's next change, an end, overtakes it. See journal/plain-end-and-a-held-start.md. */
class HeldStartTest {
    private static final long NOW = 1_800_000_000;
    private static final long ID = 7;
    private static final String FEED = "app";

    enum Step {
        PLAIN_START,
        VERSIONED_START,
        TIMED_START,
        PLAIN_END,
        VERSIONED_END,
        TIMED_END,
        PLAIN_END_OF_FEED,
        VERSIONED_END_OF_FEED;

        /** As it is made in that second. Each start has another rider. */
        Command madeAt(long second, AppliedLog log) {
            Query query = new Query(ID, second, 10, FEED, List.of(), Query.AT_ONCE, Query.FOREVER);
            Instant time = Instant.ofEpochSecond(second, 1);
            return switch (this) {
                case PLAIN_START ->
                    new Command.AddQueries(
                            second, QueryCodec.encode(List.of(query)), QueryBook.PLAIN, null, true, Command.AT_ONCE);
                case VERSIONED_START -> log.adding(second, query);
                case TIMED_START -> timed(second, Change.start(query, time));
                case PLAIN_END -> new Command.EndQuery(second, ID, null, QueryBook.PLAIN, Command.AT_ONCE, true);
                case VERSIONED_END -> log.ending(second, ID);
                case TIMED_END -> timed(second, Change.end(ID, FEED, time));
                case PLAIN_END_OF_FEED ->
                    new Command.EndFeed(second, FEED, -1, 100, QueryBook.PLAIN, Command.AT_ONCE, true);
                case VERSIONED_END_OF_FEED -> log.endingFeed(second, FEED);
            };
        }

        private static Command timed(long second, Change change) {
            return new Command.ApplyChanges(second, QueryCodec.encodeChanges(List.of(change)), QueryLimit.NONE);
        }
    }

    @ParameterizedTest
    @EnumSource(names = ".*START", mode = EnumSource.Mode.MATCH_ALL)
    void itRunsOnlyIfThatEndWouldNotHaveEndedItEither(Step start) {
        List<String> undone = new ArrayList<>();
        int ended = 0;
        for (List<Step> past : pastsOfUpTo(3).toList()) {
            for (Step end : List.of(Step.values()).subList(3, Step.values().length)) {
                if (!runs(past, start, end, false)) {
                    ended++;
                    if (runs(past, start, end, true)) {
                        undone.add(past + " " + end);
                    }
                }
            }
        }
        assertThat(ended).isGreaterThan(1000);
        assertThat(undone).isEmpty();
    }

    private static Stream<List<Step>> pastsOfUpTo(int length) {
        return length == 0
                ? Stream.of(List.of())
                : Stream.concat(
                        Stream.of(List.of()),
                        pastsOfUpTo(length - 1)
                                .flatMap(past -> Stream.of(Step.values())
                                        .map(last -> Stream.concat(past.stream(), Stream.of(last))
                                                .toList())));
    }

    /** Whether the start's query stands after both. */
    private static boolean runs(List<Step> past, Step start, Step end, boolean isHeld) {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        long second = NOW;
        for (Step step : past) {
            log.apply(step.madeAt(second, log.atSecond(second)));
            second += 2;
        }
        long rider = second;
        Command starting = start.madeAt(second, log.atSecond(second));
        if (!isHeld) {
            log.apply(starting);
        }
        log.apply(end.madeAt(second + 2, log.atSecond(second + 2)));
        if (isHeld) {
            log.atSecond(second + 4).apply(starting);
        }
        return log.at(second + 6).stream().anyMatch(query -> query.rider() == rider);
    }
}
