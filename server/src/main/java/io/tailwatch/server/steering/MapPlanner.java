package io.tailwatch.server.steering;

import io.tailwatch.control.Command;
import io.tailwatch.control.Layout;
import io.tailwatch.control.MapPlan;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.Member;
import io.tailwatch.partition.Balancer;
import io.tailwatch.partition.Cadence;
import io.tailwatch.partition.CostProfile;
import io.tailwatch.paths.PathKeys;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.server.tick.Progress;
import io.tailwatch.server.tick.RegionReport;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Decides the next region map: at once when a server is lost, and a little ahead for any other change. */
final class MapPlanner {
    /** A server that keeps coming and going must not drag paths to and fro. */
    private static final long JOIN_AFTER_NANOS = Duration.ofSeconds(2).toNanos();

    /** Ticks from the last closed one to a planned map's first: enough for every region to hear of it and prepare. */
    private static final int LEAD_TICKS = 2;

    static final int LAGGING_TICKS = 3;
    private static final long LONGEST_REHEARSAL_NANOS = Duration.ofSeconds(40).toNanos();

    private static final int SAMPLED_ROADS = 16_384;

    /** Until regions report, vehicles are taken to be where the roads are. */
    private final long[] roadKeys;

    private final boolean hasDeadlines;
    private final Liveness liveness;
    private final Window window;
    private final Map<Integer, RegionReport> reports = new ConcurrentHashMap<>();
    private final Map<Integer, Long> upSinceNanos = new HashMap<>();
    private final Losses losses;
    private final Balancer balancer = new Balancer();
    private long balancedTick = Long.MIN_VALUE;

    private long rehearsalNanos = System.nanoTime();

    MapPlanner(Liveness liveness, RoadIndex roads, Window window, boolean hasDeadlines) {
        this.window = window;
        PathKeys keys = new PathKeys(window, roads.plane());
        int edges = roads.graph().edgeCount();
        roadKeys = LongStream.range(0, SAMPLED_ROADS)
                .map(i -> keys.key(roads.plane().locate(Point.of((int) (i * edges / SAMPLED_ROADS), 0))))
                .sorted()
                .toArray();
        this.hasDeadlines = hasDeadlines;
        this.liveness = liveness;
        losses = new Losses(liveness::hasEnded);
    }

    void report(int server, RegionReport report) {
        reports.put(server, report);
    }

    /** The current tick is the newest that regions can have loaded. */
    Optional<Command.Plan> next(Layout layout, long currentTick) {
        int[] up = layout.membership().members().stream()
                .mapToInt(Member::id)
                .filter(liveness::isUp)
                .toArray();
        upSinceNanos.keySet().removeIf(server -> !liveness.isUp(server));
        Arrays.stream(up).forEach(server -> upSinceNanos.putIfAbsent(server, System.nanoTime()));
        if (up.length == 0) {
            return Optional.empty();
        }
        if (layout.plans().isEmpty()) {
            boolean waitedEnough = up.length == layout.membership().members().size()
                    || Arrays.stream(up).allMatch(this::isSteady);
            return waitedEnough
                    ? Optional.of(new Command.Plan(new MapPlan(0, RegionMap.sharing(1, up, roadKeys)), true))
                    : Optional.empty();
        }
        MapPlan newest = layout.plans().getLast();
        MapPlan latest = layout.planFor(MapPlan.REHEARSAL - 1).orElseThrow();
        long number = newest.map().number() + 1;
        // Regions may still be a few ticks behind, under the map of that time.
        long oldestInUse =
                layout.planFor(currentTick - LAGGING_TICKS).orElseThrow().map().number();
        Set<Integer> silent = layout.plans().stream()
                .filter(plan -> !plan.rehearsal() && plan.map().number() >= oldestInUse)
                .flatMapToInt(plan -> Arrays.stream(plan.map().servers()))
                .filter(server -> !liveness.isUp(server))
                .boxed()
                .collect(Collectors.toSet());
        if (losses.confirms(silent, liveness::isMissedByOthers, System.nanoTime())) {
            return Optional.of(new Command.Plan(
                    new MapPlan(currentTick, recovered(latest, up).renumbered(number)), true));
        }
        if (!silent.isEmpty()) {
            return Optional.empty();
        }
        long fromTick = Cadence.firstTick(window, currentTick + LEAD_TICKS);
        if (newest.rehearsal()) {
            return afterRehearsal(newest, latest, joinsAtOnce(latest, currentTick))
                    .map(map -> planned(fromTick, map.renumbered(number)));
        }
        if (latest.fromTick() > currentTick) {
            return Optional.empty();
        }
        int[] wanted = Arrays.stream(up)
                .filter(server -> !layout.membership().retiring().contains(server)
                        && (latest.includes(server) || isSteady(server)))
                .toArray();
        boolean rehearse =
                Arrays.stream(wanted).anyMatch(server -> !latest.includes(server)) && !joinsAtOnce(latest, currentTick);
        if (wanted.length == 0 || (Arrays.equals(wanted, latest.map().servers()) && !takeFreshReports(latest))) {
            return Optional.empty();
        }
        if (isEmpty(latest.map()) && !Arrays.equals(wanted, latest.map().servers())) {
            return Optional.of(planned(fromTick, RegionMap.sharing(number, wanted, roadKeys)));
        }
        rehearsalNanos = System.nanoTime();
        return balancer.next(latest.map(), profiles(latest.map()), wanted, Cadence.toleratedStrain(window, fromTick))
                .map(map -> planned(rehearse ? MapPlan.REHEARSAL : fromTick, map));
    }

