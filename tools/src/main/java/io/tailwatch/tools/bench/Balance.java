package io.tailwatch.tools.bench;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How far the busiest server was above the mean, in every run of a few ticks. */
record Balance(List<Span> spans) {
    record Span(int fromTick, int busiest, double ratio) {
        /** Servers that did nothing are left out of the mean. Empty if that is all of them. */
        static Optional<Span> of(int fromTick, double[] byServer) {
            double mean =
                    Arrays.stream(byServer).filter(cost -> cost > 0).average().orElse(0);
            return IntStream.range(0, byServer.length)
                    .filter(server -> byServer[server] > 0)
                    .mapToObj(server -> new Span(fromTick, server, byServer[server] / mean))
                    .max(BY_RATIO);
        }
    }

    private static final Comparator<Span> BY_RATIO = Comparator.comparingDouble(Span::ratio);

    double worst() {
        return spans.stream().mapToDouble(Span::ratio).max().orElse(Double.NaN);
    }

    /** The median, the worst, and the runs that start this many ticks apart. */
    String describe(int step) {
        if (spans.isEmpty()) {
            return "no server worked";
        }
        List<Span> ranked = spans.stream().sorted(BY_RATIO).toList();
        int first = spans.getFirst().fromTick;
        return String.format(
                Locale.ROOT,
                "median %.2f; worst on server %d from tick %d; in turn %s",
                ranked.get(ranked.size() / 2).ratio,
                ranked.getLast().busiest,
                ranked.getLast().fromTick,
                spans.stream()
                        .filter(span -> (span.fromTick - first) % step == 0)
                        .map(span -> String.format(Locale.ROOT, "%.2f", span.ratio))
                        .collect(Collectors.joining(" ")));
    }
}
