package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One client makes any three changes of an id, each in any form. Any may be held up, and then all come again. */
class MixedChangesTest {
    private static final long START = 1_800_000_000;
    private static final String ID = "ride";
    private static final long NUMBER = Names.number(ID);

    enum Form {
        NEITHER,
        VERSION,
        TIME,
        /** In POST /v1/changes. */
        TIME_IN_A_QUEUE,
        BOTH;

        boolean hasTime() {
            return this != NEITHER && this != VERSION;
        }
    }

    enum Act {
        START,
        START_ANOTHER,
        END,
        END_FEED;

        @Nullable
        Query query() {
            return this == END || this == END_FEED ? null : Rides.query(ID, name(), Rides.FEED);
        }
    }

    private record Made(int place, Act act, Form form, Command command) {
        @Override
        public String toString() {
            return "%s with %s (%d)".formatted(act, form, place);
        }
    }

    /** @param newestDone the place of the last change that the client has been told is done */
    private record History(ControlState state, long millis, List<Made> made, int newestDone, String story) {
        static History empty() {
            return new History(new AppliedLog(Schedule.WALL).atSecond(START).state, 1000 * START, List.of(), -1, "");
        }

        /** Ten milliseconds later. */
        AppliedLog log() {
            AppliedLog log = new AppliedLog(Schedule.WALL);
            log.state = state;
            log.apply(Command.Leap.at(millis + 10, "test", true));
            return log;
        }

        History making(Act act, Form form) {
            AppliedLog log = log();
            long since = form == Form.VERSION || form == Form.BOTH ? log.state.version() : QueryBook.PLAIN;
            Made next = new Made(made.size(), act, form, command(act, form, since, Instant.ofEpochMilli(millis + 10)));
            return new History(
                    log.state,
                    millis + 10,
                    Stream.concat(made.stream(), Stream.of(next)).toList(),
                    newestDone,
                    story);
        }

        History delivering(Made change, boolean isFirstCopy) {
            AppliedLog log = log();
            Query before = standing(log);
            CommandReply reply = log.apply(change.command);
            boolean isDone = (reply.refusal() == null || reply.refusal() == Kind.NOT_FOUND)
                    && reply.receipts().stream().allMatch(receipt -> receipt.outcome() == ChangeOutcome.APPLIED);
            String told = story + ", " + change + (isDone ? "" : " refused");
            if (change.place < newestDone || !isDone) {
                assertThat(standing(log)).as(told).isEqualTo(before);
            } else if (isFirstCopy) {
                assertThat(standing(log)).as(told).isEqualTo(change.act.query());
            }
            // Once something has ended, an end with neither speaks only of that.
            boolean isARepeat =
                    change.form == Form.NEITHER && change.act.query() == null && before == null && newestDone >= 0;
            int done = isDone && isFirstCopy && !isARepeat ? Math.max(newestDone, change.place) : newestDone;
            return new History(log.state, millis + 10, made, done, told);
        }
    }

    private static @Nullable Query standing(AppliedLog log) {
        return Rides.standing(log, NUMBER).map(StandingQuery::query).orElse(null);
    }

    private static Command command(Act act, Form form, long since, Instant time) {
        Query query = act.query();
        if (act == Act.END_FEED) {
            return new Command.EndFeed(START, Rides.FEED, -1, 100, since, Command.AT_ONCE, true);
        }
        if (!form.hasTime()) {
            return query == null
                    ? new Command.EndQuery(START, NUMBER, null, since, Command.AT_ONCE, true, ID, QueryLimit.NONE)
                    : new Command.AddQueries(
                            START, QueryCodec.encode(List.of(query)), since, QueryLimit.NONE, true, Command.AT_ONCE);
        }
        boolean isQueued = form == Form.TIME_IN_A_QUEUE;
        byte[] change = QueryCodec.encodeChanges(List.of(
                query == null
                        ? Change.end(ID, isQueued ? Rides.FEED : QueryBook.ANY_FEED, time)
                        : Change.start(query, time)));
        return isQueued
                ? new Command.ApplyChanges(START, change, QueryLimit.NONE)
                : query == null
                        ? new Command.ApplyChanges(START, change, QueryLimit.NONE, since)
                        : new Command.StartAll(START, change, since, QueryLimit.NONE);
    }

    @ParameterizedTest
    @EnumSource(Form.class)
    void noChangeUndoesALaterOneAndEachIsDoneOrRefused(Form first) {
        goOn(History.empty(), List.of(), first);
    }

    private void goOn(History history, List<Made> held, Form form) {
        for (Act act : Act.values()) {
            if (act == Act.END_FEED && form.hasTime()) {
                continue;
            }
            History made = history.making(act, form);
            Made change = made.made.getLast();
            History delivered = made.delivering(change, true);
            if (form.hasTime()) {
                assertThat(delivered.newestDone).as(delivered.story).isEqualTo(change.place);
            }
            if (made.made.size() == 3) {
                deliverAll(delivered, held, made.made);
                deliverAll(delivered, held, made.made.reversed());
                continue;
            }
            for (Form next : Form.values()) {
                goOn(delivered, held, next);
                // One with neither is repeated until it is answered, before the next is made.
                if (form != Form.NEITHER) {
                    goOn(made, Stream.concat(held.stream(), Stream.of(change)).toList(), next);
                }
            }
        }
    }

    private static void deliverAll(History history, List<Made> held, List<Made> order) {
        History now = history;
        for (Made change : order) {
            now = now.delivering(change, held.contains(change));
        }
    }

    @Test
    void whatHadNoTimeTurnsAwayOlderChangesAfterACheckpointASwitchAndARestoreAndRaisesNoFloor() {
        AppliedLog log = new AppliedLog(Schedule.WALL).atSecond(START);
        log.endPlain(START, NUMBER);
        log.endPlain(START, "shift");

        List<AppliedLog> logs =
                List.of(log.restored(), log.succeededAt(START + 1, false), log.succeededAt(START + 1, true));
        assertThat(logs)
                .flatMap(each -> each.change(
                        -1,
                        Rides.start(ID, "1", START - 2),
                        Rides.start(Rides.query("other", "1", "shift"), START - 2)))
                .allMatch(receipt -> receipt.outcome() == ChangeOutcome.SUPERSEDED);

        log.skipTo(START + 4000);
        assertThat(log.state.rows().bytes()).isZero();
    }

    @Test
    void aTimeInWholeSecondsMayUseAnIdAgainWithinTheSecondOfItsEnd() {
        AppliedLog log = new AppliedLog(Schedule.WALL).atSecond(START);
        log.apply(Command.Leap.at(1000 * START + 900, "test", true));
        log.endPlain(START, NUMBER);

        log.change(START, Rides.start(ID, "1", START));

        assertThat(standing(log)).isNotNull();
    }
}
