package io.tailwatch.simulator;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Ride.Hardship;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The traffic of one {@link Area}.
 *
 * <p>Vehicles have places in this order: riders, followers, parked vehicles, everyone else. The last group's trips
 * end, each as another vehicle's starts at the same spot, and in some scenarios so do the riders'.
 */
final class LocalTraffic {
    /** Its ids leave this remainder, which keeps them apart from the other areas'. */
    record Ids(int remainder, int modulus) {}

    private static final int MEAN_TRIP_TICKS = 1200;
    private static final int MEAN_ROTATION_TICKS = 2400;
    /** The vehicles that take turns in one place, so that those who ended a trip come back later. */
    private static final int TURNS = 15;

    private static final int FEATURE_SPREAD_TICKS = 10;
    private static final int VENUE_NODES = 30;
    private static final int RARE = 50;
    private static final int RIDERS_PER_TELEPORT = 250;
    private static final int FEATURE_PERIOD_TICKS = 150;
    private static final int DEVICES_PER_TWIN = 47;
    private static final int SPLIT_TICKS = 59;

    private final Area area;
    private final Ids idClass;
    private final Scenario scenario;
    private final Followers followers;
    private final SplittableRandom random;
    private final Geography places;
    private final @Nullable Countryside countryside;
    private final @Nullable Flicker flicker;
    private final @Nullable Canyons canyons;
    private final @Nullable MisledDistrict misled;
    private final @Nullable Nightlife nightlife;
    private final Fleet fleet;
    private final Telemetry telemetry;
    private final RoadGraph graph;
    private final Timetable timetable;
    private final IntPredicate inhabited;
    private final int queries;
    private final int riderCount;
    private final int followerCount;
    private final int firstOrdinary;
    private final long[] ids;
    private final int[] turns;
    private final int[] nextRideTick;
    private final boolean[] startsDowntown;
    private final int[] firstEdgeIds;
    /** Where the followed riders were, by [step modulo the longest lag + 1][follower]. */
    private final long[][] trails;

    /** By follower, unless they are shadows. */
    private final Tail[] tails;

    private final long[] positions;
    private final long parkingSpot;
    private int[] hotSpot = {};
    private int shiftTree;
    private long step;

