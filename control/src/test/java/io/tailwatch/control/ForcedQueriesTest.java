package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the log of a standby that release 0.6.0 forced makes of its copies. */
class ForcedQueriesTest {
    private static final long FORCED_AT = 41;

    private final AppliedLog old = new AppliedLog(Schedule.WALL);
    private final AppliedLog standby = new AppliedLog(Schedule.WALL);

    @BeforeEach
    void enlist() throws IOException {
        var origin = new Origin("test", "test", List.of("http://test"));
        standby.state = ControlState.founding(
                new ClusterConfig(2, "next", AppliedLog.MEMBERS, 3, 60, Schedule.WALL, "cost", origin));
        standby.apply(new Command.AllowForce("next"));
        long number = standby.state.clusterState().tenure().enlistment().number();
        standby.apply(
                new Command.Grant(new Enlistment("next", List.of(), number, FORCED_AT - 1, true, 0, false), false));
        copyAll();
    }

    private void copyAll() throws IOException {
        copy(new QuerySnapshot(standby.state).copiedThrough(), Integer.MAX_VALUE);
    }

    private void copy(OptionalLong since, int mostCommands) throws IOException {
        var bytes = new ByteArrayOutputStream();
        new QuerySnapshot(old.state)
                .file(QueryFile.Source.of(AppliedLog.config(Schedule.WALL), "graph"), 0, since)
                .forEachRemaining(bytes::writeBytes);
        var file = new QueryFileReader(new ByteArrayInputStream(bytes.toByteArray()), "the file");
        var copy = new QueryCopy(file, QueryLimit.NONE);
        for (int sent = 0; sent < mostCommands && !copy.isDone(); sent++) {
            assertThat(standby.apply(copy.next(standby.state)).refusal()).isNull();
        }
    }

    private void force() {
        standby.apply(new Command.Force(FORCED_AT, new QuerySnapshot(standby.state).version()));
        assertThat(standby.state.clusterState().tenure().owns(FORCED_AT)).isTrue();
    }

    @Test
    void endsFromBeforeAForceStillTurnAwayDelayedCopies() throws IOException {
        old.end(10, 1);
        old.apply(old.endingFeed(10, "app"));
        copyAll();
        long before = old.state.version();

        force();

        assertThat(standby.add(FORCED_AT, new Query(2, 2, 1, "app", List.of(), Query.AT_ONCE, Query.FOREVER))
                        .refusal())
                .isNull();
        AppliedLog upgraded = standby.restored().atSecond(FORCED_AT);
        assertThat(upgraded.addPlain(FORCED_AT, Query.of(1, 1, 1)).refusal())
                .isEqualTo(ChangeException.Kind.NEEDS_VERSION);
        assertThat(upgraded.endPlain(FORCED_AT, "app").refusal()).isEqualTo(ChangeException.Kind.NEEDS_VERSION);
        assertThat(standby.apply(new Command.EndQuery(FORCED_AT, 2, null, before, Command.AT_ONCE, true))
                        .refusal())
                .isEqualTo(ChangeException.Kind.OVERTAKEN);
        assertThat(standby.state.changes().changedSince(3, before))
                .as("of an id that may not have been copied")
                .isTrue();
    }

    @Test
    void andSoDoThoseFromBeforeARestore() {
        old.end(10, 1);

        AppliedLog restored = old.succeededAt(FORCED_AT, true);

        assertThat(restored.addPlain(FORCED_AT, Query.of(1, 1, 1)).refusal())
                .isEqualTo(ChangeException.Kind.NEEDS_VERSION);
    }

    private void addBatch(long firstId, int size) {
        Query[] batch = LongStream.range(firstId, firstId + size)
                .mapToObj(id -> Query.of(id, id, 5))
                .toArray(Query[]::new);
        assertThat(old.add(10, batch).refusal()).isNull();
    }

    private void copyChanges(int mostCommands) throws IOException {
        copy(new QuerySnapshot(standby.state).copiedThrough(), mostCommands);
    }

    private long heldOf(long firstId, int size) {
        return LongStream.range(firstId, firstId + size)
                .filter(id -> !standby.lives(id).isEmpty())
                .count();
    }

    /** The first command has no rows, and each later one a thousand: first the lives, and then the changes. */
    @ParameterizedTest
    @CsvSource({"1,0,0", "2,0,0", "3,0,0", "4,0,0", "7,1500,2500", "99,1500,2500"})
    void forceLeavesAllOrNoneOfEachBatchAndAllThatWasCopiedWhole(int commands, long ofFirst, long ofSecond)
            throws IOException {
        addBatch(100_000, 1200);
        copyAll();
        addBatch(0, 1500);
        addBatch(1500, 2500);
        copyChanges(commands);

        force();

        assertThat(List.of(heldOf(0, 1500), heldOf(1500, 2500), heldOf(100_000, 1200)))
                .containsExactly(ofFirst, ofSecond, 1200L);
        assertThat(standby.state.queries().ids()).isEqualTo(1200 + ofFirst + ofSecond);
        assertThat(standby.restored().at(FORCED_AT))
                .isEqualTo(standby.at(FORCED_AT))
                .hasSize(standby.state.queries().ids());
    }

    @Test
    void aHalfDoneCopyOfAllQueriesLosesOnlyItsNewBatch() throws IOException {
        addBatch(0, 1200);
        copyAll();
        addBatch(1200, 1500);
        copy(OptionalLong.empty(), 2);

        force();

        assertThat(List.of(heldOf(0, 1200), heldOf(1200, 1500))).containsExactly(1200L, 0L);
    }

    @Test
    void aReplacementAndAnEndInAHalfDoneCopyStay() throws IOException {
        addBatch(0, 2);
        copyAll();
        Query replacement = Query.of(0, 7, 1);
        old.apply(new Command.ReplaceQuery(
                old.lives(0).getFirst().addedVersion(), (Command.AddQueries) old.adding(12, replacement)));
        old.end(12, 1);
        StandingQuery ended = old.lives(1).getFirst();
        addBatch(1, 1500);
        copyChanges(2);

        force();

        assertThat(standby.at(FORCED_AT)).containsExactly(replacement);
        assertThat(standby.lives(1)).containsExactly(ended);
    }

    @Test
    void aRepeatedForceLeavesTheNewOwnersBatches() throws IOException {
        addBatch(0, 1500);
        copyChanges(2);
        force();
        standby.add(FORCED_AT, Query.of(1, 1, 1), Query.of(2, 2, 1));

        force();

        assertThat(heldOf(0, 1500)).isEqualTo(2);
    }
}
