package io.tailwatch.control.steering;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.transport.Zones;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LineupTest {
    private static List<Integer> servers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    private static Zones inThreeZones(int count) {
        return new Zones(servers(count).stream().collect(Collectors.toMap(id -> id, id -> "zone-" + id % 3)));
    }

    @Test
    void aSplitThatIsUnderWayKeepsItsCourse() {
        for (int left = 5; left >= 3; left--) {
            assertThat(Lineup.of(2, List.of(servers(left)), servers(5), Zones.NONE))
                    .containsExactly(List.of(0, 1, 2), List.of(3, 4));
        }
        for (List<Integer> left : List.of(servers(10), List.of(0, 1, 2, 3, 4, 5, 7, 8), List.of(0, 1, 2, 4, 5, 7, 8))) {
            assertThat(Lineup.of(2, List.of(left), servers(10), inThreeZones(10)))
                    .containsExactly(List.of(1, 2, 4, 5, 7, 8), List.of(0, 3, 6, 9));
        }
    }

    @Test
    void aLossIsEvenedAndAReturningServerMovesNoOther() {
        assertThat(Lineup.of(2, List.of(List.of(0, 1, 2), List.of(3)), servers(4), Zones.NONE))
                .containsExactly(List.of(0, 1), List.of(2, 3));
        assertThat(Lineup.of(2, List.of(List.of(0, 1), List.of(2, 3)), servers(5), Zones.NONE))
                .containsExactly(List.of(0, 1, 4), List.of(2, 3));
    }

    @Test
    void aZoneIsNeverSplit() {
        assertThat(Lineup.of(3, List.of(List.of(0, 1, 3, 4), List.of(2, 5)), servers(6), inThreeZones(6)))
                .containsExactlyInAnyOrder(List.of(0, 3), List.of(1, 4), List.of(2, 5));
        assertThat(Lineup.of(2, List.of(List.of(0, 3)), List.of(0, 3), inThreeZones(6)))
                .containsExactly(List.of(0, 3), List.of());
    }
}
