package io.tailwatch.region;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.roads.Point;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Vehicles with hostile lives, and brute force over them. Groups form, move and part, and trips end and start near every period. */
final class FuzzedFleet {
    enum Habit {
        JITTER,
        COPY,
        TRAIL,
        DRIVE,
        FLICKER,
        FLICKER_TOGETHER,
        PARK,
        TELEPORT
    }

    final class Group {
        Habit habit;
        final long[] places = new long[6];
        final long[] lately = new long[8];
        final int[] heading = {1};
        int placeCount;
        int place;
        int radiusDm;
        int speedDm;
        int jumpEvery;

        Group() {
            change();
            Arrays.setAll(places, _ -> roads.anywhere(random));
            Arrays.fill(lately, places[0]);
        }

        void change() {
            habit = random.nextInt(3) == 0 ? Habit.JITTER : pick(Habit.values());
            placeCount = random.nextInt(2, places.length + 1);
            radiusDm = pick(0, 3, 50, 500, 1500, 1500, 4000);
            speedDm = pick(0, 0, 0, 20, 150, 1000);
            jumpEvery = pick(1, 2, 5, window, 2 * window);
        }

        void move() {
            places[0] = roads.drive(places[0], (long) heading[0] * speedDm, random, heading);
            place = random.nextInt(jumpEvery) == 0 ? random.nextInt(placeCount) : place;
            System.arraycopy(lately, 0, lately, 1, lately.length - 1);
            lately[0] = places[0];
        }
    }

    final class Vehicle {
        long id;
        Group group;
        long point;
        int place;
        final int[] heading = {1};
        /** It reports nothing for so many more ticks. */
        int resting;
        /** Its places in the last 2W ticks, or null between trips. */
        long[] trail;

        int silent;
        boolean reported;
        boolean starts;

        VehiclePath path() {
            return new VehiclePath(id, Arrays.copyOfRange(trail, window, 2 * window), silent);
        }
    }

    record Match(long score, long vehicle, int silent, int lag) {}

    final FuzzedRoads roads;
    final int window;
    final List<Vehicle> vehicles = new ArrayList<>();
    final Map<Long, Vehicle> byId = new HashMap<>();
    final int riders;
    long tick;

    private final SplittableRandom random;
    private final List<Group> groups = new ArrayList<>();
    private final int calm;
    private final int riderLife;
    private final int restlessRiders;
    private final int missPercent;
    private final int[] spare = {1};

    FuzzedFleet(FuzzedRoads roads, int window, int size, int riders, SplittableRandom random) {
        this.roads = roads;
        this.window = window;
        this.riders = riders;
        this.random = random;
        tick = pick(0L, 3L, 1_800_000_003L, (1L << 31) - 20, (1L << 32) - 30) - 1;
        calm = pick(1, 2, 5, 20, 200) * (window + 5);
        riderLife = pick(window / 2 + 4, window + 10, 3 * window + 10);
        restlessRiders = pick(1, 2, riders);
        missPercent = pick(0, 0, 5, 40);
        for (int i = pick(1, 2, 3, 6, 12); i > 0; i--) {
            groups.add(new Group());
        }
        int latePercent = pick(0, 0, 30, 70);
        while (vehicles.size() < size) {
            Vehicle vehicle = new Vehicle();
            vehicle.id = random.nextInt(10) == 0 ? random.nextLong(1L << 62) : random.nextInt(4 * size);
            vehicle.group = groups.get(random.nextBoolean() ? 0 : random.nextInt(groups.size()));
            vehicle.point = roads.anywhere(random);
            vehicle.resting = random.nextInt(100) < latePercent ? random.nextInt(1, 4) * (window + 3) : 0;
            if (byId.putIfAbsent(vehicle.id, vehicle) == null) {
                vehicles.add(vehicle);
            }
        }
    }

    @SafeVarargs
    final <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** Mostly just long enough to end a trip, or just too short. */
    private int gap() {
        return Math.max(
                1,
                random.nextInt(4) == 0 ? random.nextInt(2 * window + 2) : window + random.nextInt(-2, 4 + window / 3));
    }

    private void upset() {
        Group group = groups.get(random.nextInt(groups.size()));
        Group other = groups.get(random.nextInt(groups.size()));
        int percent = pick(10, 30, 60, 95, 100);
        int gap = gap();
        int kind = random.nextInt(6);
        switch (kind) {
            case 0 -> group.change();
            case 1 -> group.places[0] = random.nextBoolean() ? other.places[0] : roads.anywhere(random);
            default -> {
                for (Vehicle vehicle : vehicles) {
                    if ((vehicle.group == group || kind == 5) && random.nextInt(100) < percent) {
                        vehicle.group = kind == 2 ? other : vehicle.group;
                        vehicle.resting = kind == 2 ? vehicle.resting : kind == 3 ? gap() : gap;
                    }
                }
            }
        }
    }

    void step() {
        tick++;
        if (random.nextInt(calm) < 3) {
            upset();
        }
        groups.forEach(Group::move);
        for (int i = 0; i < vehicles.size(); i++) {
            Vehicle vehicle = vehicles.get(i);
            int life = i < restlessRiders ? riderLife : 4 * calm;
            vehicle.resting = vehicle.resting == 0 && random.nextInt(life) == 0 ? gap() : vehicle.resting;
            vehicle.group = random.nextInt(i < riders ? 6 * window + 20 : 8 * calm) == 0
                    ? groups.get(random.nextInt(groups.size()))
                    : vehicle.group;
            if (vehicle.trail == null && i >= riders && random.nextInt(4 * window) == 0) {
                long id = random.nextLong(4L * vehicles.size() + tick % 1000 * 10);
                vehicle.id = byId.putIfAbsent(id, vehicle) == null ? id : vehicle.id;
            }
            vehicle.point = next(vehicle, i);
            vehicle.reported = vehicle.resting == 0 && random.nextInt(100) >= missPercent;
            vehicle.resting = Math.max(0, vehicle.resting - 1);
            record(vehicle, random.nextInt(20 * calm) == 0 ? roads.anywhere(random) : vehicle.point);
        }
    }

