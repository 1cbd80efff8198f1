package io.tailwatch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryLoad;
import io.tailwatch.faults.check.Rule;
import io.tailwatch.log.Layout;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.server.Core;
import io.tailwatch.simulation.clients.Crew;
import io.tailwatch.simulation.faults.Fault;
import io.tailwatch.simulation.faults.Injector;
import io.tailwatch.simulation.faults.Reshardings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A tick without a fault may cost no position and no result, so every run also shows that of resharding itself. */
class ReshardingTest {
    /** Runs seeds such as {@code -Dseeds=100-199}. */
    @Test
    void noFaultAtAnyStepBreaksAPromise() {
        Map<String, Integer> ends = new ConcurrentHashMap<>();
        List<Long> failed = SeedsTest.sweep(System.getProperty("seeds", "0-15"), seed -> drawn(seed, ends));
        System.out.println("Reshardings: " + ends);
        assertThat(failed).as("failed seeds").isEmpty();
    }

    private static Scenario drawn(long seed, Map<String, Integer> ends) {
        var random = new SplittableRandom(~seed);
        int servers = random.nextInt(3, 7);
        int faults = random.nextInt(1, 8);
        boolean twice = random.nextInt(16) == 0;
        return new Scenario(
                seed,
                servers,
                random.nextInt(1, 4),
                List.of(1, 2, 3, 3, 6, 6, 12, 12, 18, 24).get(random.nextInt(10)),
                false,
                random.nextInt(8, 25),
                servers >= 6 && random.nextBoolean() ? 3 : 0,
                servers >= 5 && random.nextInt(3) == 0 ? 5 : 3,
                (crew, injector) -> {
                    var reshardings = new Reshardings(crew, injector);
                    for (int left = twice ? 2 : 1; left > 0; left--) {
                        crew.world.run(crew.world.between(4000, 8000));
                        reshardings.awaitOneLayout();
                        int before = crew.cluster.layouts().newest().firstShard();
                        Layout after = reshardings.reshard(crew.world.random().nextInt(2, 6), faults);
                        ends.merge(
                                after.firstShard() == before
                                        ? "ABANDONED"
                                        : after.copy().name(),
                                1,
                                Integer::sum);
                    }
                    crew.world.run(crew.world.spread(2000, 30_000));
                });
    }

    @Test
    void withoutAFaultItCostsNothing() {
        LongStream.of(1, 12, 60)
                .parallel()
                .forEach(window ->
                        Simulation.pass(new Scenario(window, 3, 2, (int) window, false, 20, (crew, injector) -> {
                            crew.world.run(5000);
                            assertThat(new Reshardings(crew, injector)
                                            .reshard(3, 0)
                                            .copy())
                                    .isEqualTo(Layout.Copy.WHOLE);
                            crew.world.run(15_000);
                        })));
    }

    @Test
    void aClusterThatHasGrownReshardsByItselfAndDeletesItsOldShards() {
        Simulation.pass(new Scenario(1, 3, 2, 3, false, 10, (crew, injector) -> {
            grow(crew, injector);
            crew.world.run(70_000);
            assertThat(crew.cluster.layouts().nextShard())
                    .as("with a third more servers")
                    .isEqualTo(2);
            grow(crew, injector);
            var reshardings = new Reshardings(crew, injector);
            reshardings.await("more shards", layouts -> layouts.nextShard() > 2);
            reshardings.awaitOneLayout();
            crew.world.run(3000);

            assertThat(crew.cluster.layouts().newest().count()).isEqualTo(5);
            assertThat(crew.cluster.ids()).noneMatch(id -> crew.cluster.consensus.hasFiles(id, 1));
            crew.cluster.servers().forEach(server -> injector.inject(Fault.CRASH, server, 1000));
            crew.world.run(5000);
        }));
    }

    /** A run waits for no tick that is still open at its end, so only its safety can be judged. */
    @Test
    void soDoesOneWhoseTicksCloseOverAMinuteAfterTheyEnd() {
        List<Layouts> ends = new ArrayList<>();
        var outcome = Simulation.run(new Scenario(1, 3, 2, 3, false, 4, new Scenario.Script() {
            @Override
            public void play(Crew crew, Injector injector) {
                grow(crew, injector);
                grow(crew, injector);
                crew.world.run(170_000);
                ends.add(crew.cluster.layouts());
            }

            @Override
            public Schedule wallClock() {
                return new Schedule(false, 1000, 62_000);
            }
        }));

        assertThat(outcome.broken()).isSubsetOf(Rule.STARVED, Rule.UNAVAILABLE);
        assertThat(ends).singleElement().satisfies(layouts -> {
            assertThat(layouts.abandoned()).isZero();
            assertThat(layouts.lasting().count()).isEqualTo(5);
        });
    }

