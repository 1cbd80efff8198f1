package io.tailwatch.tools.bench;

import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.simulator.Ride;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Every query of a run, with its feed and its ticks. Each ends by itself, so a run leaves nothing standing. */
final class QueryPlan {

    private static final int CHURN_LIFE_TICKS = 10;

    /** Ids start at a multiple of the first tick, which keeps them apart from those of earlier runs. */
    private static final long IDS_PER_TICK = 1L << 24;

    private final List<Query> queries = new ArrayList<>();
    private final List<Ride> rides = new ArrayList<>();
    private final IntArrayList cities = new IntArrayList();

    /** Only if they have names. */
    private final Long2IntOpenHashMap indexByNumber = new Long2IntOpenHashMap();

    private final int sharedCount;
    private final int firstOfSurge;
    private final Workload workload;
    private final long firstTick;
    private final long lastTick;

    QueryPlan(Workload workload, PartTraffic traffic, long firstTick) {
        this.workload = workload;
        this.firstTick = firstTick;
        lastTick = firstTick + workload.allTicks() - 1;
        traffic.sharedRides(workload.allTicks()).forEach(ride -> add(ride, "shared", true));
        sharedCount = queries.size();
        List<Ride> own = traffic.ownRides(workload.allTicks());
        for (Ride ride : own) {
            add(ride, queries.size() < workload.streams() ? "streams" : feedOf(ride), false);
        }
        int churnFeeds = Math.ceilDiv(workload.churn() * CHURN_LIFE_TICKS, workload.feedSize());
        for (int tick = 0; tick < workload.allTicks(); tick++) {
            for (int i = 0; i < workload.churn(); i++) {
                Ride on = own.get(queries.size() % Math.min(own.size(), workload.queries()));
                int until = Math.min(workload.allTicks(), tick + CHURN_LIFE_TICKS) - 1;
                add(on.brief(workload.k(), tick, until), "churn-" + i % churnFeeds, false);
            }
        }
        firstOfSurge = queries.size();
        if (workload.surgeCity() == Workload.ANY_CITY) {
            addSurge(own);
        } else {
            List<Ride> ofCity = own.stream()
                    .filter(ride -> traffic.cityOf(ride) == workload.surgeCity() - 1)
                    .toList();
            if (workload.surge() > 0) {
                addSurge(ofCity);
            } else {
                addTwins(ofCity);
            }
        }
        rides.forEach(ride -> cities.add(traffic.cityOf(ride)));
    }

    /** Doubles the matching for these rides while the surge lasts. */
    private void addTwins(List<Ride> own) {
        for (Ride ride : own) {
            int from = Math.max(ride.from(), (int) (firstSurgeTick() - firstTick));
            int until = Math.min(ride.until(), (int) (lastSurgeTick() - firstTick));
            if (from <= until) {
                int k = ride.isBrief() ? ride.k() : workload.k();
                // The nearest k that shares no search with the ride's own.
                add(ride.brief(k == Query.MAX_K ? k - 1 : k + 1, from, until), nextSurgeFeed(), false);
            }
        }
    }

    private String nextSurgeFeed() {
        return "surge-" + workload.part().index() + "-" + (queries.size() - firstOfSurge) / workload.feedSize();
    }

    /** On the riders that are costly throughout it, or on any if there are none. */
    private void addSurge(List<Ride> own) {
        int from = (int) (firstSurgeTick() - firstTick);
        int until = (int) (lastSurgeTick() - firstTick);
        List<Ride> costly = own.stream()
                .filter(ride -> ride.from() <= from && until <= ride.until())
                .filter(ride -> ride.isCostlyAt(from) && ride.isCostlyAt(until))
                .toList();
        List<Ride> riders = costly.isEmpty() ? own : costly;
        for (int i = 0; !riders.isEmpty() && i < workload.part().shareOf(workload.surge()); i++) {
            // Queries with one rider and one k share a search, and would add no work.
            int k = 1 + (workload.k() + i / riders.size()) % Query.MAX_K;
            add(riders.get(i % riders.size()).brief(k, from, until), nextSurgeFeed(), false);
        }
    }

    private String feedOf(Ride ride) {
        return "feed-" + workload.part().index() + "-"
                + Math.max(0, ride.seat() - workload.streams()) / workload.feedSize();
    }

    private long idOf(long index, boolean shared) {
        BenchPart part = workload.part();
        return firstTick * IDS_PER_TICK + index * part.count() + (shared ? 0 : part.index());
    }

    private void add(Ride ride, String feed, boolean shared) {
        // A stream can be opened only for a query that exists.
        long from = queries.size() < workload.streams() ? firstTick : firstTick + ride.from();
        int k = ride.isBrief() ? ride.k() : workload.k();
        long id = idOf(queries.size(), shared);
        long rider = ride.rider();
        QueryNames names = QueryNames.NONE;
        if (workload.names()) {
            String name = Uuids.of(id);
            String riderName = Uuids.of(rider);
            names = new QueryNames(name, riderName, List.of());
            id = Names.number(name);
            rider = Names.number(riderName);
            indexByNumber.put(id, queries.size());
        }
        queries.add(new Query(
                id,
                rider,
                k,
                "bench-" + firstTick + "-" + feed,
                List.of(),
                from,
                firstTick + ride.until(),
                workload.measure(),
                names));
        rides.add(ride);
    }

    Ride.Hardship hardshipAt(long id, long tick) {
        return rides.get(indexOf(id)).hardshipAt(tick - firstTick);
    }

    int cityOf(long id) {
        return cities.getInt(indexOf(id));
    }

    long firstTick() {
        return firstTick;
    }

    long firstMeasuredTick() {
        return firstTick + workload.warmup();
    }

    long firstSurgeTick() {
        return firstMeasuredTick() + workload.ticks() / 3;
    }

    long lastSurgeTick() {
        return firstSurgeTick() + (workload.ticks() - 1) / 3;
    }

    boolean isOfSurge(long id) {
        return indexOf(id) >= firstOfSurge;
    }

    long lastTick() {
        return lastTick;
    }

    List<Query> queries() {
        return queries;
    }

    /** The query's place in {@link #queries}, or -1. */
    int indexOf(long id) {
        if (workload.names()) {
            return indexByNumber.getOrDefault(id, -1);
        }
        long index =
                Math.floorDiv(id - firstTick * IDS_PER_TICK, workload.part().count());
        return index >= 0 && index < queries.size() && idOf(index, index < sharedCount) == id ? (int) index : -1;
    }

    /** Whether every part of the run can check this query's results. */
    boolean isCheckable(long id) {
        int index = indexOf(id);
        return index >= 0 && (workload.part().isWhole() || index < sharedCount);
    }

    BenchPart part() {
        return workload.part();
    }

    List<Query> streamed() {
        return queries.subList(0, workload.streams());
    }

    List<String> feeds() {
        return queries.stream()
                .skip(workload.streams())
                .map(Query::feed)
                .distinct()
                .toList();
    }

    NavigableMap<Long, List<Query>> byFirstTick() {
        return queries.stream().collect(Collectors.groupingBy(Query::fromTick, TreeMap::new, Collectors.toList()));
    }
}
