package io.tailwatch.tools.recording;

import static io.tailwatch.model.BadInputException.quote;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.tools.names.AbsentIds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Refuses queries whose names would mean other vehicles of the recording than their author did, and questions those that may. */
final class NamesCheck {
    /** What parts or encloses a list in JSON, Python, R or SQL. */
    private static final Pattern OF_A_LIST = Pattern.compile("[,;|\\[\\]{}()'\"]");

    private NamesCheck() {}

    static void require(List<Query> queries, Positions positions) {
        for (Query query : queries) {
            if (query.names().rider() != null) {
                requireOwnNumber(query, query.names().rider(), positions);
            }
            for (String name : query.names().exclude()) {
                requireOwnNumber(query, name, positions);
                if (positions.nameOf(Names.number(name)) == null
                        && OF_A_LIST.matcher(name).find()) {
                    throw refusal(
                            query,
                            "excludes " + quote(name) + ", which is no vehicle; put only spaces between the ids");
                }
            }
            requireNoSplitName(query, positions);
        }
    }

    /** Reads the positions from their start, and only as far as it must. */
    static List<String> warnings(List<Query> queries, Positions positions) throws IOException {
        AbsentIds absent = new AbsentIds(queries);
        long[] ticks = positions.ticks();
        positions.rewind();
        for (int i = 0; i < ticks.length && !absent.isEmpty(); i++) {
            absent.see(positions.read(ticks[i]));
        }
        positions.rewind();
        for (int i = 0; i < ticks.length && !absent.isEmpty(); i++) {
            absent.offer(positions.read(ticks[i]));
        }
        positions.rewind();
        List<String> warnings = new ArrayList<>(absent.warnings());
        Set<Long> excluded = queries.stream()
                .flatMap(query -> query.exclude().stream())
                .filter(vehicle -> !absent.has(vehicle))
                .collect(Collectors.toSet());
        positions.names().stream()
                .filter(name -> !excluded.isEmpty() && isReadAsOneOf(name, excluded))
                .findFirst()
                .ifPresent(name -> warnings.add(
                        "in exclude, %s would mean another vehicle, which is left out. To leave out the one of that name, write its number, %d."
                                .formatted(quote(name), Names.number(name))));
        return warnings;
    }

    /** As the name {@code 12.0} is read as 12, and {@code NA 123} as 123. */
    private static boolean isReadAsOneOf(String name, Set<Long> vehicles) {
        try {
            List<String> ids = QueriesFile.idsIn(name);
            return ids.size() == 1
                    && !ids.getFirst().equals(name)
                    && vehicles.contains(Names.number(ids.getFirst()))
                    && !vehicles.contains(Names.number(name));
        } catch (NumberFormatException _) {
            return false;
        }
    }

    private static void requireOwnNumber(Query query, String name, Positions positions) {
        String holder = positions.nameOf(Names.number(name));
        if (holder != null && !holder.equals(name)) {
            throw refusal(
                    query,
                    "names " + quote(name) + ", which has the same number as another vehicle; give it another name");
        }
    }

    /** A plate such as {@code AB 123} is read as two ids, and the rider's own taxi would lead the list. */
    private static void requireNoSplitName(Query query, Positions positions) {
        Map<Long, String> names = query.names().exclude().stream()
                .collect(Collectors.toMap(Names::number, name -> name, (first, _) -> first));
        List<String> words = query.exclude().stream()
                .map(id -> Names.shown(id, names.get(id)))
                .toList();
        for (int from = 0; from < words.size(); from++) {
            for (int to = from + 2; to <= words.size(); to++) {
                String name = String.join(" ", words.subList(from, to));
                if (name.codePointCount(0, name.length()) <= Names.MAX_CHARS
                        && name.equals(positions.nameOf(Names.number(name)))) {
                    throw refusal(
                            query,
                            "excludes " + quote(name) + ", whose spaces part it into several ids; write its number, "
                                    + Names.number(name));
                }
            }
        }
    }

    private static BadInputException refusal(Query query, String cause) {
        return new BadInputException("query " + QueriesFile.shown(query) + " " + cause);
    }
}