    @Test
    void stallsThatComeAgainAndAgainDoNotPutItOff() {
        Simulation.pass(new Scenario(1, 3, 2, 3, false, 10, (crew, injector) -> {
            grow(crew, injector);
            grow(crew, injector);
            for (int stall = 0; stall < 6; stall++) {
                crew.world.run(15_000);
                injector.inject(Fault.PAUSE, crew.cluster.server(stall % 5), 1000);
            }

            assertThat(crew.cluster.layouts().nextShard()).isEqualTo(2 + 5);
        }));
    }

    private static void grow(Crew crew, Injector injector) {
        crew.world.run(5000);
        injector.inject(Fault.ADD_SERVER, 0);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/replication/old-shard-away-at-the-cut.md",
            withExceptions = AssertionError.class)
    void anOldShardThatIsAwayAtTheCutGetsAsLongAsAnyOther() {
        List<Layout.Copy> copies = new ArrayList<>();
        Simulation.pass(new Scenario(1, 3, 2, 6, false, 5, (crew, injector) -> {
            crew.world.run(5000);
            crew.world.every(100, () -> {
                if (crew.tick() == crew.cluster.layouts().newest().firstTick() - 2) {
                    injector.silence(crew.cluster.consensus.newestOf(0), 20_000);
                }
            });
            copies.add(new Reshardings(crew, injector).reshard(3, 0).copy());
        }));
        assertThat(copies).containsExactly(Layout.Copy.WHOLE);
    }

    @Test
    void anOldShardThatIsLostAtTheCutCostsResultsButNoLaterPosition() {
        // The window outlasts the wait for the last copies, so later results depend on them.
        Simulation.pass(new Scenario(1, 3, 2, 24, false, 20, (crew, injector) -> {
            crew.world.run(5000);
            crew.world.every(100, () -> {
                if (crew.tick() == crew.cluster.layouts().newest().firstTick() - 2) {
                    injector.silence(crew.cluster.consensus.newestOf(0), 25_000);
                }
            });
            assertThat(new Reshardings(crew, injector).reshard(3, 0).copy()).isEqualTo(Layout.Copy.GIVEN_UP);
            crew.world.run(30_000);
        }));
    }

    @Test
    void aCopyGivesItsRoomBackWhenTheLoadComesNearIt() {
        Simulation.pass(new Scenario(1, 3, 2, 24, false, 10, (crew, injector) -> {
            crew.cluster.server(2).host.heapBytes = 128 << 20;
            injector.inject(Fault.CRASH, crew.cluster.server(2), 1000);
            crew.world.run(20_000);
            Core core = crew.cluster.server(0).running().core();
            crew.world.after(10_000, () -> {
                long count = core.memory().queryLimit().roomFor(Query.MAX_K, QueryLoad.NONE) * 85 / 100;
                // They never start, so only the account sees them.
                List<Query> queries = LongStream.range(1L << 40, (1L << 40) + count)
                        .mapToObj(id -> new Query(id, id, Query.MAX_K, "later", List.of(), 1L << 40, Query.FOREVER))
                        .toList();
                var _ = core.queries()
                        .version()
                        .thenCompose(version -> core.queries().add(queries, version));
            });
            assertThat(new Reshardings(crew, injector).reshard(3, 0)).isEqualTo(Layout.founding(2));
        }));
    }

    @Test
    void aNewShardThatIsLostBeforeTheCutIsAbandonedAtNoCost() {
        Simulation.pass(new Scenario(1, 3, 2, 24, false, 10, (crew, injector) -> {
            crew.world.run(5000);
            // The witness is not told, so every tick counts as calm.
            crew.world.after(10_000, () -> crew.cluster.consensus.silence(crew.cluster.consensus.newestOf(3)));
            assertThat(new Reshardings(crew, injector).reshard(3, 0)).isEqualTo(Layout.founding(2));
            crew.world.run(5000);
        }));
    }
}
