package io.tailwatch.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import org.junit.jupiter.api.Test;

class ReplicaRoomTest {
    private static final int OLD = Groups.of(0, 0);

    private final ReplicaRoom room = new ReplicaRoom(4000, () -> 0, group -> group == OLD);
    private final ReplicaRoom.Share old = room.newShare(OLD);
    private final ReplicaRoom.Share successor = room.newShare(Groups.of(0, 1));

    @Test
    void twoGenerationsShareAServerUntilTheNewerNeedsTheRoom() {
        assertThat(old.resize(500)).isTrue();
        assertThat(successor.resize(500)).isTrue();
        assertThat(old.refusal()).isEmpty();

        assertThat(successor.resize(600)).isTrue();
        assertThat(old.refusal()).isPresent();
        assertThat(room.problems()).isEmpty();
    }

    @Test
    void replicasMakeWayForATableOfQueriesThatALargerHeapAdmitted() {
        assertThat(successor.resize(900)).isTrue();
        room.leaveForQueries(2000);
        assertThat(successor.refusal()).isEmpty();

        room.leaveForQueries(2200);
        assertThat(successor.refusal()).isPresent();
        assertThat(room.problems()).singleElement().asString().contains("-Xmx");
    }

    @Test
    void anOldGenerationNeverPushesOutANewOne() {
        assertThat(successor.resize(900)).isTrue();
        assertThat(old.resize(200)).isFalse();
        assertThat(successor.refusal()).isEmpty();
    }
}
