package io.tailwatch.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.prediction.Predictor;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Drives two regions as awkwardly as {@link Engine} and {@link Watch} allow, and holds every answer to the oracle:
 * searches are skipped and repeated, limits wander, plans are skipped or hurried, and paths change sides.
 */
final class Trial {
    private record Match(long score, long vehicle) {}

    private record Watched(Query query, Watch[] watches) {}

    private static final int[] KS = {10, 1, 3, 100, 10, 30};
    private static final int SHARERS = 5;

    private final TwoRegions regions;
    private final Oracle oracle;
    private final SplittableRandom random;
    private final List<Watched> watched = new ArrayList<>();
    private int checked;
    private boolean alwaysHurried;

    Trial(RoadIndex roads, int window, long[] riders, long seed) {
        this(roads, window, riders, seed, false);
    }

    Trial(RoadIndex roads, int window, long[] riders, long seed, boolean forestOnly) {
        // Some have room for only a few of their watches.
        regions = new TwoRegions(
                roads, window, forestOnly ? -1 : Predictor.FARTHEST_DM, seed % 5 == 4 ? 30_000 : Long.MAX_VALUE);
        oracle = new Oracle(roads.graph(), window);
        random = new SplittableRandom(seed);
        // The last queries share trackers with the first: one at the same k, and the rest at others.
        for (int id = 0; id <= riders.length + SHARERS; id++) {
            int i = id % riders.length;
            long other = riders[(i + 1) % riders.length];
            int k = KS[(i + Math.max(0, id - riders.length)) % KS.length];
            Query query = new Query(id, riders[i], k, "", List.of(other), 0, Query.FOREVER);
            long[] leftOut = {riders[i], other};
            watched.add(new Watched(query, new Watch[] {
                regions.engine(0).watch(query.k(), leftOut), regions.engine(1).watch(query.k(), leftOut)
            }));
        }
    }

    /** As under a lasting overload. */
    Trial withNoPause() {
        alwaysHurried = true;
        return this;
    }

    void run(int ticks, LongFunction<PositionBatch> positions) {
        for (long tick = 0; tick < ticks; tick++) {
            PositionBatch batch = positions.apply(tick);
            oracle.add(batch);
            regions.advance(batch, _ -> random.nextInt(4) == 0);
            Map<Query, Result> truths = new HashMap<>();
            checkAll(tick, truths);
            if (random.nextInt(4) == 0) {
                int percent = random.nextInt(8) == 0 ? 40 : 2;
                regions.migrate(_ -> random.nextInt(100) < percent);
            }
            plan();
            if (random.nextInt(5) == 0) {
                regions.migrate(_ -> random.nextInt(50) == 0);
                checkAll(tick, truths);
                plan();
            }
        }
        assertThat(checked).isGreaterThan(ticks);
    }

    private void plan() {
        for (int region = 0; region < 2; region++) {
            int patience = random.nextInt(5) == 0 ? random.nextInt(4) : Integer.MAX_VALUE;
            AtomicInteger asked = new AtomicInteger();
            if (random.nextInt(8) > 0) {
                regions.engine(region).plan(Workers.INLINE, () -> alwaysHurried || asked.getAndIncrement() >= patience);
            }
        }
    }

    private void checkAll(long tick, Map<Query, Result> truths) {
        expectSome();
        for (Watched each : watched) {
            boolean resting = each.query.id() % 3 == 2 && (tick % 30 > 17 || random.nextInt(3) == 0);
            if (!resting) {
                check(each, truths.computeIfAbsent(each.query, query -> oracle.answer(query, tick)));
            }
        }
    }

    /** Announces searches, whether or not they follow. */
    private void expectSome() {
        for (int region = 0; region < 2; region++) {
            int side = region;
            regions.engine(region)
                    .expect(watched.stream()
                            .filter(_ -> random.nextInt(4) > 0)
                            .map(each -> each.watches[side])
                            .toList());
        }
    }

    private void check(Watched each, Result truth) {
        int home = regions.owner(each.query.rider());
        assertThat(home < 0).isEqualTo(truth.status() == Status.NO_PATH);
        if (home < 0) {
            return;
        }
        List<Match> wanted = matches(truth.vehicles(), truth.scoresDm());
        long limit = limit(truth.scoresDm());
        Engine engine = regions.engine(home);
        int slot = engine.slotOf(each.query.rider());
        Matches local = each.watches[home].search(slot, limit);
        long remoteLimit = local.size() == each.query.k() ? local.scoresDm()[local.size() - 1] : limit;
        Matches remote = each.watches[1 - home].search(engine.path(slot).points(), remoteLimit);

        Comparator<Match> bestFirst = Comparator.comparingLong(Match::score).thenComparingLong(Match::vehicle);
        List<Match> found = new ArrayList<>();
        for (Matches part : List.of(local, remote)) {
            assertThat(part.size()).isLessThanOrEqualTo(each.query.k());
            assertThat(matches(part.vehicles(), part.scoresDm())).isSortedAccordingTo(bestFirst);
            Engine holder = regions.engine(part.equals(local) ? home : 1 - home);
            assertThat(part.silentTicks())
                    .isEqualTo(Arrays.stream(part.vehicles())
                            .mapToInt(vehicle -> holder.silentTicks(holder.slotOf(vehicle)))
                            .toArray());
            found.addAll(matches(part.vehicles(), part.scoresDm()));
        }
        assertThat(found.stream().sorted(bestFirst).limit(each.query.k()).toList())
                .as("query %d at tick %d under %d", truth.query(), truth.tick(), limit)
                .isEqualTo(wanted.stream().filter(match -> match.score <= limit).toList());
        assertThat(engine.silentTicks(slot)).isEqualTo(truth.riderSilentTicks());
        checked++;
    }

    /** Mostly none; otherwise on, just under or well above one of the true scores. */
    private long limit(long[] scores) {
        if (scores.length == 0 || random.nextInt(3) > 0) {
            return Watch.NO_LIMIT;
        }
        long score = scores[random.nextInt(scores.length)];
        return new long[] {score, Math.max(0, score - 1), 2 * score}[random.nextInt(3)];
    }

    private static List<Match> matches(long[] vehicles, long[] scores) {
        return IntStream.range(0, vehicles.length)
                .mapToObj(i -> new Match(scores[i], vehicles[i]))
                .toList();
    }
}
