package io.tailwatch.region;

import io.tailwatch.control.QuerySet;
import io.tailwatch.engine.Engine;
import io.tailwatch.model.Query;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.paths.map.PathKeys;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Follows the queries whose riders' paths are held here, as riders come and go and the set of queries changes. Before a move two regions
 * hold a path, and only the one that {@link #ownedUnder owns} it answers its queries.
 */
final class LocalQueries implements PathSink {
    private final Engine engine;
    private final PathKeys keys;
    private final int server;
    private final Long2ObjectMap<LocalQuery> byQuery = new Long2ObjectOpenHashMap<>();
    private final List<LocalQuery> inCurveOrder = new ArrayList<>();
    private final ConcurrentLinkedQueue<Long> arrivedRiders = new ConcurrentLinkedQueue<>();

    /** Since the last update. Every other rider still has its slot. */
    private final BitSet removedSlots = new BitSet();

    private QuerySet queries = QuerySet.EMPTY;
    private boolean ridersMoved;

    LocalQueries(Engine engine, PathKeys keys, int server) {
        this.engine = engine;
        this.keys = keys;
        this.server = server;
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

    /** The riders that arrive before the next update come from other regions, and are no sign that rides start here. */
    void expectMovedRiders() {
        ridersMoved = true;
    }

    /** Takes in the loads since the last call, which end at this tick, and another set of queries. */
    void update(QuerySet wanted, long tick) {
        LongSet changed = wanted.ridersChangedSince(queries);
        queries = wanted;
        inCurveOrder.removeIf(local -> {
            if (removedSlots.get(local.slot)) {
                local.slot = engine.slotOf(local.query.rider());
            }
            boolean left = local.slot == Engine.ABSENT
                    || (changed.contains(local.query.rider())
                            && !wanted.ofRider(local.query.rider()).contains(local.query));
            if (left) {
                byQuery.remove(local.query.id());
            }
            return left;
        });
        removedSlots.clear();
        long movedOrStarted = ridersMoved ? Long.MIN_VALUE : tick;
        for (Long rider = arrivedRiders.poll(); rider != null; rider = arrivedRiders.poll()) {
            // It may be on a new trip, with a new centre.
            adopt(rider, movedOrStarted, LocalQuery::forgetTrip);
        }
        long started = byQuery.isEmpty() ? Long.MIN_VALUE : tick;
        changed.forEach(rider -> adopt(rider, started, _ -> {}));
        ridersMoved = false;
    }

    boolean has(long query) {
        return byQuery.containsKey(query);
    }

    /** Those that this region owns under these owners, which may be a later tick's. Neighbours are adjacent, to share caches. */
    List<LocalQuery> ownedUnder(Owners owners, long heldTick, Workers workers) {
        locate(owners.epoch(), heldTick, workers);
        return inCurveOrder.stream().filter(local -> owners.of(local) == server).toList();
    }

    /** Gives every rider its centre for the epoch. */
    void locate(long epoch, long heldTick, Workers workers) {
        List<LocalQuery> unplaced =
                inCurveOrder.stream().filter(local -> !local.centres.has(epoch)).toList();
        workers.forEach(unplaced, local -> {
            long[] points = engine.path(local.slot).points();
            local.inspect(points, keys.plane());
            long centre = keys.centre(points, heldTick, epoch);
            local.centres.put(epoch, centre, keys.key(centre));
        });
        if (unplaced.size() > inCurveOrder.size() / 8) {
            inCurveOrder.sort(Comparator.comparingLong(local -> local.centres.key(epoch)));
        }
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
            LocalQuery local = byQuery.get(query.id());
            if (local == null) {
                local = new LocalQuery(query, slot, startedTick, keys.window().size());
                byQuery.put(query.id(), local);
                inCurveOrder.add(local);
            } else {
                ifKnown.accept(local);
            }
        }
    }
}