    LocalTraffic(
            Area area, Scenario scenario, int vehicles, int queries, Followers followers, int variant, Ids idClass) {
        this.area = area;
        this.idClass = idClass;
        graph = area.graph();
        long seed = area.seed();
        this.scenario = scenario;
        this.followers = followers;
        this.queries = queries;
        SplittableRandom city = new SplittableRandom(seed);
        random = variant == 0 ? city : new SplittableRandom(seed + ((long) variant << 32));
        riderCount = Math.min(queries, vehicles);
        followerCount = Math.min(Math.ceilDiv(riderCount, followers.oneRiderIn()), vehicles - riderCount);
        // Even a small fleet gets enough parked vehicles to tie beyond the tenth place.
        int parked = Math.max(vehicles / 400 - riderCount / RARE, Math.min(vehicles / 5, 30));
        firstOrdinary =
                Math.min(vehicles, riderCount + followerCount + (scenario == Scenario.PARKED_TIES ? parked : 0));
        ids = new long[vehicles];
        turns = new int[vehicles];
        Arrays.setAll(ids, place -> idOf(place, 0));
        timetable = new Timetable(scenario, area, new SplittableRandom(seed + variant).nextLong());
        nextRideTick = new int[riderCount];
        Arrays.setAll(nextRideTick, rider -> timetable.ticks(rider, 0));
        startsDowntown = new boolean[riderCount];
        trails = new long[followers.maxLagTicks() + 1][followerCount];
        positions = new long[vehicles];
        telemetry = new Telemetry(graph, scenario, vehicles, city.split());

        places = new Geography(graph);
        int parkedEdge = graph.arcEdge(graph.firstArc(places.nodeAt(0.05)));
        parkingSpot = Telemetry.position(graph.edgeId(parkedEdge), graph.lengthDm(parkedEdge) / 2);
        countryside = hasLonelyRiders() ? Countryside.of(graph, places) : null;
        inhabited = countryside == null ? area.destinations() : countryside::inhabited;
        SplittableRandom routes = city.split();
        fleet = new Fleet(
                graph,
                area.isMotorway(),
                scenario == Scenario.SHORT_ROUTES,
                vehicles,
                inhabited,
                routes,
                variant == 0 ? routes : random.split());
        fleet.spreadOverCity(firstOrdinary, vehicles);
        if (area.isMotorway()) {
            fleet.spreadOverCity(0, riderCount);
        } else {
            settleRiders();
        }
        addFeature();
        nightlife = scenario == Scenario.COUNTRY_NIGHT && !area.isMotorway()
                ? new Nightlife(graph, places, fleet, riderCount, new SplittableRandom(seed))
                : null;
        boolean flickers = scenario.has(Scenario.FLICKER);
        int[] homes = IntStream.range(0, vehicles)
                .map(place -> fleet.nodeAhead(leaderOf(place)))
                .toArray();
        flicker = flickers ? new Flicker(graph, homes, riderCount, places.nodeAt(0), inhabited, random.split()) : null;
        canyons = flickers ? new Canyons(graph, places.downtown(), random.split()) : null;
        WrongPlace wrongPlace = area.event();
        misled = wrongPlace != null
                ? new MisledDistrict(graph, places, inhabited, wrongPlace, new SplittableRandom(seed), random.split())
                : null;
        if (misled != null) {
            misled.chooseRiders(riderCount, fleet::nodeAhead);
        }
        tails = new Tail[followers.manner() == Followers.Manner.SHADOW ? 0 : followerCount];
        Arrays.setAll(
                tails,
                follower -> new Tail(
                        graph,
                        followers.lagTicks(follower),
                        followers.manner() == Followers.Manner.WANDERING_TAIL,
                        position(follower * followers.oneRiderIn()),
                        random.split()));
        // Followers need a trail to be on at the first tick.
        for (step = -followers.maxLagTicks(); step < 0; step++) {
            for (int rider = 0; rider < riderCount; rider++) {
                fleet.drive(rider);
            }
            recordTrails();
        }
        Arrays.setAll(positions, this::position);
        shareCars();
        firstEdgeIds = IntStream.range(0, riderCount)
                .map(rider -> Telemetry.edgeId(positions[rider]))
                .toArray();
    }

    private boolean hasLonelyRiders() {
        return !area.isMotorway() && (scenario == Scenario.COUNTRYSIDE || scenario.has(Scenario.LONELY));
    }

    private boolean hasRushHour() {
        return scenario == Scenario.RUSH_HOUR || (scenario == Scenario.COUNTRY_DAY && !area.isMotorway());
    }

    /** Whether this rider starts downtown, and leaves it in the rush hour. */
    private boolean commutes(int rider) {
        return hasRushHour() && (scenario == Scenario.RUSH_HOUR ? isFeatured(rider) : rider % 5 == 2);
    }

    private boolean hasJumps() {
        return scenario == Scenario.TELEPORTS || scenario == Scenario.MASS_JUMP;
    }

    private void settleRiders() {
        boolean rush = scenario == Scenario.RUSH_HOUR;
        for (int rider = 0; rider < riderCount; rider++) {
            double share;
            do {
                share = drawHome(rider);
            } while (!commutes(rider) && !inhabited.test(places.nodeAt(share)));
            startsDowntown[rider] = share < Geography.DOWNTOWN_SHARE && (rush || !isFeatured(rider));
            fleet.settle(rider, places.nodeAt(share));
        }
    }

