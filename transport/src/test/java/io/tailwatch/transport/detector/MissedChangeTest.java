package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Server 2 knows only 0 and 1. Since then 3, 4 and 5 were added, 0 has retired, and 1 has died. */
class MissedChangeTest {
    private final SteppedDetectors cluster = new SteppedDetectors(6, 1);
    private final FailureDetector returned = cluster.all.get(2);

    MissedChangeTest() {
        List<Member> all = returned.members();
        cluster.ended.addAll(List.of(0, 1));
        returned.setMembers(1, all.subList(0, 3));
        cluster.all.subList(3, 6).forEach(server -> server.setMembers(2, all.subList(1, 6)));
    }

    @Test
    void itTakesTheListThatSeveralStrangersHave() {
        cluster.time.advance(Duration.ofSeconds(5));
        assertThat(returned.memberList().version()).isEqualTo(2);
        assertThat(returned.hasMajority()).isTrue();
    }

    @Test
    void butNotOneStrangersAlone() {
        cluster.ended.addAll(List.of(4, 5));
        cluster.time.advance(Duration.ofSeconds(5));
        assertThat(returned.memberList().version()).isEqualTo(1);
    }
}
