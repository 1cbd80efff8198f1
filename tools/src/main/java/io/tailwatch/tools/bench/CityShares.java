package io.tailwatch.tools.bench;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Cities;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Each city's own share of results on time, over the measured ticks. A whole country's would hide a small city. Thread-safe. */
final class CityShares {
    private final QueryPlan plan;
    private final RoadGraph graph;
    private final Cities cities;

    /** By city, and last for the roads between them. */
    private final long[] due;

    private final long[] onTime;
    private final int[] rowOfQuery;

    CityShares(QueryPlan plan, RoadGraph graph, Cities cities) {
        this.plan = plan;
        this.graph = graph;
        this.cities = cities;
        due = new long[cities.count() + 1];
        onTime = new long[due.length];
        rowOfQuery = new int[plan.queries().size()];
        for (int i = 0; i < rowOfQuery.length; i++) {
            Query query = plan.queries().get(i);
            int city = plan.cityOf(query.id());
            rowOfQuery[i] = city == Cities.NONE ? cities.count() : city;
            long first = Math.max(query.fromTick(), plan.firstMeasuredTick());
            due[rowOfQuery[i]] += Math.max(0, query.untilTick() + 1 - first);
        }
    }

    synchronized void received(FeedEvent event) {
        if (event.tick() < plan.firstMeasuredTick()) {
            return;
        }
        for (Result result : event.results()) {
            int index = plan.indexOf(result.query());
            if (index >= 0 && !result.status().isStale()) {
                onTime[rowOfQuery[index]]++;
            }
        }
    }

    /** The worst city, and each one if there are several. */
    synchronized List<String> lines() {
        List<String> lines = new ArrayList<>();
        IntStream.range(0, cities.count())
                .filter(city -> due[city] > 0)
                .boxed()
                .min(Comparator.comparingDouble(city -> (double) onTime[city] / due[city]))
                .ifPresent(worst -> lines.add(BenchReport.line(
                        "Worst city",
                        "%s on time, in city %d of %d",
                        BenchReport.percent(onTime[worst], due[worst]),
                        worst + 1,
                        cities.count())));
        for (int city = 0; cities.count() > 1 && city < cities.count(); city++) {
            lines.add(BenchReport.line(
                    "City " + (city + 1),
                    "%s; %,d nodes round %.2f,%.2f",
                    share(city),
                    cities.size(city),
                    graph.lat(cities.centre(city)),
                    graph.lon(cities.centre(city))));
        }
        if (due[cities.count()] > 0) {
            lines.add(BenchReport.line("Between cities", "%s", share(cities.count())));
        }
        return lines;
    }

    private String share(int row) {
        return due[row] == 0
                ? "no queries"
                : String.format(Locale.ROOT, "%s of %,d", BenchReport.percent(onTime[row], due[row]), due[row]);
    }
}
