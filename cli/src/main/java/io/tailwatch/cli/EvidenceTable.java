package io.tailwatch.cli;

import io.tailwatch.client.Sighting;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** The vehicles that were listed longest, as text. */
final class EvidenceTable {
    static final int ROWS = 10;
    private static final String ROW = "%4s %8s %12s %7s %5s  %s%n";
    private static final String OR_MORE = "+";

    private EvidenceTable() {}

    static String of(List<Sighting> longestFirst, Function<Sighting, String> remark) {
        StringBuilder text = new StringBuilder(ROW.formatted("rank", "vehicle", "ticks listed", "route", "turns", ""));
        for (int i = 0; i < Math.min(ROWS, longestFirst.size()); i++) {
            Sighting seen = longestFirst.get(i);
            String ticks = seen.ticksListed() + (seen.isLeastCount() ? OR_MORE : "");
            String more = seen.isLeastRoute() ? OR_MORE : "";
            String route = String.format(Locale.ROOT, "%.1f%s km", seen.metres() / 1000, more);
            text.append(ROW.formatted(i + 1, seen.vehicle(), ticks, route, seen.turns() + more, remark.apply(seen)));
        }
        return text.toString();
    }
}
