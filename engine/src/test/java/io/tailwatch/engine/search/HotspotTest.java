package io.tailwatch.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.prediction.Predictor;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.WrongPlace;
import io.tailwatch.simulator.oracle.Oracle;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Thousands of phones on one spot, as it fills the window, stays and breaks up. */
class HotspotTest {
    private static final RoadIndex TOWN = RoadIndexes.build(CityGenerator.generate(3000, 1));
    private static final int VEHICLES = 6000;
    private static final int WINDOW = 16;

    private static Traffic traffic(int seed, double radius, double speed) {
        WrongPlace place = new WrongPlace(80, 80, 500, radius, speed, 3, 40);
        return new Traffic(TOWN.graph(), Scenario.WRONG_PLACE, VEHICLES, 12, seed, Followers.DEFAULT, 0, place);
    }

    @ParameterizedTest
    @CsvSource({"1, 150, 0", "2, 400, 0", "3, 10, 0", "4, 100, 0", "5, 20, 9"})
    void equalsTheOracle(int seed, double radius, double speed) {
        Traffic traffic = traffic(seed, radius, speed);
        new Trial(TOWN, WINDOW, traffic.riders(), seed).run(62, traffic::next);
    }

    /** Its riders jump as it forms and breaks up, and with a negative reach nothing takes them out of the forest. */
    @ParameterizedTest
    @CsvSource({"1, 150, 0", "2, 10, 0", "3, 20, 9"})
    void equalsTheOracleInTheForest(int seed, double radius, double speed) {
        Traffic traffic = traffic(seed, radius, speed);
        new Trial(TOWN, WINDOW, traffic.riders(), seed, true).run(62, traffic::next);
    }

    /** Every tick, a tenth of the phones change region. Reading each newcomer's window would take thousands. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void phonesThatKeepArrivingCostFewDistances(boolean inTheForest) {
        Traffic traffic = traffic(6, 150, 0);
        TwoRegions regions = new TwoRegions(TOWN, WINDOW, inTheForest ? -1 : Predictor.FARTHEST_DM, Long.MAX_VALUE);
        Engine engine = regions.engine(0);
        long[] riders = traffic.riders();
        LongSet staying = LongSet.of(riders);
        List<Watch> watches = Arrays.stream(riders)
                .mapToObj(rider -> engine.watch(10, new long[] {rider}))
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        int settledTick = 30;
        int ticks = 10;
        long lookups = 0;
        for (int tick = 0; tick < settledTick + ticks; tick++) {
            lookups = tick == settledTick ? engine.lookups() : lookups;
            regions.advance(traffic.next(tick), _ -> false);
            regions.migrate(vehicle -> !staying.contains(vehicle) && random.nextInt(10) == 0);
            IntStream.range(0, riders.length)
                    .filter(i -> regions.owner(riders[i]) == 0)
                    .forEach(i -> watches.get(i).search(engine.slotOf(riders[i]), Watch.NO_LIMIT));
            engine.plan(Workers.INLINE, () -> false);
        }
        assertThat((engine.lookups() - lookups) / ticks / riders.length).isLessThan(VEHICLES / 20);
    }

    @Test
    void aRiderAmongTensOfThousandsIsCostlyThoughItIsPredicted() {
        WrongPlace place = new WrongPlace(100, 100, 500, 150, 0, 6, 40);
        Traffic traffic = new Traffic(TOWN.graph(), Scenario.WRONG_PLACE, 60_000, 12, 6, Followers.DEFAULT, 0, place);
        TwoRegions regions = new TwoRegions(TOWN, WINDOW);
        Engine engine = regions.engine(0);
        long[] riders = traffic.riders();
        List<Watch> watches = Arrays.stream(riders)
                .mapToObj(rider -> engine.watch(10, new long[] {rider}))
                .toList();
        long[] costly = new long[32];
        for (int tick = 0; tick < costly.length; tick++) {
            regions.advance(traffic.next(tick), _ -> false);
            IntStream.range(0, riders.length)
                    .filter(i -> regions.owner(riders[i]) == 0)
                    .forEach(i -> watches.get(i).search(engine.slotOf(riders[i]), Watch.NO_LIMIT));
            costly[tick] =
                    watches.stream().filter(watch -> watch.extraNanos() > 0).count();
        }

        assertThat(costly[5]).isLessThan(3);
        assertThat(costly[31]).isGreaterThan(3);
    }

    @Test
    void ridersShareItFromManyThreadsAndReadFewDistances() {
        Traffic traffic = traffic(6, 150, 0);
        TwoRegions regions = new TwoRegions(TOWN, WINDOW);
        Engine engine = regions.engine(0);
        Oracle oracle = new Oracle(TOWN.graph(), WINDOW);
        long[] riders = traffic.riders();
        List<Watch> watches = Arrays.stream(riders)
                .mapToObj(rider -> engine.watch(10, new long[] {rider}))
                .toList();
        int settledTick = 32;
        int ticks = 10;
        long lookups = 0;
        for (int tick = 0; tick < settledTick + ticks; tick++) {
            lookups = tick == settledTick ? engine.lookups() : lookups;
            PositionBatch batch = traffic.next(tick);
            oracle.add(batch);
            regions.advance(batch, _ -> false);
            int[] live = IntStream.range(0, riders.length)
                    .filter(i -> regions.owner(riders[i]) == 0)
                    .toArray();
            List<long[]> found = Arrays.stream(live)
                    .parallel()
                    .mapToObj(i -> watches.get(i)
                            .search(engine.slotOf(riders[i]), Watch.NO_LIMIT)
                            .vehicles())
                    .toList();
            for (int i = 0; i < live.length; i++) {
                Query query = new Query(i, riders[live[i]], 10, "", List.of(), 0, Query.FOREVER);
                assertThat(found.get(i)).isEqualTo(oracle.answer(query, tick).vehicles());
            }
        }
        assertThat((engine.lookups() - lookups) / ticks / riders.length).isLessThan(VEHICLES / 20);
    }
}
