package io.tailwatch.faults.check;

import io.tailwatch.tools.Faults;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The breaches found so far, and counts of what was checked. Thread-safe. */
public final class CheckFindings {
    /** How far the contract lets a server's clock be from the true time. It also covers the way to the client. */
    static final long SLACK_MS = 250;

    private final Map<Rule, Faults> breaches = new EnumMap<>(Rule.class);
    private final Map<String, Long> counts = new TreeMap<>();
    private final List<String> table = new ArrayList<>();

    @SuppressWarnings("AnnotateFormatMethod")
    public synchronized void breach(Rule rule, String format, Object... arguments) {
        breaches.computeIfAbsent(rule, _ -> new Faults()).add(() -> String.format(Locale.ROOT, format, arguments));
    }

    synchronized void count(String what, long amount) {
        counts.merge(what, amount, Long::sum);
    }

    synchronized void addRow(String row) {
        table.add(row);
    }

    public synchronized Set<Rule> broken() {
        return Set.copyOf(breaches.keySet());
    }

    public synchronized String report() {
        List<String> lines = new ArrayList<>(table);
        lines.add("");
        counts.forEach((what, count) -> lines.add(String.format(Locale.ROOT, "%,12d  %s", count, what)));
        lines.add("");
        breaches.forEach((rule, faults) -> {
            lines.add("VIOLATION %s, %d times (%s)".formatted(rule, faults.count(), rule.describe()));
            faults.examples().forEach(example -> lines.add("    " + example));
        });
        lines.add(breaches.isEmpty() ? "No promise was broken." : "FAILED: " + breaches.keySet());
        return String.join("\n", lines) + "\n";
    }
}
