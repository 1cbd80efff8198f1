package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.Command;
import io.tailwatch.control.Control;
import io.tailwatch.server.Core;
import io.tailwatch.simulation.Scenario.RandomFaults;
import io.tailwatch.simulation.Scenario.Script;
import io.tailwatch.simulation.clients.Clients;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.cluster.Seams;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.world.World;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Any change of the code changes what a seed does. So a bug's seed is kept as the faults that mattered in it, under
 * enough seeds that several fail without the fix.
 */
class FoundBugsTest {
    @Test
    void aRestartedServerHearsOfEveryLeader() {
        pass(20, false, new RandomFaults(List.of(Fault.POWER_CUT, Fault.CUT_LINK, Fault.CRASH), 2, 6));
    }

    @Test
    void aRewindEndsThoughRepliesOfItsBarrierAreLost() {
        pass(8, true, (crew, injector) -> {
            crew.world.run(15_000);
            Control control = crew.cluster.server(0).running().core().control();
            long published = control.view().published();
            long map = control.view()
                    .clusterState()
                    .latestPlan()
                    .orElseThrow()
                    .map()
                    .number();
            var _ = control.submit(new Command.Rewind(Math.max(0, published - 10)));
            crew.world.run(20);
            injector.loseMessages(0.05, 1000);
            crew.world.run(1000);
            assertThat(control.view().clusterState().isSuperseded(map))
                    .as("the regions were sent back")
                    .isTrue();
            assertThat(crew.world.runUntil(() -> control.view().published() > published, 20_000))
                    .as("the regions have come back")
                    .isTrue();
        });
    }

    @Test
    void serversThatStartFromAnOldViewDoNotWaitForOneThatHasRetired() {
        pass(12, true, (crew, injector) -> {
            crew.world.run(8000);
            injector.inject(Fault.RETIRE_SERVER, crew.cluster.server(4), 0);
            assertThat(crew.world.runUntil(injector::isIdle, 60_000)).isTrue();
            for (var server : crew.cluster.servers()) {
                injector.inject(Fault.LAGGING_REPLICAS, server, 3000);
                injector.inject(Fault.CRASH, server, 100);
            }
            crew.world.run(3000);
        });
    }

    @Test
    void anEmptiedServerRejoinsThoughEveryOtherThatItKnowsHasRetired() {
        Script script = (crew, injector) -> {
            for (int founder = 1; founder <= 2; founder++) {
                for (Fault change : List.of(Fault.ADD_SERVER, Fault.RETIRE_SERVER)) {
                    crew.world.run(8000);
                    injector.inject(change, crew.cluster.server(founder), 0);
                    assertThat(crew.world.runUntil(injector::isIdle, 60_000)).isTrue();
                }
            }
            crew.world.run(8000);
            injector.inject(Fault.EMPTY_DISK, crew.cluster.server(0), 500);
            crew.world.run(3000);
        };
        Simulation.pass(new Scenario(1, 3, 2, 3, false, 20, script));
    }

    /** It has just returned itself, so it has no region, and the others hold two replicas of one of its shards. */
    @Test
    void aReadyServerStaysReadyWhileTwoOthersReturn() {
        pass(10, false, (crew, injector) -> {
            crew.world.run(8000);
            injector.inject(Fault.CRASH, crew.cluster.server(0), 2000);
            crew.world.run(2500);
            assertThat(crew.world.runUntil(() -> crew.cluster.server(0).running() != null, 10_000))
                    .isTrue();
            Core core = crew.cluster.server(0).running().core();
            assertThat(crew.world.runUntil(core::ready, 10_000)).isTrue();
            injector.inject(Fault.CRASH, crew.cluster.server(1), 3500);
            injector.inject(Fault.CRASH, crew.cluster.server(2), 3500);
            for (int millis = 0; millis < 10_000; millis += 20) {
                crew.world.run(20);
                assertThat(core.ready()).as("ready after %d ms", millis).isTrue();
            }
        });
    }

    /** The others have answered before they find the two lost. */
    @Test
    void noStreamWaitsOutItsPatienceForTwoServersThatAllHaveLost() {
        LongStream.range(0, 6)
                .forEach(seed -> Simulation.pass(new Scenario(seed, 7, 2, 3, false, 20, (crew, injector) -> {
                    crew.world.run(8250);
                    List.of(5, 6).forEach(id -> injector.inject(Fault.POWER_CUT, crew.cluster.server(id), 5000));
                    crew.world.run(700);
                    Clients.lookBack(crew, crew.tick() - 1, crew.tick());
                    crew.world.run(5000);
                })));
    }