    /** A place for {@link Geography#nodeAt}. */
    private double drawHome(int rider) {
        if (scenario != Scenario.RUSH_HOUR && !commutes(rider)) {
            // Squaring puts half of the riders in the inner quarter of the city, and 14% downtown.
            double draw = random.nextDouble();
            return draw * draw;
        }
        double draw = random.nextDouble(commutes(rider) ? 0 : StrictMath.cbrt(Geography.DOWNTOWN_SHARE), 1);
        return draw * draw * draw * (commutes(rider) ? Geography.DOWNTOWN_SHARE : 1);
    }

    private void addFeature() {
        int[] featured = IntStream.range(0, riderCount).filter(this::isFeatured).toArray();
        if (hasRushHour()) {
            shiftTree = fleet.addTree(RouteTree.around(graph, places.waysTo(0.5), 1 + graph.nodeCount() / 50));
        }
        if (countryside != null) {
            countryside.scatter(fleet, featured, random);
        }
        switch (scenario) {
            case EVENT_CROWD ->
                fleet.spread(featured, fleet.addTree(RouteTree.around(graph, places.waysTo(0.2), VENUE_NODES)));
            case MOVING_HOT_SPOT -> {
                hotSpot = anyDistrict();
                Arrays.stream(featured).forEach(this::moveToHotSpot);
            }
            default -> {}
        }
    }

    PositionBatch next(long tick) {
        if (hasRushHour()) {
            shiftCrowd();
        } else if (hasJumps() && step == Area.FEATURE_TICK) {
            IntStream.range(0, riderCount)
                    .filter(this::isFeatured)
                    .forEach(rider -> fleet.settle(rider, places.nodeAt(random.nextDouble())));
        }
        if (step % FEATURE_PERIOD_TICKS == Area.FEATURE_TICK) {
            changeDistrict();
        }
        turnOverTrips();
        turnOverRides();
        for (int place = 0; place < ids.length; place++) {
            if (place < riderCount || place >= firstOrdinary) {
                fleet.drive(place);
            }
            positions[place] = position(place);
        }
        recordTrails();
        for (int follower = 0; follower < followerCount; follower++) {
            int then = Math.floorMod(step - followers.lagTicks(follower), trails.length);
            positions[riderCount + follower] = tails.length == 0 ? trails[then][follower] : tails[follower].drive();
        }
        for (int twin = firstOrdinary;
                scenario.has(Scenario.FLEET_CHURN) && twin < ids.length;
                twin += DEVICES_PER_TWIN) {
            // Every eighth second device is in a rider's car.
            int number = (twin - firstOrdinary) / DEVICES_PER_TWIN;
            positions[twin] = positions[number % 8 == 0 && number < riderCount ? number : Math.max(0, twin - 1)];
        }
        shareCars();
        blur();
        step++;
        return telemetry.report(tick, ids, positions);
    }

    private void shareCars() {
        if (scenario == Scenario.COUNTRY_NIGHT) {
            Nightlife.shareCars(positions, riderCount, firstOrdinary);
        }
    }

    private void blur() {
        for (int place = 0; canyons != null && place < ids.length; place++) {
            positions[place] = canyons.distort(positions[place], fleet.nodeAhead(leaderOf(place)));
        }
        if (flicker != null) {
            flicker.distort(positions);
        }
        if (misled != null) {
            misled.distort(step, positions, riderCount, place -> fleet.nodeAhead(leaderOf(place)));
        }
    }

    /** The rider that the vehicle in this place follows, or else itself. */
    private int leaderOf(int place) {
        int follower = place - riderCount;
        return follower >= 0 && follower < followerCount ? follower * followers.oneRiderIn() : place;
    }

    private long position(int place) {
        return isParked(place) ? parkingSpot : fleet.position(place);
    }

    private boolean isParked(int place) {
        return scenario == Scenario.PARKED_TIES && (place < riderCount ? isFeatured(place) : place < firstOrdinary);
    }

