package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.Json;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster goes on a minute later from a backup that has no query. Id 7 then goes to another rider. */
class LostHistoryTest {
    private static final Query FIRST = Query.of(7, 5, 10);
    private static final Query SECOND = Query.of(7, 6, 10);

    private final SimulatedControl lost = new SimulatedControl();
    private final SimulatedControl restored = new SimulatedControl();

    private static QueryBook book(SimulatedControl cluster) {
        return cluster.servers.getLast().book;
    }

    private static long version(SimulatedControl cluster) {
        return cluster.await(book(cluster).version());
    }

    private static StandingQuery add(SimulatedControl cluster, Query query) {
        return cluster.await(book(cluster).add(List.of(query), version(cluster)))
                .getFirst();
    }

    @BeforeEach
    void restore() {
        restored.advanceMillis(60_000);
    }

    private void assertThatEndIsRefused(OptionalLong addedVersion, long unchangedSince) {
        assertThatThrownBy(() -> restored.await(book(restored).end(7, null, addedVersion, unchangedSince)))
                .hasMessageContaining("query 7");
        assertThat(book(restored).standing(-1, 10).queries())
                .map(StandingQuery::query)
                .containsExactly(SECOND);
    }

    @Test
    void aLostQuerysVersionNamesNoOther() {
        long addedVersion = add(lost, FIRST).addedVersion();
        add(restored, SECOND);

        assertThatEndIsRefused(OptionalLong.of(addedVersion), version(restored));
    }

    @Test
    void aChangeThatNamesALostVersionUndoesNoLaterOne() {
        add(lost, FIRST);
        long since = version(lost);
        add(restored, SECOND);
        version(restored);

        assertThatEndIsRefused(OptionalLong.empty(), since);
    }

    private static ControlState leap(ControlState state, long seconds) {
        return Transition.apply(state, Json.write(Command.Leap.at(1000 * seconds, "one", true)))
                .state();
    }

    @Test
    void aClockThatWasOnceAheadMakesNoVersionComeAgain() {
        ControlState state = leap(leap(new AppliedLog(Schedule.WALL).state, 4600), 1000);
        byte[] backup = state.snapshot();
        for (int second = 1001; second < 1060; second++) {
            state = leap(state, second);
        }
        assertThat(leap(ControlState.restore(backup, false), 1070).version()).isGreaterThan(state.version());
    }

    /** Format 6 is the same, but for the rules, the four bytes on copying and the lead, after its number, and the rows before the queries. */
    @Test
    void aCheckpointWithoutALeadOpensWhole() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.add(100, FIRST);
        byte[] newest = log.state.snapshot();
        var rowsAndQueries = new ByteWriter(0);
        log.state.rows().write(rowsAndQueries);
        log.state.queries().write(rowsAndQueries);
        ByteWriter out = new ByteWriter(0).raw(newest, 6, newest.length - 6 - rowsAndQueries.size());
        log.state.queries().write(out);
        byte[] older = out.toArray();
        older[0] = 6;
        assertThat(ControlState.restore(older, false).snapshot()).isEqualTo(newest);
    }

    @Test
    void twoClustersDifferAtOneMomentAndNoClockTakesAVersionPastJavaScript() {
        assertThat(Command.Leap.at(1000, "one", true)).isNotEqualTo(Command.Leap.at(1000, "other", true));
        assertThat(Command.Leap.at(Long.MAX_VALUE, "one", true).version()).isBetween(0L, 1L << 53);
    }
}
