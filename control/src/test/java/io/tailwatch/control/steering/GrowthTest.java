package io.tailwatch.control.steering;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.transport.Member;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrowthTest {
    @Test
    void fiveRunningServersTakeFourMoreButNotAFifthUntilOneHasStarted() {
        assertThatNoException().isThrownBy(() -> add(8, 8, 5, 5));
        assertThatThrownBy(() -> add(9, 9, 5, 5))
                .isInstanceOf(ChangeException.class)
                .hasMessageContaining("[5, 6, 7, 8]");
        assertThatNoException().isThrownBy(() -> add(9, 9, 6, 5));
    }

    @Test
    void aRepeatIsNeverRefused() {
        assertThatNoException().isThrownBy(() -> add(8, 9, 5, 5));
    }

    @Test
    void oneServerCanGrowAndThreeCanReplaceADeadOne() {
        assertThatNoException().isThrownBy(() -> add(1, 1, 1, 1));
        assertThatNoException().isThrownBy(() -> add(3, 3, 2, 3));
    }

    private static void add(int id, int members, int up, int withReplicas) {
        Growth.requireRoomFor(
                member(id),
                IntStream.range(0, members).mapToObj(GrowthTest::member).toList(),
                server -> server < up,
                server -> server < withReplicas);
    }

    private static Member member(int id) {
        return new Member(id, "127.0.0.1", 7400 + 2 * id, 7401 + 2 * id);
    }
}
