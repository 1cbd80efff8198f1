package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.prediction.RememberedBounds;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Calls one or two engines in any order that their interfaces allow, while paths change sides at random. */
final class FuzzedEngines {
    private record Watched(Query query, List<Watch> watches) {}

    private final FuzzRun fuzz;
    private final FuzzedFleet fleet;
    private final Engine[] engines;
    private final Map<Long, Integer> owners = new HashMap<>();
    private final Watched[] watched;
    private final int skips;
    private final int moves;
    private final int hurries;
    private final int limits;
    private final int stops;
    private final int changes;

    FuzzedEngines(FuzzRun fuzz) {
        this.fuzz = fuzz;
        fleet = fuzz.fleet;
        engines = new Engine[fuzz.choose("engines", 1, 2)];
        long farthest = fuzz.choose("farthest", 15_000, 15_000, 15_000, -1);
        long bytes = fuzz.choose("bytes", 1 << 30, 1 << 30, 1 << 30, 300_000, 30_000);
        Arrays.setAll(engines, _ -> engine(farthest, bytes));
        watched = new Watched[2 * fleet.riders];
        skips = fuzz.choose("skips", 0, 0, 10, 2);
        moves = fuzz.choose("moves", 0, 12, 3);
        hurries = fuzz.choose("hurries", 0, 0, 10, 2, 1);
        limits = fuzz.choose("limits", 0, 3);
        stops = fuzz.choose("stops", 0, 0, 4);
        changes = fuzz.choose("changes", 0, 200, 20);
    }

