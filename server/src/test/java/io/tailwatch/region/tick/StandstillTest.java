package io.tailwatch.region.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.gateway.streams.Subject;
import io.tailwatch.model.Schedule;
import io.tailwatch.server.Core;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandstillTest {
    private static final Subject FEED = new Subject.Feed("default");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withoutAControlLeaderServersAreUnreadyAndGiveOnlyThePast(boolean manual) {
        var cluster = new SteppedCores(3, manual ? Schedule.MANUAL : Schedule.WALL, 1);
        cluster.voter.leaderless.add(Groups.CONTROL);
        cluster.time.advance(Duration.ofSeconds(4));
        assertThat(cluster.cores).allMatch(Core::ready);

        cluster.time.advance(Duration.ofSeconds(4));
        long fixed = cluster.gateway.queries().fixedThrough();
        assertThat(cluster.cores).allSatisfy(core -> {
            assertThat(core.ready()).isFalse();
            assertThat(core.problems()).anyMatch(problem -> problem.contains("gives no ticks"));
            assertThat(core.streams().standsStillAt(fixed, FEED)).isFalse();
            assertThat(core.streams().standsStillAt(fixed + 1, FEED)).isTrue();
        });

        cluster.voter.leaderless.clear();
        cluster.time.advance(Duration.ofSeconds(3));
        assertThat(cluster.cores)
                .allMatch(core -> core.ready() && !core.streams().standsStillAt(fixed + 100, FEED));
    }

    @Test
    void aServerIsUnreadyForWantOfShardsOnlyIfItHasNone() {
        var cluster = new SteppedCores(3, Schedule.WALL, 1);
        cluster.voter.leaderless.add(Groups.of(0, 0));
        cluster.time.advance(Duration.ofSeconds(12));
        assertThat(cluster.cores).allMatch(Core::ready);

        cluster.voter.leaderless.add(Groups.of(1, 0));
        cluster.time.advance(Duration.ofSeconds(6));
        assertThat(cluster.cores).noneMatch(Core::ready);
        assertThat(cluster.gateway.problems()).anyMatch(problem -> problem.contains("can save nothing"));

        cluster.voter.leaderless.remove(Groups.of(1, 0));
        cluster.time.advance(Duration.ofSeconds(1));
        assertThat(cluster.cores).allMatch(Core::ready);
    }
}
