package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.faults.history.Event;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulation.cluster.SimulatedServer;
import io.tailwatch.simulation.faults.Fault;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first team's servers that lead no group stand still across a tick's search. */
class FoundingStallTest {
    @Test
    void aSecondTeamCoversThat() {
        assertThat(ticksLost(35_000)).isZero();
    }

    @Test
    @ExpectedToFail(value = "journal/founding-a-team.md", withExceptions = AssertionError.class)
    void alsoWhileItIsFounded() {
        assertThat(ticksLost(5000)).isZero();
    }

    private static long ticksLost(double afterTheSplitMillis) {
        var from = new AtomicLong();
        Scenario.WithTeams script = (crew, injector) -> {
            crew.world.run(5000);
            // With less to do, an heir takes over within the tick.
            injector.overload(40, 80_000);
            new TeamFaults(TeamFaults.Moment.SPLIT, List.of(), 0, 0).play(crew, injector);
            crew.world.run(afterTheSplitMillis);
            from.set(crew.tick());
            crew.world.run((double) (Schedule.WALL.closeMillis(from.get()) - crew.world.millis()));
            var consensus = crew.cluster.consensus;
            SimulatedServer leader = crew.cluster.server(consensus.leaderOf(Groups.CONTROL));
            int victim = TeamFaults.state(leader.running().core()).teams().serversAt(from.get()).getFirst().stream()
                    .filter(id -> id != leader.host.id && id != consensus.leaderOf(consensus.newestOf(0)))
                    .findFirst()
                    .orElseThrow();
            injector.inject(Fault.PAUSE, crew.cluster.server(victim), 1500);
            crew.world.run(5000);
        };
        return Simulation.pass(new Scenario(0, 5, 1, 12, false, 40, script)).all(Event.Received.class).stream()
                .filter(event -> event.id() >= from.get() && event.data().contains("incomplete"))
                .map(Event.Received::id)
                .distinct()
                .count();
    }
}