    private long next(Vehicle vehicle, int seat) {
        Group group = vehicle.group;
        vehicle.place = random.nextInt(group.jumpEvery) == 0 ? random.nextInt(group.placeCount) : vehicle.place;
        return switch (group.habit) {
            case JITTER -> near(group.places[0], group.radiusDm);
            case COPY -> group.places[group.jumpEvery > 5 ? 0 : group.place];
            case TRAIL -> near(group.lately[seat % group.lately.length], group.radiusDm / 10);
            case DRIVE ->
                roads.drive(vehicle.point, (long) vehicle.heading[0] * random.nextInt(300), random, vehicle.heading);
            case FLICKER -> near(group.places[vehicle.place], group.radiusDm);
            case FLICKER_TOGETHER -> near(group.places[group.place], group.radiusDm);
            case PARK -> vehicle.point;
            case TELEPORT -> random.nextInt(group.jumpEvery) == 0 ? roads.anywhere(random) : vehicle.point;
        };
    }

    private long near(long point, int radiusDm) {
        return roads.drive(point, random.nextInt(-radiusDm, radiusDm + 1), random, spare);
    }

    private void record(Vehicle vehicle, long point) {
        vehicle.starts = vehicle.trail == null && vehicle.reported;
        if (vehicle.starts) {
            vehicle.trail = new long[2 * window];
            Arrays.fill(vehicle.trail, point);
        }
        vehicle.silent = vehicle.reported ? 0 : vehicle.silent + 1;
        if (vehicle.silent >= window) {
            vehicle.trail = null;
        }
        if (vehicle.trail != null) {
            System.arraycopy(vehicle.trail, 1, vehicle.trail, 0, 2 * window - 1);
            vehicle.trail[2 * window - 1] = vehicle.reported ? point : vehicle.trail[2 * window - 1];
        }
    }

    Query query(long id, int mostK, int trailPercent) {
        long rider = vehicles.get(random.nextInt(riders)).id;
        List<Long> exclude = new ArrayList<>();
        for (int i = pick(0, 0, 0, 1, 3); i > 0; i--) {
            exclude.add(vehicles.get(random.nextInt(vehicles.size())).id);
        }
        Measure measure = random.nextInt(100) < trailPercent ? Measure.TRAIL : Measure.SAME_TICK;
        return new Query(
                id,
                rider,
                Math.min(mostK, pick(1, 2, 3, 3, 10, 10, 100)),
                "feed",
                exclude,
                Query.AT_ONCE,
                Query.FOREVER,
                measure);
    }

    /** By the measure {@code same_tick}. */
    long score(long rider, long vehicle) {
        long[] one = byId.get(rider).trail;
        long[] other = byId.get(vehicle).trail;
        return IntStream.range(window, 2 * window)
                .mapToLong(at -> roads.between(one[at], other[at]))
                .sum();
    }

    /** The k best of the live vehicles. */
    List<Match> best(Query query) {
        long[] rider = byId.get(query.rider()).trail;
        boolean trail = query.measure() == Measure.TRAIL;
        TreeSet<Match> best =
                new TreeSet<>(Comparator.comparingLong(Match::score).thenComparingLong(Match::vehicle));
        for (Vehicle vehicle : vehicles) {
            if (vehicle.trail == null
                    || vehicle.id == query.rider()
                    || query.exclude().contains(vehicle.id)) {
                continue;
            }
            long limit = best.size() == query.k() ? best.last().score : trail ? 1000L * window : Long.MAX_VALUE;
            long score = 0;
            int lag = 0;
            for (int at = 2 * window - 1; at >= window && score <= limit; at--) {
                long least = Long.MAX_VALUE;
                for (int back = 0; back <= (trail ? window : 0); back++) {
                    long way = back > 0 && rider[at - back] == rider[at - back + 1]
                            ? least
                            : roads.between(rider[at - back], vehicle.trail[at]);
                    lag = way < least && at == 2 * window - 1 ? back : lag;
                    least = Math.min(least, way);
                }
                score += least;
            }
            if (score <= limit
                    && best.add(new Match(score, vehicle.id, vehicle.silent, lag))
                    && best.size() > query.k()) {
                best.removeLast();
            }
        }
        return List.copyOf(best);
    }

    static List<Match> matches(long[] vehicles, long[] scores, int[] silences, int[] lags) {
        List<Match> matches = new ArrayList<>();
        for (int i = 0; i < vehicles.length; i++) {
            matches.add(new Match(scores[i], vehicles[i], silences[i], lags.length > 0 ? lags[i] : 0));
        }
        return matches;
    }

    PositionBatch batch() {
        List<Vehicle> sent =
                vehicles.stream().filter(vehicle -> vehicle.reported).toList();
        return new PositionBatch(
                tick,
                sent.stream().mapToLong(vehicle -> vehicle.id).toArray(),
                sent.stream()
                        .mapToInt(vehicle -> roads.graph.edgeId(Point.edge(vehicle.trail[2 * window - 1])))
                        .toArray(),
                sent.stream()
                        .mapToInt(vehicle -> Point.offset(vehicle.trail[2 * window - 1]))
                        .toArray());
    }
}
