package io.tailwatch.server.steering;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class LossesTest {
    private final Losses losses = new Losses(server -> server >= 100);

    @Test
    void serversWhoseProcessesHaveEndedAreLostAtOnceEvenInARow() {
        assertThat(losses.confirms(Set.of(100), _ -> false, 0)).isTrue();
        assertThat(losses.confirms(Set.of(101, 102), _ -> false, 1)).isTrue();
        assertThat(losses.confirms(Set.of(103, 1), _ -> true, 2)).isFalse();
    }

    @Test
    void aServerThatOnlyTheLeaderMissesMustStaySilent() {
        assertThat(losses.confirms(Set.of(1), _ -> false, 0)).isFalse();
        assertThat(losses.confirms(Set.of(1), _ -> false, 1 + Losses.PATIENCE_NANOS))
                .isTrue();
    }

    @Test
    void oneSilentServerIsLostAtOnceButTheNextMustStaySilent() {
        assertThat(losses.confirms(Set.of(), _ -> true, 0)).isFalse();
        assertThat(losses.confirms(Set.of(1), _ -> true, 0)).isTrue();
        assertThat(losses.confirms(Set.of(2), _ -> true, 1)).isFalse();
        assertThat(losses.confirms(Set.of(2), _ -> true, 2 + Losses.PATIENCE_NANOS))
                .isTrue();
        assertThat(losses.confirms(Set.of(3), _ -> true, 3 + Losses.PATIENCE_NANOS + Losses.CALM_AFTER_NANOS))
                .isTrue();
    }

    @Test
    void serversThatComeAndGoTogetherKeepTheirRegions() {
        for (int round = 0; round < 10; round++) {
            Set<Integer> silent = round % 2 == 0 ? Set.of(1, 2) : Set.of(3, 4);
            assertThat(losses.confirms(silent, _ -> true, round * Losses.PATIENCE_NANOS))
                    .isFalse();
        }
    }
}
