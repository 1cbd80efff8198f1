package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HoleTest {
    private static List<Hole> holes(int ticks, IntUnaryOperator positions) {
        return Hole.among(1000, IntStream.range(0, ticks).map(positions).toArray());
    }

    @Test
    void namesOneTickAndAnOutageThatFillsMostOfTheRide() {
        assertThat(holes(600, tick -> tick == 20 ? 49 : tick >= 40 && tick < 580 ? tick % 3 : 100))
                .containsExactly(new Hole(1020, 1020, 49, 100), new Hole(1040, 1579, 0, 100));
    }

    @Test
    void namesHolesAtBothEnds() {
        assertThat(holes(200, tick -> tick < 50 || tick >= 150 ? 0 : 100))
                .containsExactly(new Hole(1000, 1049, 0, 100), new Hole(1150, 1199, 0, 100));
    }

    @Test
    void nightfallABurstAndNoFleetAreNoHoles() {
        assertThat(holes(7200, tick -> 8000 - tick)).isEmpty();
        assertThat(holes(100, tick -> tick % 30 == 0 ? 1000 : 100)).isEmpty();
        assertThat(holes(100, _ -> 0)).isEmpty();
    }
}