    /** With nothing at stake, or results stale already, a rehearsal would only hold up balancing. */
    private boolean joinsAtOnce(MapPlan inForce, long currentTick) {
        return !hasDeadlines || isEmpty(inForce.map()) || Progress.lags(liveness, inForce.map(), currentTick - 2);
    }

    private static Command.Plan planned(long fromTick, RegionMap map) {
        return new Command.Plan(new MapPlan(fromTick, map), false);
    }

    /** The rehearsed map once the joiners keep up, or the old one again if they fail. */
    private Optional<RegionMap> afterRehearsal(MapPlan rehearsal, MapPlan inForce, boolean joinAtOnce) {
        RegionMap map = rehearsal.map();
        if (!allUp(map)) {
            return Optional.of(inForce.map());
        }
        boolean warm = Arrays.stream(map.servers())
                .allMatch(server -> inForce.includes(server)
                        || Progress.of(liveness, server).rehearsedMap() == map.number());
        // One that never keeps up is too slow for its share, which balancing can only correct once it has joined.
        return warm || joinAtOnce || System.nanoTime() - rehearsalNanos > LONGEST_REHEARSAL_NANOS
                ? Optional.of(map)
                : Optional.empty();
    }

    /** Whether every region has said that it holds no paths, which leaves the balancer nothing to go by. */
    private boolean isEmpty(RegionMap map) {
        Map<Integer, CostProfile> known = profiles(map);
        return known.size() == map.servers().length
                && known.values().stream().allMatch(profile -> profile.predictedNanos() == 0);
    }

    private boolean allUp(RegionMap map) {
        return Arrays.stream(map.servers()).allMatch(liveness::isUp);
    }

    private RegionMap recovered(MapPlan latest, int[] up) {
        int[] survivors = Arrays.stream(up).filter(latest::includes).toArray();
        RegionMap map = latest.map();
        if (survivors.length == 0 || isEmpty(map)) {
            return RegionMap.sharing(map.number(), up, roadKeys);
        }
        return survivors.length == map.servers().length
                ? map
                : balancer.next(map, profiles(map), survivors).orElseThrow();
    }

    private boolean isSteady(int server) {
        return System.nanoTime() - upSinceNanos.getOrDefault(server, System.nanoTime()) > JOIN_AFTER_NANOS;
    }

    /** Whether every region has reported since the last balancing, under the latest map. */
    private boolean takeFreshReports(MapPlan latest) {
        long oldest = Arrays.stream(latest.map().servers())
                .mapToLong(server ->
                        reports.containsKey(server) ? reports.get(server).tick() : Long.MIN_VALUE)
                .min()
                .orElseThrow();
        boolean fresh = oldest > balancedTick && oldest >= latest.fromTick();
        balancedTick = fresh ? oldest : balancedTick;
        return fresh;
    }

    private Map<Integer, CostProfile> profiles(RegionMap map) {
        Map<Integer, CostProfile> profiles = new HashMap<>();
        for (int server : map.servers()) {
            RegionReport report = reports.get(server);
            if (report != null) {
                profiles.put(server, report.profile());
            }
        }
        return profiles;
    }
}
