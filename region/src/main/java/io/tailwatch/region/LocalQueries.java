package io.tailwatch.region;

import io.tailwatch.control.QuerySet;
import io.tailwatch.engine.Engine;
import io.tailwatch.model.Query;
import io.tailwatch.paths.PathKeys;
import io.tailwatch.paths.PathSink;
import io.tailwatch.paths.RegionView;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows which queries are at home here, as riders come and go and the set of queries changes. */
final class LocalQueries implements PathSink {
    private final Engine engine;
    private final PathKeys keys;
    private final Long2ObjectMap<LocalQuery> byQuery = new Long2ObjectOpenHashMap<>();
    private final List<LocalQuery> inCurveOrder = new ArrayList<>();
    private final ConcurrentLinkedQueue<Long> arrivedRiders = new ConcurrentLinkedQueue<>();

    /** Since the last update. Every other rider still has its slot. */
    private final BitSet removedSlots = new BitSet();

    private QuerySet queries = QuerySet.EMPTY;
    private @Nullable RegionView last;

    LocalQueries(Engine engine, PathKeys keys) {
        this.engine = engine;
        this.keys = keys;
    }

    @Override
    public void remove(int slot) {
        removedSlots.set(slot);
        engine.remove(slot);
    }

    @Override
    public int add(VehiclePath path) {
        if (queries.hasRider(path.vehicle())) {
            arrivedRiders.add(path.vehicle());
        }
        return engine.add(path);
    }

    @Override
    public void append(int[] slots, long[] points, int count) {
        engine.append(slots, points, count);
    }

    /** The queries at home now, with their riders' slots and centres. Neighbours are adjacent, to share caches. */
    List<LocalQuery> update(QuerySet wanted, RegionView held, Workers workers) {
        LongSet changed = wanted.ridersChangedSince(queries);
        queries = wanted;
        inCurveOrder.removeIf(home -> {
            if (removedSlots.get(home.slot)) {
                home.slot = engine.slotOf(home.query.rider());
            }
            boolean left = home.slot == Engine.ABSENT
                    || (changed.contains(home.query.rider())
                            && !wanted.ofRider(home.query.rider()).contains(home.query));
            if (left) {
                byQuery.remove(home.query.id());
            }
            return left;
        });
        removedSlots.clear();
        boolean handedOver = last == null
                || last.epoch() != held.epoch()
                || last.map().number() != held.map().number();
        long startedTick = handedOver ? Long.MIN_VALUE : held.tick();
        last = held;
        for (Long rider = arrivedRiders.poll(); rider != null; rider = arrivedRiders.poll()) {
            // It may be on a new trip, with a new centre.
            adopt(rider, startedTick, home -> home.centreEpoch = Long.MIN_VALUE);
        }
        changed.forEach(rider -> adopt(rider, startedTick, _ -> {}));
        locate(held, workers);
        return inCurveOrder;
    }

    /** Adds to their riders' costs what the engine cannot foresee. */
    void chargeUnforeseen(long tick, int period, float[] costs) {
        for (LocalQuery local : inCurveOrder) {
            int slot = engine.slotOf(local.query.rider());
            if (slot != Engine.ABSENT) {
                costs[slot] += local.unforeseenNanos(tick, period);
            }
        }
    }

    private void adopt(long rider, long startedTick, Consumer<LocalQuery> ifKnown) {
        int slot = engine.slotOf(rider);
        if (slot == Engine.ABSENT) {
            return;
        }
        for (Query query : queries.ofRider(rider)) {
            LocalQuery home = byQuery.get(query.id());
            if (home == null) {
                home = new LocalQuery(query, slot, startedTick, keys.window().size());
                byQuery.put(query.id(), home);
                inCurveOrder.add(home);
            } else {
                ifKnown.accept(home);
            }
        }
    }

    private void locate(RegionView held, Workers workers) {
        List<LocalQuery> moved = inCurveOrder.stream()
                .filter(home -> home.centreEpoch != held.epoch())
                .toList();
        workers.forEach(moved, home -> {
            long[] points = engine.path(home.slot).points();
            home.inspect(points, keys.plane());
            home.centre = keys.centre(points, held.tick(), held.epoch());
            home.key = keys.key(home.centre);
            home.centreEpoch = held.epoch();
        });
        if (moved.size() > inCurveOrder.size() / 8) {
            inCurveOrder.sort(Comparator.comparingLong(home -> home.key));
        }
    }
}
