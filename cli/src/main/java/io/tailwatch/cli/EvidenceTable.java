package io.tailwatch.cli;

import io.tailwatch.client.Sighting;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** The vehicles that were listed longest, as text. */
final class EvidenceTable {
    static final int ROWS = 10;
    private static final String ROW = "%4s %8s %12s %7s %5s  %s%n";

    private EvidenceTable() {}

    static String of(List<Sighting> longestFirst, Function<Sighting, String> remark) {
        StringBuilder text = new StringBuilder(ROW.formatted("rank", "vehicle", "ticks listed", "route", "turns", ""));
        for (int i = 0; i < Math.min(ROWS, longestFirst.size()); i++) {
            Sighting seen = longestFirst.get(i);
            String route = String.format(Locale.ROOT, "%.1f km", seen.metres() / 1000);
            text.append(
                    ROW.formatted(i + 1, seen.vehicle(), seen.ticksListed(), route, seen.turns(), remark.apply(seen)));
        }
        return text.toString();
    }
}
