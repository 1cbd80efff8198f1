package io.tailwatch.tools.recording;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.WholeNumbers;
import io.tailwatch.roads.csv.CsvTable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** {@code queries.csv}: {@code query,rider,k,from_tick,until_tick}, and optionally {@code exclude} and {@code measure}. */
public final class QueriesFile {
    private QueriesFile() {}

    /** The queries, all in the default feed, in order of first tick and then of id. */
    public static List<Query> read(Path file) {
        Map<Long, Query> byId = new HashMap<>();
        try (CsvTable table = CsvTable.open(file)) {
            int id = table.column("query");
            int rider = table.column("rider");
            int k = table.column("k");
            int from = table.column("from_tick");
            int until = table.column("until_tick");
            // A column that is nearly so named must not be passed over: the rider's own taxi would lead the list.
            int exclude = table.hasNameWith("exclu") ? table.column("exclude") : -1;
            int measure = table.hasNameWith("measur") ? table.column("measure") : -1;
            while (table.next()) {
                long fromTick = table.tick(from, 0, Positions.MAX_TICK);
                Query query = new Query(
                        table.integer(id, 0, Long.MAX_VALUE),
                        table.integer(rider, 0, Long.MAX_VALUE),
                        (int) table.integer(k, 1, Query.MAX_K),
                        Query.DEFAULT_FEED,
                        exclude < 0 ? List.of() : excluded(table, exclude),
                        fromTick,
                        table.tick(until, fromTick, Positions.MAX_TICK),
                        measure < 0
                                ? Measure.SAME_TICK
                                : Measure.named(table.text(measure))
                                        .orElseThrow(() -> table.badField(measure, Measure.CHOICES)));
                Query earlier = byId.putIfAbsent(query.id(), query);
                if (earlier != null && !earlier.equals(query)) {
                    throw table.error("query " + query.id() + " is on an earlier line too, with other values");
                }
            }
        }
        return byId.values().stream()
                .sorted(Comparator.comparingLong(Query::fromTick).thenComparingLong(Query::id))
                .toList();
    }

    private static List<Long> excluded(CsvTable table, int column) {
        try {
            List<Long> ids = Pattern.compile("\\s+")
                    .splitAsStream(table.text(column))
                    .filter(id -> !id.isEmpty())
                    .map(WholeNumbers::parse)
                    .toList();
            if (ids.size() <= Query.MAX_EXCLUDED && ids.stream().allMatch(id -> id >= 0)) {
                return ids;
            }
        } catch (NumberFormatException _) {
            // Reported below, like too many.
        }
        throw table.badField(column, "at most " + Query.MAX_EXCLUDED + " vehicle ids with spaces between them");
    }

    public static void write(List<Query> queries, Path file) throws IOException {
        try (Writer out = Files.newBufferedWriter(file)) {
            boolean excludes =
                    queries.stream().anyMatch(query -> !query.exclude().isEmpty());
            boolean measures = queries.stream().anyMatch(query -> query.measure() != Measure.SAME_TICK);
            out.write("query,rider,k,from_tick,until_tick" + (measures ? ",measure" : "")
                    + (excludes ? ",exclude\n" : "\n"));
            for (Query query : queries) {
                out.write(query.id() + "," + query.rider() + "," + query.k() + "," + query.fromTick() + ","
                        + query.untilTick() + (measures ? "," + query.measure().label() : "") + (excludes ? "," : ""));
                out.write(query.exclude().stream().map(String::valueOf).collect(Collectors.joining(" ", "", "\n")));
            }
        }
    }
}
