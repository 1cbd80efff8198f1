package io.tailwatch.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.history.Event;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.simulation.clients.Clients;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.SimulatedCluster;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster that has handed over still owes a resume all that it delivered. {@code -Dresumes=N} runs so many seeds. */
class OldResultsTest {
    private static final int PAUSE_MILLIS = 4000;

    private record Answer(long query, long tick) {}

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("resumes", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theOldestTicksAreKeptThoughServersPausedInThemAndAtTheSwitch(long seed) {
        var sites = new Sites(seed, 2, Schedule.WALL);
        SimulatedCluster old = sites.clusters.getFirst();
        SimulatedCluster successor = sites.clusters.getLast();
        List<Event> history = new ArrayList<>();
        var crew = new Crew(old, history::add);
        var injector = new Injector(crew);
        new Clients(crew, 20).start();
        sites.carryOut(successor, Wish.ONLY_FOLLOW, Stage.FOLLOWING);

        long tick = sites.tick() + 10;
        runUntil(sites, Schedule.WALL.closeMillis(tick) + sites.world.spread(1, 600));
        injector.inject(Fault.PAUSE, old.server((int) (seed % 3)), PAUSE_MILLIS);
        runUntil(sites, (double) Schedule.WALL.closeMillis(tick + 15));
        long first = sites.carryOut(successor, Wish.SWITCH, Stage.HANDING_OVER).tick();
        runUntil(sites, Schedule.WALL.closeMillis(first - 2) + sites.world.between(0, 2000));
        injector.inject(Fault.PAUSE, old.server((int) ((seed + 1) % 3)), PAUSE_MILLIS);
        sites.carryOut(successor, Wish.SWITCH, Stage.DONE);
        runUntil(sites, (double) Schedule.WALL.closeMillis(tick + Schedule.RESUMABLE_TICKS - 2));

        Set<Answer> delivered = answers(history, false).collect(Collectors.toSet());
        history.clear();
        for (int subscriber = 0; subscriber < 6; subscriber++) {
            Clients.lookBack(crew, tick - 1, tick + 6);
        }
        sites.world.run(2000);

        assertThat(answers(history, false)).containsAnyElementsOf(delivered);
        assertThat(answers(history, true).filter(delivered::contains)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/standby/successor-lacks-earlier-ticks.md",
            withExceptions = AssertionError.class)
    void itsSuccessorHasThoseOfTicksThatItDidNotCopyInTime() {
        var sites = new Sites(0, 2, Schedule.WALL);
        SimulatedCluster old = sites.clusters.getFirst();
        SimulatedCluster successor = sites.clusters.getLast();
        List<Event> history = new ArrayList<>();
        new Clients(new Crew(old, history::add), 20).start();
        sites.carryOut(successor, Wish.ONLY_FOLLOW, Stage.FOLLOWING);
        sites.world.run(10_000);
        long tick = sites.tick() + 1;
        sites.cutApart(old, successor, 6000);
        sites.world.run(6000);
        sites.carryOut(successor, Wish.SWITCH, Stage.DONE);

        Set<Answer> delivered = answers(history, false).collect(Collectors.toSet());
        List<Event> resumed = new ArrayList<>();
        Clients.lookBack(new Crew(successor, resumed::add), tick, tick + 10);
        sites.world.run(2000);

        assertThat(answers(resumed, true).filter(delivered::contains)).isEmpty();
    }

    private static void runUntil(Sites sites, double millis) {
        assertThat((double) sites.world.millis()).isLessThan(millis);
        sites.world.run(millis - (double) sites.world.millis());
    }

    private static Stream<Answer> answers(List<Event> history, boolean incomplete) {
        return history.stream()
                .flatMap(event -> event instanceof Event.Received received ? resultsOf(received) : Stream.empty())
                .filter(result -> (result.status() == Status.INCOMPLETE) == incomplete)
                .map(result -> new Answer(result.query(), result.tick()));
    }

    private static Stream<Result> resultsOf(Event.Received received) {
        return ResultJson.readEvent(received.data().getBytes(StandardCharsets.UTF_8)).results().stream();
    }
}
