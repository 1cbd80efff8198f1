package io.tailwatch.cli;

import io.tailwatch.client.Sighting;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The vehicles that were listed longest, as text. */
final class EvidenceTable {
    static final int ROWS = 10;
    private static final int LEAST_VEHICLE_WIDTH = 8;
    private static final String OR_MORE = "+";

    /** These would move a terminal's cursor, or reorder or break its line. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private EvidenceTable() {}

    /** An id as its user knows it, for a terminal. */
    static String shown(long number, @Nullable String name) {
        return name == null
                ? Long.toString(number)
                : UNPRINTABLE
                        .matcher(name)
                        .replaceAll(found -> "<U+%04X>".formatted(found.group().codePointAt(0)));
    }

    static String of(List<Sighting> longestFirst, Function<Sighting, String> remark) {
        List<String> ids = longestFirst.stream()
                .limit(ROWS)
                .map(seen -> shown(seen.vehicle(), seen.vehicleName()))
                .toList();
        int width = ids.stream().mapToInt(String::length).reduce(LEAST_VEHICLE_WIDTH, Math::max);
        String row = "%4s %" + width + "s %12s %7s %5s  %s%n";
        StringBuilder text = new StringBuilder(row.formatted("rank", "vehicle", "ticks listed", "route", "turns", ""));
        for (int i = 0; i < ids.size(); i++) {
            Sighting seen = longestFirst.get(i);
            String ticks = seen.ticksListed() + (seen.isLeastCount() ? OR_MORE : "");
            String more = seen.isLeastRoute() ? OR_MORE : "";
            String route = String.format(Locale.ROOT, "%.1f%s km", seen.metres() / 1000, more);
            text.append(row.formatted(i + 1, ids.get(i), ticks, route, seen.turns() + more, remark.apply(seen)));
        }
        return text.toString();
    }
}