    private void recordTrails() {
        int now = Math.floorMod(step, trails.length);
        for (int follower = 0; follower < followerCount; follower++) {
            trails[now][follower] = position(follower * followers.oneRiderIn());
        }
        for (int follower = 0; follower < tails.length; follower++) {
            tails[follower].see(trails[now][follower]);
        }
    }

    private void shiftCrowd() {
        for (int rider = 0; rider < riderCount; rider++) {
            if (commutes(rider) && step == featureTick(rider)) {
                fleet.sendAway(rider, shiftTree);
            } else if (commutes(rider) && step == featureTick(rider) + Area.PEAK_TICKS) {
                fleet.stayHere(rider);
            }
        }
    }

    private void turnOverTrips() {
        int ordinary = ids.length - firstOrdinary;
        for (int ended = dueEvery(MEAN_TRIP_TICKS, ordinary); ended > 0; ended--) {
            boolean stale = scenario.has(Scenario.STALE_FIXES);
            startTrip(
                    firstOrdinary + random.nextInt(ordinary),
                    stale ? random.nextInt(1, Timetable.MOST_STALE_REPORTS + 1) : 0);
        }
        // One device in 20 takes a new id every two minutes.
        for (int left = scenario.has(Scenario.FLEET_CHURN) ? dueEvery(MEAN_ROTATION_TICKS, ordinary) : 0;
                left > 0;
                left--) {
            startTrip(firstOrdinary + random.nextInt(ordinary) / 20 * 20, 0);
        }
    }

    private int dueEvery(int meanTicks, int among) {
        return (among + random.nextInt(meanTicks)) / meanTicks;
    }

    private void turnOverRides() {
        for (int rider = 0; rider < riderCount; rider++) {
            if (step == nextRideTick[rider]) {
                startTrip(rider, timetable.staleReports(rider, turns[rider] + 1));
                nextRideTick[rider] += timetable.ticks(rider, turns[rider]);
                if (scenario == Scenario.MOVING_HOT_SPOT && isFeatured(rider)) {
                    moveToHotSpot(rider);
                } else if (nightlife != null) {
                    nightlife.startRide(rider, random);
                }
            }
        }
    }

    private void startTrip(int place, int staleReports) {
        ids[place] = idOf(place, ++turns[place]);
        if (staleReports > 0) {
            int node;
            do {
                node = random.nextInt(graph.nodeCount());
            } while (!inhabited.test(node));
            telemetry.startFromCache(place, node, staleReports);
        }
    }

    private void moveToHotSpot(int rider) {
        fleet.settle(rider, hotSpot[random.nextInt(hotSpot.length)]);
    }

    private void changeDistrict() {
        if (scenario == Scenario.MOVING_HOT_SPOT) {
            hotSpot = anyDistrict();
        } else if (scenario.has(Scenario.FLEET_CHURN)) {
            BitSet district = new BitSet();
            Arrays.stream(anyDistrict()).forEach(district::set);
            // By turns too short and long enough to end a trip under the default window.
            int ticks = step / FEATURE_PERIOD_TICKS % 2 == 0 ? 20 : 70;
            IntStream.range(0, ids.length)
                    .filter(place -> district.get(fleet.nodeAhead(place)))
                    .forEach(place -> telemetry.silence(place, ticks));
        }
    }

    /** As many nodes as downtown has, round one in the inner half of the city. */
    private int[] anyDistrict() {
        return Arrays.copyOf(
                places.waysTo(random.nextDouble(0.5)).nearestFirst(),
                1 + (int) (Geography.DOWNTOWN_SHARE * graph.nodeCount()));
    }

