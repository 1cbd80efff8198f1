package io.tailwatch.log.lease;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class TenureTest {
    private static final long T = 1000;
    private static final Schedule OWN = Schedule.WALL;
    private static final Schedule THEIRS = new Schedule(false, 1000, 5000);

    @Test
    void noTicksTimeRunsWhileItWaitsForAClusterThatClosesLater() {
        Tenure standby =
                Tenure.standbyOf("old", List.of()).fedBy("old", new Tenure.Feed("from-0", THEIRS.closeDelayMillis()));
        Tenure successor = standby.succeeding(T);

        assertThat(standby.searchableMillis(OWN, T - 1)).isEqualTo(THEIRS.closeMillis(T - 1));
        assertThat(successor.searchableMillis(OWN, T - 1)).isEqualTo(THEIRS.closeMillis(T - 1));
        assertThat(successor.searchableMillis(OWN, T)).isEqualTo(THEIRS.closeMillis(T - 1) + 500);
        assertThat(successor.searchableMillis(OWN, T + 8)).isEqualTo(OWN.closeMillis(T + 8));
        assertThat(successor.lastToDeliver(OWN, T + 4, OWN.closeMillis(T + 4))).isEqualTo(T - 2);
        assertThat(successor.lastToDeliver(OWN, T + 9, OWN.closeMillis(T + 9))).isEqualTo(T + 9);
    }

    @Test
    void copiesOfAnotherWindowStayUnlikeWhenItFollowsAClusterWithItsOwn() {
        long limit = T + 100;
        Tenure handedOver = Tenure.standbyOf("unlike", List.of())
                .copying("unlike", T - 1, 0, false, null)
                .succeeding(T)
                .limiting(limit, "alike", List.of(), T)
                .confirming(limit, "alike")
                .reaching(limit);
        Tenure back = handedOver
                .following("alike", limit, true)
                .copying("alike", limit + 9, 0, true, null)
                .succeeding(limit + 10);

        assertThat(List.of(handedOver.vouchesFor(T - 6, T - 1), back.vouchesFor(T - 6, T - 1)))
                .containsExactly(false, false);
    }
}
