package io.tailwatch.control;

import static io.tailwatch.model.ChangeOutcome.TOO_OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.testkit.Clashes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories of one id's ordered changes, against a model that forgets nothing. */
class ChangeOrdersTest {
    private static final long START = 1_800_000_000;
    private static final String ID = Clashes.ONE.first();
    private static final long NUMBER = Clashes.ONE.number();

    /** Long enough for a query, and then its row, to be forgotten. */
    private static final long HOURS = 4000;

    enum Event {
        NOTHING,
        END_OVER_HTTP,
        FORGETTING,
        CHECKPOINT,
        SWITCH,
        RESTORE
    }

    /**
     * The newest change wins, an end wins a tie, and otherwise the first to come.
     *
     * @param hasLaterEnd one over HTTP, which is newer than every record until its hour is over
     */
    private record Model(long asOf, @Nullable Query standing, boolean hasLaterEnd) {
        Model after(Change change) {
            return change.asOf() > asOf || (change.asOf() == asOf && change.isEnd())
                    ? new Model(change.asOf(), hasLaterEnd ? null : change.query(), hasLaterEnd)
                    : this;
        }

        Model after(Event event) {
            return event == Event.END_OVER_HTTP
                    ? new Model(asOf, null, true)
                    : new Model(asOf, standing, hasLaterEnd && event != Event.FORGETTING);
        }
    }

    /** Immutable, so that histories share their beginnings. */
    private record History(ControlState state, long now, Model model, List<Change> sent, boolean forgot, String story) {
        static History empty() {
            AppliedLog log = new AppliedLog(Schedule.WALL).atSecond(START);
            log.apply(new Command.Fix(START));
            return new History(log.state, START, new Model(-1, null, false), List.of(), false, "");
        }

        AppliedLog log() {
            AppliedLog log = new AppliedLog(Schedule.WALL);
            log.state = state;
            return log;
        }

        History delivering(Change change) {
            AppliedLog log = log();
            ChangeOutcome outcome = log.change(now + 1, change).getFirst().outcome();
            String told = "%s, %s at %d"
                    .formatted(story, change.isEnd() ? "end" : change.query().rider(), change.asOf());
            // Only what is no newer than a forgotten change may be turned away, so such a start loses anyway.
            if (outcome == TOO_OLD) {
                assertThat(forgot && change.asOf() <= model.asOf()).as(told).isTrue();
            }
            var all = Stream.concat(sent.stream(), Stream.of(change)).toList();
            return new History(log.state, now + 1, model.after(change), all, forgot, told).checked();
        }

        History after(Event event) {
            AppliedLog log = happen(event, log(), now);
            Model next = model.after(event);
            long later = Math.max(now, log.state.clusterState().fixedThrough()) + 2;
            return new History(log.state, later, next, sent, forgot || event == Event.FORGETTING, story + ", " + event)
                    .checked();
        }

        History checked() {
            assertThat(Rides.standing(log(), NUMBER).map(StandingQuery::query).orElse(null))
                    .as(story)
                    .isEqualTo(model.standing());
            return this;
        }
    }

    private static AppliedLog happen(Event event, AppliedLog log, long now) {
        return switch (event) {
            case NOTHING -> log;
            case END_OVER_HTTP -> {
                log.atSecond(now + 1).end(now + 1, NUMBER);
                yield log;
            }
            case FORGETTING -> {
                log.skipTo(now + HOURS);
                yield log;
            }
            case CHECKPOINT -> log.restored();
            case SWITCH, RESTORE -> log.succeededAt(now + 2, event == Event.RESTORE);
        };
    }

    private static List<Change> records() {
        return LongStream.of(START - 3, START - 2, START - 1)
                .boxed()
                .flatMap(time -> Stream.of(Rides.start(ID, "1", time), Rides.start(ID, "2", time), Rides.end(ID, time)))
                .toList();
    }

