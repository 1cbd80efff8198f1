package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.paths.Workers;
import io.tailwatch.region.LocalQueries.Survey;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.city.Cities;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Keeps one city's trouble its own. A city's share of the matching is what the median city would need if it had as many roads. What one asks
 * for far beyond that is in a higher <em>tier</em>, and every region does all of a lower tier first. So tiers cost nothing while there is time for all.
 */
public final class FairShares {
    /** Cities' peaks differ by this much on any day. */
    private static final double TOLERATED = 1.5;
    /** Every city's share is raised by this part of the country's, since a few costly riders can double what a town needs. */
    private static final double SLACK = 0.03;
    /** Riders between cities count as one more. They are all lonely, so its few roads say nothing of their cost. */
    private static final double BETWEEN_CITIES = 0.1;

    private static final int TICKS_BETWEEN_LOOKS = 64;

    private final Cities cities;
    private final double[] weights;
    private final UnaryOperator<long[]> inAllRegions;

    /** @param inAllRegions is told the microseconds a tick that each city's queries in this region need, and adds the other regions' */
    public FairShares(Cities cities, UnaryOperator<long[]> inAllRegions) {
        this.cities = cities;
        this.inAllRegions = inAllRegions;
        double nodes = IntStream.range(0, cities.count()).map(cities::size).sum();
        weights = new double[cities.count() + 1];
        Arrays.setAll(weights, city -> city < cities.count() ? cities.size(city) / nodes : BETWEEN_CITIES);
    }

    /** Gives the queries of the tick after this one their tiers. */
    void divide(LocalQueries queries, Predicate<LocalQuery> due, Engine engine, long tick, Workers workers) {
        if (cities.count() == 1) {
            return;
        }
        Survey claims = queries.survey(
                workers,
                tick,
                row -> claim(queries.routines, row, tick),
                local -> due.test(local) ? claim(local, engine, tick) : Survey.SKIPPED);
        long[] here = new long[weights.length];
        for (int claim : claims.marks()) {
            if (claim != Survey.SKIPPED) {
                here[claim % weights.length] += claim / weights.length;
            }
        }
        double[] excesses = excesses(inAllRegions.apply(here));
        if (IntStream.range(0, here.length).noneMatch(city -> here[city] > 0 && excesses[city] > 1)) {
            return;
        }
        List<LocalQuery> claimants = claims.marked();
        claimants.removeIf(local -> excesses[local.city] <= 1);
        claimants.forEach(queries.routines::release);
        // The cheapest get the share, if their cost is known.
        claimants.sort(Comparator.comparingLong(local -> local.extraNanos));
        long[] given = new long[here.length];
        for (LocalQuery local : claimants) {
            double excess = excesses[local.city];
            if (!local.usedSince(tick) || (given[local.city] += local.demandMicros(tick)) > here[local.city] / excess) {
                local.setTier(1 + Math.getExponent(excess));
            }
        }
    }

    /** Its demand and its city in one number. */
    private int claim(LocalQuery local, Engine engine, long tick) {
        if (looksForCity(local.city, local.slot, tick)) {
            local.city = cityOf(engine.path(local.slot).points(), local.city);
        }
        local.setTier(0);
        return local.demandMicros(tick) * weights.length + local.city;
    }

    private int claim(Routines routines, int row, long tick) {
        int city = routines.city(row);
        return looksForCity(city, routines.slot(row), tick)
                ? Survey.UNTOLD
                : LocalQuery.routineMicros(routines.k(row)) * weights.length + city;
    }

    private static boolean looksForCity(int known, int slot, long tick) {
        return known == LocalQuery.NO_CITY || (tick + slot) % TICKS_BETWEEN_LOOKS == 0;
    }

    /** Each city's demand, over what is tolerated. */
    private double[] excesses(long[] demands) {
        double[] rates = IntStream.range(0, cities.count())
                .filter(city -> demands[city] > 0)
                .mapToDouble(city -> (double) demands[city] / weights[city])
                .sorted()
                .toArray();
        double usual = rates.length == 0 ? Double.POSITIVE_INFINITY : rates[(rates.length - 1) / 2];
        return IntStream.range(0, demands.length)
                .mapToDouble(city -> (double) demands[city] / (TOLERATED * usual * (weights[city] + SLACK)))
                .toArray();
    }

    /** Phones that report a wrong place outside their city are still its trouble. */
    private int cityOf(long[] points, int lastCity) {
        for (long point : points) {
            int city = cities.ofEdge(Point.edge(point));
            if (city != Cities.NONE) {
                return city;
            }
        }
        return lastCity == LocalQuery.NO_CITY ? cities.count() : lastCity;
    }
}
