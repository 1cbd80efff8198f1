package io.tailwatch.benchmarks.regions;

import io.tailwatch.benchmarks.regions.Design.Tally;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Splits the busiest server's time over the mean, tick by tick, into what a better map could cure and what none could. */
final class Unevenness {
    /** The ticks that one map usually serves. */
    private static final int EPOCH = 8;

    private final List<Tally> tallies;
    private final int servers;

    Unevenness(List<Tally> tallies, int servers) {
        this.tallies = tallies;
        this.servers = servers;
    }

    String describe(int from, int to) {
        return "in a tick %s, after the close %s, over its epoch %s, with level epochs %s"
                .formatted(
                        spread(
                                from,
                                to,
                                tick -> ratio(server -> tallies.get(tick).nanos(server))),
                        spread(from, to, tick -> ratio(server -> (double) tallies.get(tick).urgentNanos[server])),
                        spread(from, to, tick -> ratio(server -> epochNanos(server, tick))),
                        spread(
                                from,
                                to,
                                tick -> ratio(server -> tallies.get(tick).nanos(server) / epochNanos(server, tick))));
    }

    private double epochNanos(int server, int tick) {
        int first = tick / EPOCH * EPOCH;
        return tallies.subList(first, Math.min(tallies.size(), first + EPOCH)).stream()
                .mapToDouble(tally -> (double) tally.nanos(server))
                .sum();
    }

    private double ratio(IntToDoubleFunction ofServer) {
        var all = IntStream.range(0, servers).mapToDouble(ofServer).summaryStatistics();
        return all.getMax() / all.getAverage();
    }

    /** The median, and the worst in brackets. */
    private static String spread(int from, int to, IntToDoubleFunction ofTick) {
        double[] ratios = IntStream.range(from, to).mapToDouble(ofTick).toArray();
        Arrays.sort(ratios);
        return "%.2f (%.2f)".formatted(ratios[ratios.length / 2], ratios[ratios.length - 1]);
    }
}
