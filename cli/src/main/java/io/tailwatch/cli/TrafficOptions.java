package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.WrongPlace;
import io.tailwatch.tools.ClusterSettings;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** What generated traffic is like. */
final class TrafficOptions {
    @Option(
            names = "--vehicles",
            paramLabel = "N",
            defaultValue = "20000",
            description = "Vehicles (default: ${DEFAULT-VALUE}).")
    int vehicles;

    @Option(
            names = "--queries",
            paramLabel = "N",
            defaultValue = "500",
            description = "Standing queries (default: ${DEFAULT-VALUE}).")
    int queries;

    @Option(
            names = "--k",
            paramLabel = "K",
            defaultValue = "10",
            description = "Matches a query (default: ${DEFAULT-VALUE}).")
    int k;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            defaultValue = "steady",
            description =
                    "steady (default), rush-hour, event-crowd, parked-ties, dirty, sparse-reports, countryside, teleports,"
                            + " stale-fixes, wild-points, lonely, query-churn, fleet-churn, mass-jump, moving-hot-spot, flicker, everyday,"
                            + " wrong-place, country-day, country-night, tails or short-routes.")
    private String scenario;

    @Option(
            names = "--seed",
            paramLabel = "S",
            defaultValue = "1",
            description = "The same seed gives the same traffic.")
    long seed;

    @Option(
            names = "--wrong-place",
            paramLabel = "NAME=N",
            split = ",",
            description =
                    "For that scenario and country-day, which draw the rest from the seed: vehicles and riders (percent),"
                            + " distance and radius (m), speed (m/s round the spot, or 0), from and ticks.")
    private Map<String, Double> wrongPlace = new HashMap<>();

    void validate() {
        if (!wrongPlace.isEmpty() && scenario() != Scenario.WRONG_PLACE && scenario() != Scenario.COUNTRY_DAY) {
            throw new BadInputException("--wrong-place needs --scenario wrong-place or country-day");
        }
        ClusterSettings.requireRange("--vehicles", vehicles, 1, Integer.MAX_VALUE);
        ClusterSettings.requireRange("--queries", queries, 1, 10_000_000);
        ClusterSettings.requireRange("--k", k, 1, Query.MAX_K);
    }

    WrongPlace wrongPlace() {
        return WrongPlace.of(seed).with(wrongPlace);
    }

    Scenario scenario() {
        return EnumNames.parse("--scenario", scenario, Scenario.values());
    }
}
