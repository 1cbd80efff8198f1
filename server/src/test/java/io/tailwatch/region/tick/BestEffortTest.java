package io.tailwatch.region.tick;

import static io.tailwatch.region.tick.SteppedCores.QUERIES;
import static io.tailwatch.region.tick.SteppedCores.WINDOW;
import static io.tailwatch.region.tick.SteppedCores.resultsOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.runtime.Priority;
import io.tailwatch.server.Core;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What riders get while shard 0, which has half of the vehicles, is absent. */
class BestEffortTest {
    private static final Schedule WALL = Schedule.WALL;
    private static final int SHARD_ZERO = Groups.of(0, 0);

    private final SteppedCores cores = new SteppedCores(4, WALL, 1);
    private long tick = WALL.tickAt(cores.nowMillis());
    private long lastExact;

    @Test
    void ridersKeepTheKnownVehiclesUntilTheShardIsBackAndThenAreExactAtOnce() {
        assertExactFor(3);
        cores.voter.leaderless.add(SHARD_ZERO);
        next();
        assertBestEffortFor(WINDOW);
        assertThat(cores.cores).allMatch(Core::ready);

        cores.network.down.add(2);
        next();
        assertBestEffortFor(3);
        cores.network.down.clear();
        assertBestEffortFor(WINDOW);

        cores.voter.leaderless.clear();
        assertExactFor(3);
    }

    @Test
    void aRegionThatStartsWithoutTheShardDoesNotWaitForIt() {
        cores.voter.leaderless.add(SHARD_ZERO);
        // Further behind than one load can go, so every region starts from nothing.
        cores.platforms.getFirst().jobTimes.put(Priority.LIVE, Duration.ofSeconds(25));
        next();
        cores.platforms.getFirst().jobTimes.clear();
        for (int i = 0; i < 26; i++) {
            next();
        }
        assertBestEffortFor(2);
    }

    @Test
    void aLeaderThatSealsNothingIsNotAwaited() {
        assertExactFor(3);
        cores.voter.leaderless.add(SHARD_ZERO);
        next();
        assertBestEffortFor(2);
        cores.voter.leaderless.clear();
        cores.voter.deposed.add(SHARD_ZERO);
        assertBestEffortFor(3);
    }

    @Test
    void anElectionThatEndsInTimeCostsNoResult() {
        assertExactFor(3);
        save();
        cores.advanceTo(WALL.closeMillis(tick) - 100);
        cores.voter.leaderless.add(SHARD_ZERO);
        TickResults riders = cores.follow(tick);
        cores.advanceTo(WALL.closeMillis(tick) + 600);
        cores.voter.leaderless.clear();
        cores.advanceTo(WALL.closeMillis(tick) + 800);
        assertThat(cores.countCertain(riders)).isEqualTo(QUERIES);
    }

    @Test
    void aNewGenerationIsReadFromNothingAndIsExactOnceItsWindowsAreWhole() {
        assertExactFor(3);
        long first = cores.gateway.control().view().closed() + Lease.TICKS + 1;
        var _ = cores.gateway.control().submit(new Command.Suspend(0, 0, 0));
        var _ = cores.gateway.control().submit(new Command.Renew(0, 0, List.of()));
        assertExactFor(1);
        assertThat(cores.gateway
                        .control()
                        .view()
                        .clusterState()
                        .generations()
                        .of(0)
                        .newest()
                        .firstTick())
                .isEqualTo(first);
        assertExactFor((int) (first - tick));

        assertBestEffortFor(1);
        while (tick < first + 2 * WINDOW - 2) {
            assertThat(next())
                    .allMatch(result -> result.status() == Status.INCOMPLETE && result.vehicles().length == 10);
        }
        assertExactFor(2);
    }

    private void assertExactFor(int ticks) {
        for (int i = 0; i < ticks; i++) {
            lastExact = tick;
            assertThat(next())
                    .allSatisfy(result -> assertThat(result)
                            .hasToString(
                                    cores.answer(result.query(), result.tick()).toString()));
        }
    }

    private void assertBestEffortFor(int ticks) {
        for (int i = 0; i < ticks; i++) {
            assertThat(next())
                    .allMatch(result -> result.status() == Status.INCOMPLETE)
                    .allSatisfy(this::assertBestEffort)
                    .anyMatch(result -> result.vehicles().length > 0);
        }
    }

    /** For a window after the shard was last read, its vehicles stand among the others as silent ones. */
    private void assertBestEffort(Result result) {
        Result ofTheOthers = cores.answerWithoutShardZero(result.query(), result.tick());
        long silence = result.tick() - lastExact;
        if (silence >= WINDOW) {
            assertThat(result).matches(ofTheOthers::sameAnswer);
            return;
        }
        assertThat(result.vehicles()).hasSize(10);
        if (ofTheOthers.riderSilentTicks() == Result.NOT_LIVE) {
            assertThat(result.riderSilentTicks()).isEqualTo(silence);
        } else {
            long[] heard = IntStream.range(0, 10)
                    .filter(i -> result.silentTicks()[i] != silence)
                    .mapToLong(i -> result.vehicles()[i])
                    .toArray();
            assertThat(heard).isEqualTo(Arrays.copyOf(ofTheOthers.vehicles(), heard.length));
            if (heard.length < 10) {
                assertThat(result.scoresDm()[9])
                        .as("the last score, against the best vehicle that was left out")
                        .isLessThanOrEqualTo(ofTheOthers.scoresDm()[heard.length]);
            }
        }
    }

    private void save() {
        cores.save(cores.positions(tick));
    }

    /** Saves a tick's positions, and gives its results as they are at the cutoff. */
    private List<Result> next() {
        save();
        cores.advanceTo(WALL.closeMillis(tick));
        TickResults riders = cores.follow(tick);
        cores.advanceTo(WALL.cutoffMillis(tick++) + 5);
        return resultsOf(riders);
    }

    @Test
    void aRiderWhoseShardAndRegionGoTogetherKeepsAList() {
        for (int i = 0; i < 3; i++) {
            next();
        }
        cores.voter.replicasSurvive.set(true);
        cores.voter.leaderless.add(SHARD_ZERO);
        cores.network.down.add(2);
        next();
        next();
        assertThat(next()).allMatch(result -> result.vehicles().length > 0 && result.status() == Status.INCOMPLETE);

        cores.voter.leaderless.clear();
        assertExactFor(3);
    }
}
