package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server starts after a restore, beside a voter whose lost state has a query, and a version from a clock that was ahead. */
class UnrestoredVoterTest {
    private final SimulatedControl cluster = new SimulatedControl();
    private final SimulatedControl.Server starting = cluster.servers.getLast();
    private ControlState lost;

    @BeforeEach
    void lose() {
        AppliedLog log = new AppliedLog(Schedule.WALL);
        log.add(100, Query.of(7, 5, 10));
        lost = Transition.apply(log.state, Json.write(Command.Leap.at(5_000_000, "one", true)))
                .state();
    }

    @Test
    void aProposalIsNotAnsweredFromTheLostState() {
        // The one that it asks first.
        cluster.leaveUnrestored(1, lost);

        CompletableFuture<Long> version = starting.book.version();

        assertThatThrownBy(() -> cluster.await(version)).hasMessageContaining("no leader");
        assertThat(starting.control.view().whenUndone()).isDone();
    }

    @Test
    void aLostSnapshotDoesNotPassOnAnotherVotersWord() {
        cluster.leaveUnrestored(2, lost);
        // As when the voters that are up change between the two calls.
        Peers.Handler ofUnrestored = cluster.servers.get(2).handlers.get(Topic.CONTROL_SNAPSHOT);
        cluster.servers.get(1).handlers.put(Topic.CONTROL_SNAPSHOT, ofUnrestored);

        var _ = cluster.servers.getFirst().book.sync();
        cluster.advanceMillis(10_000);

        assertThat(starting.book.standing(-1, 10).queries()).isEmpty();
    }
}