    @ParameterizedTest
    @EnumSource(Event.class)
    void anyThreeRecordsInAnyOrderWithAnyEventsBetweenAndAllAgainAfterwards(Event first) {
        for (Change record : records()) {
            goOn(History.empty().delivering(record).after(first));
        }
    }

    private void goOn(History history) {
        if (history.sent().size() == 3) {
            History again = history;
            for (Change record : history.sent().reversed()) {
                again = again.delivering(record);
            }
            return;
        }
        for (Change record : records()) {
            History next = history.delivering(record);
            Stream.of(Event.values()).map(next::after).forEach(this::goOn);
        }
    }

    @Test
    void resettingOffsetsAfterARestoreBringsBackWhatTheBackupLacks() {
        for (Change first : records()) {
            History backup = History.empty().delivering(first);
            for (Change second : records()) {
                for (Change third : records()) {
                    Model lost = backup.delivering(second).delivering(third).model();
                    // The backup is hours old, so its rows have had their time.
                    AppliedLog log = backup.log().succeededAt(START + 3 * HOURS, true);
                    log.pass(START + 3 * HOURS, START + 3 * HOURS + 5);

                    log.change(-1, first, second, third);

                    assertThat(log.change(-1, Rides.start("read later", "1", START - 4)))
                            .extracting(ChangeReceipt::outcome)
                            .containsExactly(ChangeOutcome.APPLIED);

                    assertThat(Rides.standing(log, NUMBER)
                                    .map(StandingQuery::query)
                                    .orElse(null))
                            .isEqualTo(lost.standing());
                }
            }
        }
    }

    /** Two names, their number, three feeds and changes with no time. No model is needed for this promise. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void noChangeThatHasBeenAnsweredEverHasAnEffectAgain(int part) {
        List<String> ids = List.of(ID, Clashes.ONE.second(), Long.toString(NUMBER));
        for (int seed = 1000 * part; seed < 1000 * (part + 1); seed++) {
            var random = new SplittableRandom(seed);
            AppliedLog log = History.empty().log();
            AppliedLog standby = AppliedLog.successor("http://test");
            List<Change> sent = new ArrayList<>();
            for (int step = 0; step < 20; step++) {
                long now = log.state.clusterState().fixedThrough() + 2;
                String id = ids.get(random.nextInt(ids.size()));
                Query query = Rides.query(id, "" + random.nextInt(2), "feed " + random.nextInt(3));
                long time = (random.nextInt(4) == 0 ? START : now) + random.nextInt(-8, 8);
                log.atSecond(now);
                int kind = random.nextInt(10);
                if (kind < 6) {
                    sent.add(
                            kind < 4
                                    ? Rides.start(query, time)
                                    : Change.end(id, query.feed(), Instant.ofEpochSecond(time)));
                    log.change(now, sent.getLast());
                } else if (kind == 6) {
                    log.add(now, query);
                } else {
                    Event event = random.nextBoolean()
                            ? Event.FORGETTING
                            : Event.values()[random.nextInt(Event.values().length)];
                    log = happen(event, log, now);
                    standby = event == Event.SWITCH || event == Event.RESTORE
                            ? AppliedLog.successor("http://test")
                            : standby;
                }
                standby.atSecond(now).copy(log);
                assertNoneHasAnEffect(sent, log.restored(), seed);
                AppliedLog successor = standby.restored();
                long first = log.state.clusterState().fixedThrough() + 1;
                successor.atSecond(first).apply(new Command.TakeOver(first, first, log.state.version(), 0, false));
                assertNoneHasAnEffect(sent, successor, seed);
            }
        }
    }

    private static void assertNoneHasAnEffect(List<Change> sent, AppliedLog log, int seed) {
        Optional<StandingQuery> before = Rides.standing(log, NUMBER);
        for (Change change : sent) {
            log.change(-1, change);
            assertThat(Rides.standing(log, NUMBER))
                    .as("seed %d: %s", seed, change)
                    .isEqualTo(before);
        }
    }
}
