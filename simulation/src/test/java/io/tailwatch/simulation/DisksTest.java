package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.simulation.Scenario.Script;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The orders of faults in which a proof has no witness to spare. Random faults take hundreds of seeds to meet one. */
class DisksTest {
    private static final int GROUP = Groups.of(0, 0);
    private static final int SEEDS = 2;
    private static final double UNTIL_CURED = 600_000;

    @Test
    void aRolledBackVoterIsNotProvenByOneThatLagged() {
        pass(3, losesItsDiskBesideALaggard(Fault.ROLLED_BACK_DISK));
    }

    @Test
    void anEmptiedVoterIsNotProvenByOneThatLagged() {
        pass(3, losesItsDiskBesideALaggard(Fault.EMPTY_DISK));
    }

    /** Only the third has the newest entries then, and it is paused. */
    private static Script losesItsDiskBesideALaggard(Fault loss) {
        return (crew, injector) -> {
            crew.world.run(6000);
            injector.inject(Fault.PAUSE, crew.cluster.server(1), 1600);
            crew.world.run(1500);
            injector.inject(Fault.PAUSE, crew.cluster.server(2), 8000);
            injector.inject(loss, crew.cluster.server(0), 100);
            crew.world.run(8000);
        };
    }

    @Test
    void aSnapshotOfTwoVotersIsNotProvenByADroppedPartner() {
        pass(5, goesBackToFormerVoters(true));
    }

    @Test
    void aSnapshotOfThreeVotersIsNotProvenByADroppedOneAndOneThatWasDead() {
        pass(5, goesBackToFormerVoters(false));
    }

    /** One voter dies and one is moved. Then only the first three are up, and the disk of the one that stayed is old. */
    private static Script goesBackToFormerVoters(boolean afterTheDeath) {
        return (crew, injector) -> {
            var consensus = crew.cluster.consensus;
            crew.world.run(6000);
            List<Integer> first = voters(crew);
            int stays = first.get(0);
            int moved = first.get(1);
            int dead = first.get(2);
            Runnable revive = hold(crew, injector, Fault.CRASH, dead);
            await(crew, () -> !afterTheDeath || !voters(crew).contains(dead));
            Runnable rollBack = consensus.snapshot(stays, GROUP);

            hold(crew, injector, Fault.FULL_DISK, moved);
            await(crew, () -> !consensus.hasFiles(moved, GROUP) && !voters(crew).contains(dead));
            voters(crew).forEach(id -> injector.inject(Fault.CRASH, crew.cluster.server(id), id == stays ? 100 : 9000));
            rollBack.run();
            revive.run();
            crew.world.run(9000);
        };
    }

    @Test
    void anEmptiedVoterOfTwoIsRefilledByTheOther() {
        pass(3, isRefilledInAGroupOfTwo(Fault.EMPTY_DISK));
    }

    @Test
    void aDamagedVoterOfTwoIsRefilledByTheOther() {
        pass(3, isRefilledInAGroupOfTwo(Fault.DAMAGED_FILES));
    }

    private static Script isRefilledInAGroupOfTwo(Fault loss) {
        return (crew, injector) -> {
            var consensus = crew.cluster.consensus;
            crew.world.run(6000);
            hold(crew, injector, Fault.CRASH, 2);
            await(
                    crew,
                    () -> voters(crew).size() == 2
                            && consensus.votersOf(Groups.CONTROL).size() == 2);

            injector.inject(loss, crew.cluster.server(0), 100);
            assertThat(consensus.mayStallAGroup(0)).isTrue();
            assertThat(crew.world.runUntil(() -> !consensus.mayStallAGroup(0), 7000))
                    .isTrue();
            crew.world.run(5000);
        };
    }

    /** The run fails if a replica is set aside. */
    @Test
    void aDiskThatFailsNowAndThenCostsNoFiles() {
        pass(3, (crew, injector) -> {
            crew.world.run(6000);
            injector.inject(Fault.DISK_ERRORS, crew.cluster.server(0), 15_000);
            crew.world.run(15_000);
        });
    }

    @Test
    void aFenceIsNotLoweredWhileItsReplicaCatchesUp() {
        pass(5, (crew, injector) -> {
            var consensus = crew.cluster.consensus;
            crew.world.run(6000);
            List<Integer> first = voters(crew);
            int stays = first.get(0);
            int moved = first.get(1);
            int dead = first.get(2);
            hold(crew, injector, Fault.CRASH, dead);
            await(crew, () -> !voters(crew).contains(dead));
            crew.world.run(500);
            Runnable rollBack = consensus.snapshot(stays, GROUP);
            hold(crew, injector, Fault.FULL_DISK, moved);
            await(crew, () -> !consensus.hasFiles(moved, GROUP) && voters(crew).size() == 3);
            crew.world.run(5000);
            List<Integer> later =
                    voters(crew).stream().filter(id -> id != stays).toList();

            injector.inject(Fault.CRASH, crew.cluster.server(stays), 100);
            rollBack.run();
            crew.world.run(50);
            // It catches up within milliseconds.
            for (int ms = 0; ms < 20_000 && !consensus.isCatchingUp(stays, GROUP); ms++) {
                crew.world.run(1);
            }
            assertThat(consensus.isCatchingUp(stays, GROUP)).isTrue();
            later.forEach(id -> injector.inject(Fault.PAUSE, crew.cluster.server(id), 9000));
            crew.world.run(9000);
        });
    }

    private static Runnable hold(Crew crew, Injector injector, Fault fault, int server) {
        return injector.inject(fault, crew.cluster.server(server), UNTIL_CURED);
    }

    private static List<Integer> voters(Crew crew) {
        return crew.cluster.consensus.votersOf(GROUP);
    }

    private static void await(Crew crew, BooleanSupplier condition) {
        assertThat(crew.world.runUntil(condition, 90_000)).isTrue();
    }

    private static void pass(int servers, Script script) {
        LongStream.range(0, SEEDS)
                .parallel()
                .forEach(seed -> Simulation.pass(new Scenario(seed, servers, 1, 3, false, 10, script)));
    }
}
