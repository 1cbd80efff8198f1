package io.tailwatch.region.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Schedule;
import io.tailwatch.region.OwnShare;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two teams of one server each, which have found all of the tick before. */
class SpareWorkTest {
    private static final List<List<Integer>> TEAMS = List.of(List.of(0), List.of(1));

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochSecond(1000));
    private final SteppedNetwork network = new SteppedNetwork(time, 3);
    private final SpareWork own = workOf(0);
    private final SpareWork other = workOf(1);
    private long tick = 1000;
    private boolean planned;

    private SpareWork workOf(int server) {
        SteppedNetwork.End end = network.ends.get(server);
        return new SpareWork(server, end, new TickClock(Schedule.WALL, end));
    }

    private void beginNextTick() {
        tick++;
        at(100);
        var _ = own.begin(tick, TEAMS, planned);
        var _ = other.begin(tick, TEAMS, planned);
    }

    private void at(long millisOfTheClose) {
        time.advance(Duration.ofMillis(
                Schedule.WALL.closeMillis(tick) + millisOfTheClose - time.wall().millis()));
    }

    private static void findShare(SpareWork work) {
        work.follow(true, () -> false);
    }

    @BeforeEach
    void findAll() {
        beginNextTick();
        own.follow(true, () -> true);
        other.follow(true, () -> true);
        beginNextTick();
    }

    @Test
    void withTimeToSpareItKeepsTheOthersQueriesWarmButLeavesAPause() {
        findShare(own);
        findShare(other);
        at(740);
        findShare(own);
        assertThat(own.isOver()).isFalse();
        at(760);
        assertThat(own.isOver()).isTrue();
    }

    @Test
    void itGoesOnForAsLongAsTheOtherTeamLacksItsShare() {
        at(600);
        findShare(own);
        at(820);
        assertThat(own.isOver()).isFalse();
    }

    @Test
    void aRegionThatIsShortOfTimeStopsAsSoonAsTheOtherTeamHasItsShare() {
        at(550);
        findShare(own);
        findShare(other);
        assertThat(own.isOver()).isTrue();
    }

    @Test
    void oneThatHadTimeToPlanDoesNot() {
        planned = true;
        beginNextTick();
        at(550);
        findShare(own);
        findShare(other);
        assertThat(own.isOver()).isFalse();
    }

    @Test
    void oneThatHasLongHadNoTimeForTheOthersQueriesKeepsItsPauseUnlessAServerStalls() {
        for (int overloaded = 0; overloaded < 4; overloaded++) {
            beginNextTick();
        }
        at(550);
        own.follow(false, () -> false);
        assertThat(own.isOver()).isTrue();
        network.stalled.add(1);
        assertThat(own.isOver()).isFalse();
    }

    @Test
    void itAlsoGoesOnWhileTheRestOfATeamThatLostAServerRecovers() {
        for (int overloaded = 0; overloaded < 4; overloaded++) {
            beginNextTick();
        }
        var _ = own.begin(tick, List.of(List.of(0), List.of(1, 2)), planned);
        network.stalled.add(2);
        beginNextTick();
        at(550);
        findShare(own);
        assertThat(own.isOver()).isFalse();

        for (int overloaded = 0; overloaded < 5; overloaded++) {
            beginNextTick();
        }
        at(550);
        findShare(own);
        assertThat(own.isOver()).isTrue();
    }

    @Test
    void allQueriesAreItsOwnWhileTheOtherTeamLacksAServer() {
        assertThat(own.begin(tick, TEAMS, planned)).isNotEqualTo(OwnShare.ALL);
        network.stalled.add(1);
        assertThat(own.begin(tick, TEAMS, planned)).isEqualTo(OwnShare.ALL);
    }
}