    /** Scatters ids over a range 16 to 32 times the fleet. Both steps are one-to-one, so no two ids are equal. */
    private long idOf(int place, int turn) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(16L * ids.length);
        long scattered = ((1L + place + (long) (turn % TURNS) * ids.length) * 0x9E3779B97F4A7C15L) & ((1L << bits) - 1);
        return (scattered ^ (scattered >>> (bits / 2))) * idClass.modulus() + idClass.remainder();
    }

    /** Whether the rider in this place takes part in the scenario's feature. They are spread over the queries. */
    private boolean isFeatured(int rider) {
        return switch (scenario) {
            case RUSH_HOUR, MOVING_HOT_SPOT -> rider % 5 < 2;
            case EVENT_CROWD -> rider % 5 == 1;
            case PARKED_TIES, COUNTRYSIDE -> rider % RARE == 1;
            case TELEPORTS -> rider % RIDERS_PER_TELEPORT == 1;
            case LONELY, EVERYDAY, WRONG_PLACE, COUNTRY_DAY -> rider % 25 == 1;
            case MASS_JUMP -> rider % 10 == 1;
            default -> false;
        };
    }

    private int featureTick(int rider) {
        return area.peakTick() + rider / 5 % FEATURE_SPREAD_TICKS;
    }

    private int placeOf(int riderIndex) {
        return Objects.checkIndex(riderIndex, queries) % riderCount;
    }

    /** The rides number this area's seats from the first given. */
    RidePlanner.Plan rides(int firstSeat, int ticks) {
        return RidePlanner.plan(timetable, queries, ticks, (seat, number, start) -> {
            Ride ride = ride(seat, number, start, ticks);
            return ride.withRider(firstSeat + seat, ride.rider());
        });
    }

    private Ride ride(int seat, int number, int start, int ticks) {
        int place = placeOf(seat);
        int until = Math.min(ticks, start + timetable.ticks(place, number)) - 1;
        int from = Math.max(start, queryStart(seat));
        Ride ride = new Ride(
                seat, idOf(place, number), firstEdgeIds[place], Ride.USUAL_K, from, until, Hardship.NONE, 0, -1);
        if (misled != null && misled.misleads(place)) {
            WrongPlace wrong = misled.settings();
            return ride.costly(
                    Hardship.WRONG_PLACE, wrong.fromTick(), wrong.fromTick() + wrong.ticks() + SPLIT_TICKS - 1);
        }
        Hardship lasting = lastingHardship(place);
        if (lasting != Hardship.NONE) {
            return ride.costly(lasting, 0, Timetable.NEVER);
        }
        int stale = timetable.staleReports(place, number);
        int jump = stale > 0 ? start + stale : hasJumps() && isFeatured(place) ? Area.FEATURE_TICK : Timetable.NEVER;
        return ride.costly(Hardship.SPLIT_WINDOW, jump, jump + SPLIT_TICKS - 1);
    }

    private Hardship lastingHardship(int place) {
        if (flicker != null && flicker.affects(place)) {
            return flicker.sharesId(place) ? Hardship.SHARED_ID : Hardship.FLICKER;
        }
        if (hasLonelyRiders() && isFeatured(place)) {
            return Hardship.LONELY;
        }
        return telemetry.sendsWildPoints(place) ? Hardship.WILD_POINTS : Hardship.NONE;
    }

    long[] riders() {
        return IntStream.range(0, queries).mapToLong(i -> ids[placeOf(i)]).toArray();
    }

    long followerOf(int riderIndex) {
        int place = placeOf(riderIndex);
        int follower = place / followers.oneRiderIn();
        return place % followers.oneRiderIn() == 0 && follower < followerCount
                ? ids[riderCount + follower]
                : Traffic.NO_FOLLOWER;
    }

    int followerLagTicks(int riderIndex) {
        return followers.lagTicks(placeOf(riderIndex) / followers.oneRiderIn());
    }

    int queryStart(int riderIndex) {
        int place = placeOf(riderIndex);
        return scenario == Scenario.EVENT_CROWD && isFeatured(place) ? featureTick(place) : timetable.waitTicks(place);
    }

    boolean startsDowntown(int riderIndex) {
        return startsDowntown[placeOf(riderIndex)];
    }
}
