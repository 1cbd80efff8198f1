package io.tailwatch.region;

import io.tailwatch.control.QuerySet;
import io.tailwatch.engine.Engine;
import io.tailwatch.engine.PredictingEngine;
import io.tailwatch.engine.partition.Cadence;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Cover;
import io.tailwatch.paths.Cut;
import io.tailwatch.paths.PathKeys;
import io.tailwatch.paths.PathRoster;
import io.tailwatch.paths.RegionView;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.Plane;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One server's share of the paths, and the matching on them. Each tick its driver calls {@link #load}, then {@link
 * #search} while {@link #answer} serves other regions, and once all regions have finished, {@link #prepare}, after
 * another load if paths are to change owner. Loading and preparing must overlap nothing else.
 */
public final class Region {
    private final Window window;
    private final Plane plane;
    private final int server;
    private final Distances distances;
    private final Engine engine;
    private final PathKeys keys;
    private final PathRoster roster;
    private final LocalQueries homes;
    private final Watches watches;
    private @Nullable RegionView held;
    private @Nullable Cover cover;

    public Region(RoadIndex roads, Window window, int shards, int server) {
        this.window = window;
        this.server = server;
        plane = roads.plane();
        distances = roads.newDistances();
        engine = new PredictingEngine(roads, window);
        keys = new PathKeys(window, plane);
        roster = new PathRoster(window, shards, server);
        homes = new LocalQueries(engine, keys);
        watches = new Watches(engine);
    }

    /** What was loaded last; null before the first load. */
    public @Nullable RegionView held() {
        return held;
    }

    /** Whether one load can bring it to that tick. If not, a new region is quicker. */
    public boolean canReach(long tick) {
        return held == null || (tick >= held.tick() && tick - held.tick() <= PathRoster.MOST_STEPS);
    }

    /** Whether a load of that view would change nothing. */
    public boolean holds(RegionView want) {
        return held != null
                && held.tick() == want.tick()
                && held.epoch() == want.epoch()
                && held.map().number() == want.map().number();
    }

    /** What to ask a shard for, to get from what is held to what is wanted. */
    public byte[] request(int shard, RegionView want) {
        return roster.request(shard, want);
    }

    public void load(RegionView want, byte[][] replies, Workers workers) {
        roster.apply(
                want,
                replies,
                homes,
                (tick, changes) -> {
                    engine.beginLoad(tick);
                    changes.run();
                    engine.endLoad(workers);
                },
                workers);
        if (held == null || held.map().number() != want.map().number()) {
            cover = new Cover(window, plane, want.map());
        }
        held = want;
    }

    /** Puts the queries at home on the agenda, but for those whose results for this tick are known from an earlier search. */
    public TickSearch search(QuerySet queries, List<Result> known, Agenda agenda, Workers workers) {
        RegionView now = Objects.requireNonNull(held);
        TickSearch.Scope here = new TickSearch.Scope(
                engine, watches, this::distance, Objects.requireNonNull(cover), server, now.tick());
        TickSearch search = new TickSearch(here, agenda, homes.update(queries, now, workers));
        search.begin(known, workers);
        return search;
    }

    private long distance(long point, long other) {
        synchronized (distances) {
            return distances.between(point, other);
        }
    }

    /** Puts a {@link ProbeBatch#request} on the agenda. Its region must hold the same tick under the same map. */
    public ProbeAnswer answer(byte[] request, Agenda agenda) {
        return new ProbeAnswer(watches, Objects.requireNonNull(held).tick(), request, agenda);
    }

    /** Plans the next tick, and starts the queries that will be new here, so that neither happens after it closes. */
    public void prepare(QuerySet nextQueries, Workers workers, BooleanSupplier hurry) {
        RegionView now = Objects.requireNonNull(held);
        watches.sweep(now.tick());
        List<LocalQuery> atHome = homes.update(nextQueries, now, workers);
        engine.plan(workers, hurry);
        List<LocalQuery> cold = atHome.stream()
                .filter(home -> home.needsWarmUp(now.tick()))
                .sorted(Comparator.comparingLong(home -> home.extraNanos))
                .toList();
        workers.forEach(cold, home -> {
            if (!hurry.getAsBoolean()) {
                home.warmUp(watches, now.tick());
            }
        });
    }

    /** With {@code byCount} every path costs the same and every server is as fast, so regions get equal counts. */
    public CostProfile profile(long measuredNanos, boolean byCount) {
        RegionView now = Objects.requireNonNull(held);
        float[] costs = engine.predictedCosts();
        homes.chargeUnforeseen(now.tick(), window.period(), costs);
        for (int slot = 0; byCount && slot < costs.length; slot++) {
            costs[slot] = Math.signum(costs[slot]);
        }
        long epoch = Cadence.epochOfNextMap(window, now);
        IntFunction<Cut> place = slot -> {
            VehiclePath path = engine.path(slot);
            return new Cut(keys.key(keys.expectedCentre(path.points(), now.tick(), epoch)), path.vehicle());
        };
        return CostProfile.of(now.tick(), now.map(), costs, place, byCount ? pathCount() : measuredNanos);
    }

    /** See {@link Engine#keepAtMost}. */
    public void keepAtMost(long bytes) {
        engine.keepAtMost(bytes);
    }

    public int pathCount() {
        return engine.pathCount();
    }

    /** Exact distances read so far. */
    public long lookups() {
        return engine.lookups();
    }

    /** Paths taken over from other regions so far. */
    public long migrated() {
        return roster.migrated();
    }
}