    /** The failure detector is slow to give up a second server. The ticks of a blackout have no results anywhere. */
    @Test
    void noResumeWaitsForTheVerdictOnASecondSilentServer() {
        for (int apartMillis : List.of(5000, 2500, 0)) {
            Simulation.pass(new Scenario(apartMillis, 7, 2, 3, false, 20, (crew, injector) -> {
                crew.world.run(6000);
                long unsearched = crew.tick() + 1;
                crew.cluster.servers().forEach(server -> injector.inject(Fault.CRASH, server, 3000));
                crew.world.run(12_000);
                injector.inject(Fault.POWER_CUT, crew.cluster.server(6), 8000);
                crew.world.run(apartMillis);
                injector.inject(Fault.PAUSE, crew.cluster.server(5), 4000);
                for (int subscriber = 0; subscriber < 8; subscriber++) {
                    Clients.lookBack(crew, unsearched - 3, unsearched);
                }
                crew.world.run(5000);
            }));
        }
    }

    @Test
    void noResumeWaitsForTheWordOfAServerThatDiedAfterItAnswered() {
        Simulation.pass(new Scenario(1, 9, 2, 3, false, 20, (crew, injector) -> {
            crew.world.run(6000);
            long unsearched = crew.tick() + 1;
            crew.cluster.servers().forEach(server -> injector.inject(Fault.CRASH, server, 3000));
            crew.world.run(12_000);
            injector.inject(Fault.POWER_CUT, crew.cluster.server(8), 8000);
            crew.world.run(2500);
            injector.inject(Fault.PAUSE, crew.cluster.server(7), 4000);
            for (int subscriber = 0; subscriber < 8; subscriber++) {
                Clients.lookBack(crew, unsearched - 3, unsearched);
            }
            crew.world.run(150);
            injector.inject(Fault.CRASH, crew.cluster.server(6), 4000);
            crew.world.run(5000);
        }));
    }

    @Test
    void aGenerationWhoseFoundersRestartBeforeTheyHearOfItIsSucceeded() {
        pass(2, false, (crew, injector) -> {
            crew.world.run(6000);
            injector.inject(Fault.SILENT_SHARD, 35_000);
            while (newestGeneration(crew) == 0 && crew.world.millis() < World.START_MILLIS + 45_000) {
                crew.world.run(0.05);
            }
            crew.cluster.servers().forEach(server -> injector.inject(Fault.CRASH, server, 100));
            assertThat(crew.world.runUntil(() -> newestGeneration(crew) == 2, 45_000))
                    .isTrue();
        });
    }

    @Test
    void aSuccessorThatIsCutOffFromItsStoppingLeaderIsNotElected() {
        Script script = (crew, injector) -> {
            crew.world.run(8000);
            var leader = crew.cluster.server(crew.cluster.consensus.leaderOf(Groups.CONTROL));
            injector.inject(Fault.STOP, leader, 2000);
            crew.world.run(crew.world.spread(1, 500));
            injector.inject(Fault.CUT_LINK, leader, 3000);
            crew.world.run(4000);
        };
        LongStream.range(0, 60).forEach(seed -> Simulation.pass(new Scenario(seed, 3, 3, 3, false, 20, script)));
    }

    @Test
    void aStreamOfAServerThatRetiredWithoutPowerEnds() {
        pass(16, false, (crew, injector) -> {
            crew.world.run(8000);
            var leaver = crew.cluster.server(4);
            injector.inject(Fault.RETIRE_SERVER, leaver, 0);
            crew.world.run(crew.world.spread(10, 6000));
            injector.inject(Fault.POWER_CUT, leaver, crew.world.between(500, 5000));
            crew.world.run(15_000);
        });
    }

    @Test
    void aBugInWhatFollowsAFutureStopsTheServer() {
        Seams garbled = (_, kind, part) -> kind != Peers.class
                ? part
                : Proxy.newProxyInstance(
                        kind.getClassLoader(),
                        new Class<?>[] {kind},
                        (_, method, arguments) ->
                                method.getName().equals("callRepeatable") && arguments[1] == Topic.READ_PATHS
                                        ? CompletableFuture.completedFuture(new byte[0])
                                        : method.invoke(part, arguments));
        Scenario calm = new Scenario(1, 3, 2, 3, false, 20, (crew, _) -> crew.world.run(5000));

        assertThat(Simulation.run(calm, garbled, null).report()).contains("a task threw", "PathAnswer.read");
    }

    private static int newestGeneration(Crew crew) {
        return IntStream.range(0, crew.cluster.config.shards())
                .map(shard -> Groups.generationOf(crew.cluster.consensus.newestOf(shard)))
                .max()
                .orElseThrow();
    }

    private static void pass(int seeds, boolean manual, Script script) {
        LongStream.range(0, seeds).forEach(seed -> Simulation.pass(new Scenario(seed, 5, 3, 3, manual, 20, script)));
    }
}
