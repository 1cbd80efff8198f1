package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Origin;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A standby with room for one standing query, which it has. */
class StandbyRoomTest {
    private static final QueryLimit ROOM = new QueryLimit(150_000, 100_000, 0);
    private static final List<String> URLS = List.of("http://127.0.0.1:1");

    private final AppliedLog old = new AppliedLog(Schedule.WALL);
    private final AppliedLog standby = new AppliedLog(Schedule.WALL);

    @BeforeEach
    void follow() throws IOException {
        standby.state = ControlState.founding(new ClusterConfig(
                2, "new", AppliedLog.MEMBERS, 3, 60, Schedule.WALL, "cost", new Origin("test", "test", URLS)));
        old.add(10, new Query(1, 1, 1, "feed", List.of(), Query.AT_ONCE, 100));
        copy();
    }

    private void copy() throws IOException {
        var bytes = new ByteArrayOutputStream();
        new QuerySnapshot(old.state)
                .file(
                        QueryFile.Source.of(AppliedLog.config(Schedule.WALL), "graph"),
                        0,
                        new QuerySnapshot(standby.state).copiedThrough())
                .forEachRemaining(bytes::writeBytes);
        var file = new QueryFileReader(new ByteArrayInputStream(bytes.toByteArray()), "the file");
        var copy = new QueryCopy(file, QueryCopy.roomFor(file.header(), "new", ROOM));
        while (!copy.isDone()) {
            standby.apply(copy.next(standby.state));
        }
    }

    @Test
    void aQueryThatHasRunOutAtTheOwnerLeavesItsRoom() throws IOException {
        old.add(101, Query.of(2, 2, 1));

        copy();

        assertThat(standby.state.queries().lives(2)).hasSize(1);
    }

    @Test
    void theLastQueriesBeforeAHandoverAreTakenWithoutRoom() throws IOException {
        old.apply(new Command.Limit(50, "new", URLS));
        old.apply(new Command.Confirm(50, "new"));
        old.add(48, Query.of(2, 2, 1));
        assertThatThrownBy(this::copy).hasMessageContaining("is full");
        old.apply(new Command.Fix(49));

        copy();

        assertThat(standby.state.queries().lives(2)).hasSize(1);
    }
}
