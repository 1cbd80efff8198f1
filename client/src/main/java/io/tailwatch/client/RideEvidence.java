package io.tailwatch.client;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Counts how long each vehicle is listed in one query's results. One list says little, but strangers soon leave it and a
 * follower does not. A result that is stale, or has no path for the rider, counts neither for a vehicle nor against it. Thread-safe.
 */
public final class RideEvidence {
    /** Long enough for a follower to miss a light and catch up. */
    public static final long USUAL_MEMORY_TICKS = 120;

    private static final Comparator<Count> LONGEST_FIRST = Comparator.comparingLong((Count count) -> -count.ticksListed)
            .thenComparingLong(count -> -count.lastTick)
            .thenComparingInt(count -> count.rank);

    private static final class Count {
        final long vehicle;
        final long firstTick;
        long lastTick;
        long ticksListed;
        long ticksMissed;
        int rank;
        boolean isLeast;

        @Nullable
        String name;

        OptionalInt lagTicks = OptionalInt.empty();

        Count(long vehicle, long firstTick) {
            this.vehicle = vehicle;
            this.firstTick = firstTick;
        }
    }

    private final long memoryTicks;
    private final Map<Long, Count> counts = new HashMap<>();
    private final Odometer route = new Odometer();
    private long through = Long.MIN_VALUE;

    /** For so many more results, a newcomer might be remembered from a tick that was not counted. */
    private long resultsInDoubt;

    public RideEvidence() {
        this(USUAL_MEMORY_TICKS);
    }

    /** Forgets a vehicle that so many results in a row have not listed. */
    public RideEvidence(long memoryTicks) {
        if (memoryTicks < 1) {
            throw new IllegalArgumentException("memoryTicks must be positive, not " + memoryTicks);
        }
        this.memoryTicks = memoryTicks;
    }

    /** Takes the query's next result. A tick that it has counted or passed is ignored. */
    public synchronized void add(Result result) {
        boolean hasLostTheRider = result.status() == Status.NO_PATH && !counts.isEmpty();
        if (hasLostTheRider || result.tick() <= through) {
            return;
        }
        if (result.status().isStale()) {
            resultsInDoubt = memoryTicks;
            counts.values().forEach(count -> count.isLeast = true);
            return;
        }
        if (through != Long.MIN_VALUE && result.tick() > through + 1) {
            resultsInDoubt = memoryTicks;
        }
        through = result.tick();
        counts.values().forEach(count -> count.ticksMissed++);
        for (int rank = 0; rank < result.vehicles().length; rank++) {
            Count count = countOf(result.vehicles()[rank], result.names().vehicle(rank));
            count.lastTick = through;
            count.ticksListed++;
            count.ticksMissed = 0;
            count.rank = rank;
            count.lagTicks = result.hasLags() ? OptionalInt.of(result.lagTicks()[rank]) : OptionalInt.empty();
        }
        if (resultsInDoubt > 0) {
            resultsInDoubt--;
            counts.values().forEach(count -> count.isLeast = true);
        }
        counts.values().removeIf(count -> count.ticksMissed >= memoryTicks);
        route.forgetBefore(counts.values().stream()
                .mapToLong(count -> count.firstTick)
                .min()
                .orElse(through));
    }

    /** A number can pass to another name once the first has expired, and is then another vehicle. */
    private Count countOf(long vehicle, @Nullable String name) {
        Count count = counts.get(vehicle);
        if (count == null || (name != null && count.name != null && !name.equals(count.name))) {
            count = new Count(vehicle, through);
            counts.put(vehicle, count);
        }
        count.name = name == null ? count.name : name;
        return count;
    }

    /** Takes the rider's next fix, for the metres and turns. Results have no places. One that is not newer than the last is ignored. */
    public synchronized void riderAt(long tick, double lat, double lon) {
        if (!Double.isFinite(lat) || !Double.isFinite(lon)) {
            throw new IllegalArgumentException("%s and %s are not a latitude and a longitude".formatted(lat, lon));
        }
        route.add(tick, lat, lon);
    }

    /** Every vehicle that it remembers. Of those listed equally long, the better in the latest list comes first. */
    public synchronized List<Sighting> longestFirst() {
        return counts.values().stream()
                .sorted(LONGEST_FIRST)
                .map(this::sighting)
                .toList();
    }

    private Sighting sighting(Count count) {
        Odometer.Route went = route.between(count.firstTick, count.lastTick);
        boolean isListed = count.ticksMissed == 0;
        return new Sighting(
                count.vehicle,
                count.ticksListed,
                count.firstTick,
                count.lastTick,
                isListed,
                isListed ? count.lagTicks : OptionalInt.empty(),
                went.metres(),
                went.turns(),
                count.isLeast,
                count.isLeast || went.isLeast(),
                count.name);
    }
}
