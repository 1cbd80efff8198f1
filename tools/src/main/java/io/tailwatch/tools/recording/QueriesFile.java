package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.WholeNumbers;
import io.tailwatch.roads.csv.CsvIds;
import io.tailwatch.roads.csv.CsvTable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code queries.csv}: {@code query,rider,k,from_tick,until_tick}, and optionally {@code exclude} and {@code measure}. */
public final class QueriesFile {
    /** A no-break space before three digits may part thousands, and is left for {@link CsvIds} to refuse. */
    private static final Pattern SPACES = Pattern.compile("\\s+|(?!(?<=\\d)[\\u00A0\\u202F]\\d{3}\\b)\\p{Z}");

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
            table.expectNumbersIn(k, from, until);
            while (table.next()) {
                String queryId = table.id(id);
                String riderId = table.id(rider);
                List<String> excluded = exclude < 0 ? List.of() : excluded(table, exclude);
                long fromTick = table.tick(from, 0, Positions.MAX_TICK);
                Query query = new Query(
                        Names.number(queryId),
                        Names.number(riderId),
                        (int) table.integer(k, 1, Query.MAX_K),
                        Query.DEFAULT_FEED,
                        excluded.stream().map(Names::number).toList(),
                        fromTick,
                        table.tick(until, fromTick, Positions.MAX_TICK),
                        measure < 0
                                ? Measure.SAME_TICK
                                : Measure.named(table.text(measure))
                                        .orElseThrow(() -> table.badField(measure, Measure.CHOICES)),
                        new QueryNames(
                                Names.nameOf(queryId),
                                Names.nameOf(riderId),
                                excluded.stream()
                                        .filter(one -> Names.nameOf(one) != null)
                                        .toList()));
                Query earlier = byId.putIfAbsent(query.id(), query);
                if (earlier != null && !earlier.equals(query)) {
                    throw table.error("query " + shown(query)
                            + (Objects.equals(
                                            earlier.names().query(),
                                            query.names().query())
                                    ? " is on an earlier line too, with other values"
                                    : " has the same number as one on an earlier line; give it another name"));
                }
            }
        }
        return byId.values().stream()
                .sorted(Comparator.comparingLong(Query::fromTick).thenComparingLong(Query::id))
                .toList();
    }

    /** Each as a name or a plain number. */
    private static List<String> excluded(CsvTable table, int column) {
        try {
            List<String> ids = idsIn(table.text(column)).stream()
                    .map(id -> Names.nameOf(id) == null ? id : table.name(id))
                    .toList();
            if (ids.size() <= Query.MAX_EXCLUDED) {
                return ids;
            }
        } catch (NumberFormatException _) {
            // Reported below, like too many.
        }
        throw table.badField(column, "at most " + Query.MAX_EXCLUDED + " vehicle ids with spaces between them");
    }

    /** The ids that a cell of {@code exclude} means. Throws a {@link NumberFormatException} for a number that is none. */
    static List<String> idsIn(String cell) {
        return SPACES.splitAsStream(cell)
                .filter(id -> !CsvIds.isAbsent(id))
                .map(id -> CsvIds.isName(id) ? id : Long.toString(requireId(WholeNumbers.parse(id))))
                .toList();
    }

    private static long requireId(long number) {
        if (number < 0) {
            throw new NumberFormatException(number + " is negative");
        }
        return number;
    }

    /** A query as messages name it. */
    static String shown(Query query) {
        return shown(query.id(), query.names().query());
    }

    static String shown(long number, @Nullable String name) {
        return name == null ? Long.toString(number) : BadInputException.quote(name);
    }

    /** Writes every id as its number. */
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
