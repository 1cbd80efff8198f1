package io.tailwatch.benchmarks.meaning;

import io.tailwatch.benchmarks.rig.ShardSet;
import io.tailwatch.client.RideEvidence;
import io.tailwatch.client.Sighting;
import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Prints how often a wandering tail is found, by one list and by counting lists, and how long strangers stay listed. The
 * arguments are a graph folder, a scenario in which riders keep their ids, the numbers of vehicles and riders, and a seed.
 * With a {@link PhoneTicks.Sending} after those the positions come from phones, whose uploads {@code overlap} if that word follows.
 */
public final class TailBenchmark {
    private static final Window WINDOW = new Window(60);
    private static final Followers FOLLOWERS = new Followers(2, 20, 45, Followers.Manner.WANDERING_TAIL);

    /** By then no window holds a tail's start beside its rider. */
    private static final int COUNT_FROM = 120;

    private static final List<Integer> MINUTES = List.of(1, 2, 5);

    /** A vehicle that is listed for this part of the time has stayed. */
    private static final double STAYED = 0.8;

    /** The follower's ranks count from 0, and are -1 where it is absent. */
    private record Outcome(
            boolean downtown,
            boolean followed,
            int sameTickRank,
            int trailRank,
            int countedRank,
            boolean followerStayed,
            boolean strangerStayed) {}

    private TailBenchmark() {}

    public static void main(String[] args) {
        if (args.length < 5 || args.length > 7) {
            System.err.println("usage: TailBenchmark GRAPH_FOLDER SCENARIO VEHICLES RIDERS SEED [SENDING [overlap]]");
            System.exit(2);
        }
        RoadIndex roads = RoadIndexes.open(Path.of(args[0]));
        Traffic traffic = new Traffic(
                roads.graph(),
                Scenario.valueOf(args[1]),
                Integer.parseInt(args[2]),
                Integer.parseInt(args[3]),
                Long.parseLong(args[4]),
                FOLLOWERS);
        PhoneTicks phones = args.length == 5
                ? null
                : new PhoneTicks(
                        roads.graph(),
                        traffic::next,
                        PhoneTicks.Sending.valueOf(args[5]),
                        args.length == 7,
                        Long.parseLong(args[4]));
        Engine engine = new PredictingEngine(roads, WINDOW);
        engine.keepAtMost(Runtime.getRuntime().maxMemory() / 3);
        long[] riders = traffic.riders();
        List<Watched> rides = IntStream.range(0, riders.length)
                .mapToObj(i -> new Watched(engine, riders[i], traffic.followerOf(i), traffic.startsDowntown(i)))
                .toList();
        ShardSet shard = new ShardSet(roads, WINDOW, 1);
        PathRoster roster = new PathRoster(WINDOW, 1, 0);
        System.out.println(
                "| Riders | Minutes | Followed | Same tick, top 10 | Trail, top 10 | Counted, first | Counted, top 3"
                        + " | Follower stayed | Unfollowed, a stranger stayed |");
        for (int tick = 0; tick < COUNT_FROM + 60 * MINUTES.getLast(); tick++) {
            shard.close(phones == null ? traffic.next(tick) : phones.close(tick));
            RegionView everything = new RegionView(tick, WINDOW.epochOf(tick), RegionMap.even(1, new int[] {0}));
            engine.beginLoad(tick, Workers.INLINE);
            roster.apply(everything, shard.replies(roster, everything), engine, Workers.INLINE);
            engine.endLoad(Workers.INLINE);
            long now = tick;
            rides.parallelStream().forEach(ride -> ride.advance(now));
            int counted = tick + 1 - COUNT_FROM;
            if (counted % 60 == 0 && MINUTES.contains(counted / 60)) {
                List<Outcome> outcomes = rides.parallelStream()
                        .map(ride -> ride.outcome(counted))
                        .toList();
                print("Downtown", counted / 60, those(outcomes, Outcome::downtown));
                print("Elsewhere", counted / 60, those(outcomes, each -> !each.downtown()));
                print("All", counted / 60, outcomes);
            }
        }
        if (phones != null) {
            System.out.println(phones);
        }
    }

    private static void print(String place, int minutes, List<Outcome> outcomes) {
        List<Outcome> followed = those(outcomes, Outcome::followed);
        System.out.printf(
                "| %s | %d | %d | %.1f%% | %.1f%% | %.1f%% | %.1f%% | %.1f%% | %.1f%% |%n",
                place,
                minutes,
                followed.size(),
                percent(followed, each -> each.sameTickRank() >= 0),
                percent(followed, each -> each.trailRank() >= 0),
                percent(followed, each -> each.countedRank() == 0),
                percent(followed, each -> each.countedRank() >= 0 && each.countedRank() < 3),
                percent(followed, Outcome::followerStayed),
                percent(those(outcomes, each -> !each.followed()), Outcome::strangerStayed));
    }

    private static List<Outcome> those(List<Outcome> outcomes, Predicate<Outcome> test) {
        return outcomes.stream().filter(test).toList();
    }

    private static double percent(List<Outcome> outcomes, Predicate<Outcome> test) {
        return 100.0 * those(outcomes, test).size() / outcomes.size();
    }

    /** One rider's query and its subscriber. */
    private static final class Watched {
        private final Engine engine;
        private final long rider;
        private final long follower;
        private final boolean downtown;
        private final Watch watch;
        private final RideEvidence evidence = new RideEvidence();
        private final long[] trail = new long[2 * WINDOW.size()];
        private int slot = Engine.ABSENT;
        private long[] listed = {};

        Watched(Engine engine, long rider, long follower, boolean downtown) {
            this.engine = engine;
            this.rider = rider;
            this.follower = follower;
            this.downtown = downtown;
            watch = engine.watchTrail(Query.DEFAULT_K, new long[] {rider});
        }

        void advance(long tick) {
            boolean isNewTrip = slot == Engine.ABSENT;
            slot = engine.slotOf(rider);
            listed = new long[0];
            if (slot == Engine.ABSENT) {
                return;
            }
            System.arraycopy(trail, 1, trail, 0, trail.length - 1);
            Arrays.fill(
                    trail,
                    isNewTrip ? 0 : trail.length - 1,
                    trail.length,
                    engine.path(slot).points()[WINDOW.size() - 1]);
            if (tick >= COUNT_FROM) {
                Matches found = watch.search(trail, Watch.NO_LIMIT);
                listed = found.vehicles();
                evidence.add(new Result(
                        0, tick, Status.EXACT, 0, listed, found.scoresDm(), found.silentTicks(), found.lagTicks()));
            }
        }

        Outcome outcome(int ticks) {
            List<Sighting> seen = evidence.longestFirst();
            List<Sighting> stayed = seen.stream()
                    .filter(each -> (double) each.ticksListed() >= STAYED * ticks)
                    .toList();
            return new Outcome(
                    downtown,
                    follower != Traffic.NO_FOLLOWER,
                    slot == Engine.ABSENT ? -1 : sameTickRank(),
                    rankIn(listed),
                    rankIn(seen.stream().mapToLong(Sighting::vehicle).toArray()),
                    stayed.stream().anyMatch(each -> each.vehicle() == follower),
                    stayed.stream().anyMatch(each -> each.vehicle() != follower));
        }

        private int sameTickRank() {
            Watch plain = engine.watch(Query.DEFAULT_K, new long[] {rider});
            int rank = rankIn(plain.search(slot, Watch.NO_LIMIT).vehicles());
            plain.close();
            return rank;
        }

        private int rankIn(long[] vehicles) {
            return LongArrayList.wrap(vehicles).indexOf(follower);
        }
    }
}
