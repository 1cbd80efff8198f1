package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.control.MapPlan;
import io.tailwatch.engine.partition.Cadence;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.log.TickClock;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.Window;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Decides when there is a new region map: at once when a server is lost, and a little ahead for any other change. */
final class MapPlanner {
    /** The drawing of a map that has been decided on, for a worker. It may find the present one good enough. */
    interface Making extends Supplier<Optional<Command.Plan>> {}

    /** Regions may be this far behind, under the map of that time. */
    static final int LAGGING_TICKS = 3;

    /** A server that keeps coming and going must not drag paths to and fro. */
    static final Duration JOIN_AFTER = Duration.ofSeconds(2);

    /** While results are at stake, a server has this long to replay its log and compile its code before it gets a region. */
    static final Duration SETTLING = Duration.ofSeconds(10);

    private final Liveness liveness;
    private final MapMaker maker;
    private final Window window;
    private final TickClock clock;

    private final Map<Integer, CostProfile> reports = new TreeMap<>();
    private final Map<Integer, Long> upSinceNanos = new HashMap<>();
    private long balancedTick = Long.MIN_VALUE;

    MapPlanner(Liveness liveness, MapMaker maker, Window window, TickClock clock) {
        this.liveness = liveness;
        this.maker = maker;
        this.window = window;
        this.clock = clock;
    }

    void report(int server, byte[] report) {
        reports.put(server, CostProfile.decode(report));
    }

    /** The first of these that applies: the first map, a recovery, and balancing. */
    Optional<Making> next(ClusterState layout, long nowNanos) {
        int[] up = layout.membership().members().stream()
                .mapToInt(Member::id)
                .filter(liveness::isUp)
                .toArray();
        upSinceNanos.keySet().removeIf(server -> !liveness.isUp(server));
        Arrays.stream(up).forEach(server -> upSinceNanos.putIfAbsent(server, nowNanos));
        if (up.length == 0) {
            return Optional.empty();
        }
        if (layout.plans().isEmpty()) {
            boolean waitedEnough = up.length == layout.membership().members().size()
                    || Arrays.stream(up).allMatch(server -> hasBeenUp(server, JOIN_AFTER, nowNanos));
            return waitedEnough ? Optional.of(() -> plan(layout, 0, maker.guess(up), true)) : Optional.empty();
        }
        // After a restart of all, the servers that are missing are likely to be back before the shards are.
        if (Arrays.stream(up).noneMatch(server -> Progress.of(liveness, server).hasBegun())) {
            return Optional.empty();
        }
        long tick = loadedTick(layout);
        MapPlan settled = layout.latestPlan().orElseThrow();
        Set<Integer> silent = silentRegions(layout, tick);
        if (silent.stream().anyMatch(this::isLost)) {
            // A server that fell silent between the two readings is in both.
            int[] staying = IntStream.concat(Arrays.stream(up), silent.stream().mapToInt(server -> server))
                    .filter(server -> !isLost(server))
                    .distinct()
                    .sorted()
                    .toArray();
            Map<Integer, CostProfile> known = new TreeMap<>(reports);
            return Optional.of(() -> plan(layout, tick, maker.recover(settled.map(), known, staying), true));
        }
        if (!silent.isEmpty()) {
            return Optional.empty();
        }
        Duration settling = clock.manual() || MapMaker.isEmpty(settled.map(), reports) ? JOIN_AFTER : SETTLING;
        int[] wanted = Arrays.stream(up)
                .filter(server -> !layout.membership().retiring().contains(server)
                        && (settled.includes(server) || hasBeenUp(server, settling, nowNanos)))
                .toArray();
        boolean same = Arrays.equals(wanted, settled.map().servers());
        if (settled.fromTick() > tick
                || wanted.length == 0
                || (same && !(takeFreshReports(settled) && hasSpareTime(settled.map())))) {
            return Optional.empty();
        }
        long fromTick = Cadence.firstTick(tick);
        Map<Integer, CostProfile> known = new TreeMap<>(reports);
        return Optional.of(() -> maker.balance(settled.map(), known, wanted, Cadence.toleratedStrain(window, fromTick))
                .flatMap(map -> plan(layout, fromTick, map, false)));
    }

    private static Optional<Command.Plan> plan(ClusterState layout, long fromTick, RegionMap map, boolean recovery) {
        long number =
                layout.plans().isEmpty() ? 1 : layout.plans().getLast().map().number() + 1;
        return Optional.of(new Command.Plan(new MapPlan(fromTick, map.renumbered(number)), recovery));
    }

    /** The newest closed tick that a region may hold. */
    private long loadedTick(ClusterState layout) {
        return clock.manual()
                ? Progress.finishedByRegion(liveness, layout).reduce(layout.firstUnfinished() - 1, Math::max)
                : clock.closed();
    }

    private boolean isLost(int server) {
        return liveness.verdict(server) == Liveness.Verdict.LOST;
    }

    private Set<Integer> silentRegions(ClusterState layout, long tick) {
        long oldestInUse =
                layout.planFor(tick - LAGGING_TICKS).orElseThrow().map().number();
        return layout.plans().stream()
                .filter(plan -> plan.map().number() >= oldestInUse)
                .flatMapToInt(plan -> Arrays.stream(plan.map().servers()))
                .filter(server -> !liveness.isUp(server))
                .boxed()
                .collect(Collectors.toSet());
    }

    /** With nearly all regions overloaded there is nowhere to move work to, and what moves has to be searched afresh. */
    private boolean hasSpareTime(RegionMap map) {
        long overloaded = Arrays.stream(map.servers())
                .filter(server -> Progress.of(liveness, server).overloaded())
                .count();
        return 4 * overloaded < 3L * map.servers().length;
    }

    private boolean hasBeenUp(int server, Duration time, long nowNanos) {
        return nowNanos - upSinceNanos.getOrDefault(server, nowNanos) > time.toNanos();
    }

    /** Whether every region has reported since the last balancing, under the latest map. */
    private boolean takeFreshReports(MapPlan latest) {
        long oldest = MapMaker.oldestReport(latest.map(), reports);
        boolean fresh = oldest > balancedTick && oldest >= latest.fromTick();
        balancedTick = fresh ? oldest : balancedTick;
        return fresh;
    }
}