    private Engine engine(long farthestDm, long keptBytes) {
        try {
            var maker = PredictingEngine.class.getDeclaredConstructor(
                    RoadIndex.class, Window.class, long.class, long.class);
            maker.setAccessible(true);
            return maker.newInstance(fleet.roads.index, new Window(fleet.window), farthestDm, keptBytes);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    void run() {
        for (int tick = 0, idle = 0; tick < fuzz.ticks; tick++, idle--) {
            fuzz.step();
            load();
            replaceSome();
            idle = fuzz.oneIn(skips * 10) ? fuzz.random.nextInt(fleet.window + 8) : idle;
            if (idle <= 0) {
                searchAll();
            }
            while (fuzz.oneIn(moves)) {
                if (fuzz.oneIn(2)) {
                    plan();
                }
                move();
                if (fuzz.oneIn(3)) {
                    searchAll();
                }
            }
            plan();
        }
    }

    private void load() {
        Arrays.stream(engines).forEach(engine -> engine.beginLoad(fleet.tick, fuzz.workers));
        for (FuzzedFleet.Vehicle vehicle : fleet.vehicles) {
            Integer owner = owners.get(vehicle.id);
            if (owner != null && vehicle.trail == null) {
                engines[owner].remove(engines[owners.remove(vehicle.id)].slotOf(vehicle.id));
            } else if (owner != null) {
                long point = vehicle.reported ? vehicle.trail[2 * fleet.window - 1] : Point.NONE;
                engines[owner].append(new int[] {engines[owner].slotOf(vehicle.id)}, new long[] {point}, 1);
            }
        }
        fleet.vehicles.stream()
                .filter(vehicle -> vehicle.starts)
                .forEach(vehicle -> add(vehicle, fuzz.oneIn(4) ? engines.length - 1 : 0));
        Arrays.stream(engines).forEach(engine -> engine.endLoad(fuzz.workers));
    }

    private void add(FuzzedFleet.Vehicle vehicle, int owner) {
        owners.put(vehicle.id, owner);
        engines[owner].add(vehicle.path());
    }

    /** With one engine, they leave it and come back. */
    private void move() {
        int percent = fleet.pick(1, 2, 10, 30, 70, 100);
        List<FuzzedFleet.Vehicle> moving = fleet.vehicles.stream()
                .filter(vehicle -> vehicle.trail != null && fuzz.random.nextInt(100) < percent)
                .toList();
        Arrays.stream(engines).forEach(engine -> engine.beginLoad(fleet.tick, fuzz.workers));
        moving.forEach(
                vehicle -> engines[owners.get(vehicle.id)].remove(engines[owners.get(vehicle.id)].slotOf(vehicle.id)));
        moving.forEach(vehicle -> add(vehicle, engines.length - 1 - owners.get(vehicle.id)));
        Arrays.stream(engines).forEach(engine -> engine.endLoad(fuzz.workers));
    }

    private void plan() {
        for (Engine engine : engines) {
            engine.planAll(fuzz.workers, impatient(hurries));
            if (fuzz.oneIn(8)) {
                var _ = engine.predictedCosts();
            }
        }
    }

    private BooleanSupplier impatient(int oneIn) {
        int[] patience = {fuzz.oneIn(oneIn) ? fuzz.random.nextInt(6) : Integer.MAX_VALUE};
        return () -> patience[0]-- <= 0;
    }

    private void replaceSome() {
        for (int id = 0; id < watched.length; id++) {
            if (watched[id] == null || fuzz.oneIn(changes)) {
                Watched old = watched[id];
                Query query = fuzz.query(id);
                long[] leftOut = new LocalQuery(query, 0, 0, fleet.window).leftOut;
                Watch[] watches = new Watch[engines.length];
                Arrays.setAll(
                        watches,
                        i -> query.measure() == Measure.TRAIL
                                ? engines[i].watchTrail(query.k(), leftOut)
                                : engines[i].watch(query.k(), leftOut));
                watched[id] = new Watched(query, List.of(watches));
                if (old != null) {
                    old.watches.forEach(Watch::close);
                }
            }
        }
    }

    private void searchAll() {
        List<Watched> due = Arrays.stream(watched)
                .filter(each -> owners.containsKey(each.query.rider()))
                .toList();
        for (int i = 0; i < engines.length; i++) {
            int side = i;
            engines[i].expect(due.stream()
                    .filter(each -> each.query.measure() == Measure.SAME_TICK
                            && owners.get(each.query.rider()) == side
                            && !fuzz.oneIn(skips))
                    .map(each -> each.watches.get(side))
                    .toList());
        }
        due.stream().filter(_ -> !fuzz.oneIn(skips)).forEach(this::search);
    }

    private void search(Watched each) {
        Query query = each.query;
        List<FuzzedFleet.Match> truth = fuzz.truth(query);
        long score = truth.isEmpty()
                ? 0
                : truth.get(fuzz.random.nextInt(truth.size())).score();
        long limit =
                fuzz.oneIn(limits) ? fleet.pick(score, Math.max(0, score - 1), 2 * score, score / 2) : Watch.NO_LIMIT;
        FuzzedFleet.Vehicle rider = fleet.byId.get(query.rider());
        int home = owners.get(rider.id);
        Matches best = Matches.NONE;
        for (int i = 0; i < engines.length; i++) {
            int side = (home + i) % engines.length;
            long bar = best.bar(query.k(), limit);
            Matches found = query.measure() == Measure.TRAIL
                    ? each.watches.get(side).searchUnless(impatient(stops), rider.trail.clone(), bar)
                    : side == home
                            ? each.watches.get(side).searchUnless(impatient(stops), engines[side].slotOf(rider.id), bar)
                            : each.watches
                                    .get(side)
                                    .searchUnless(impatient(stops), rider.path().points(), bar);
            if (found == null) {
                return;
            }
            if (query.measure() == Measure.SAME_TICK && fuzz.auditsBounds()) {
                RememberedBounds.check(each.watches.get(side), vehicle -> fleet.score(rider.id, vehicle));
            }
            best = i == 0 ? found : best.merge(found, query.k());
        }
        fuzz.expect(
                query,
                truth.stream().filter(match -> match.score() <= limit).toList(),
                FuzzedFleet.matches(best.vehicles(), best.scoresDm(), best.silentTicks(), best.lagTicks()));
    }
}
