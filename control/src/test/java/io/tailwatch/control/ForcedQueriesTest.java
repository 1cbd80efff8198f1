package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an enlisted standby makes of its copies when it is forced. */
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
        standby.apply(new Command.Grant(new Enlistment("next", List.of(), number, FORCED_AT - 1, true), false));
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
        var plain = new PlainChanges(standby.restored().state);
        assertThatThrownBy(() -> plain.checkAddition(Query.of(1, 1, 1))).hasMessageContaining("has been ended");
        assertThatThrownBy(() -> plain.checkEnd("app")).hasMessageContaining("has been used again");
        assertThat(standby.apply(new Command.EndQuery(FORCED_AT, 2, null, before, Command.AT_ONCE, true))
                        .refusal())
                .isEqualTo(ChangeException.Kind.OVERTAKEN);
        assertThat(standby.state.changes().changedSince(3, before))
                .as("of an id that may not have been copied")
                .isTrue();
    }
}
