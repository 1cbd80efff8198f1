package io.tailwatch.tools.bench;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Window;
import io.tailwatch.tools.Faults;
import io.tailwatch.tools.TickCosts;
import io.tailwatch.tools.TickWaits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A run's figures, over its measured ticks. */
final class BenchReport {
    private static final int BALANCE_TICKS = 10;
    private static final int MOST_DISTURBANCES = 25;
    private static final int MOST_TICKS_LISTED = 16;
    private static final double MIN_ACCEPTED_SHARE = 0.9999;

    private final Workload workload;
    private final Schedule schedule;
    private final Window window;
    private final long firstTick;
    private final List<Tally> tallies;
    private final TickCosts costs;
    private final int mostStaleTicks;
    private final ClusterClock clock;
    private final Tally total;

    BenchReport(
            Workload workload,
            Schedule schedule,
            Window window,
            long firstTick,
            List<Tally> tallies,
            TickCosts costs,
            int mostStaleTicks,
            ClusterClock clock) {
        this.clock = clock;
        this.workload = workload;
        this.schedule = schedule;
        this.window = window;
        this.firstTick = firstTick;
        this.tallies = tallies;
        this.costs = costs;
        this.mostStaleTicks = mostStaleTicks;
        total = Tally.sum(tallies.subList(workload.warmup(), tallies.size()));
    }

    List<String> lines() {
        List<String> lines = new ArrayList<>();
        lines.add(line(
                "Load",
                "%,d vehicles, %,d %squeries%s%s, k = %d, %s, seed %d; %d ticks after %d of warm-up",
                workload.vehicles(),
                workload.queries(),
                workload.measure() == Measure.TRAIL ? "trail " : "",
                workload.names() ? " with names" : "",
                workload.reports() == Reports.EDGES ? "" : ", " + nameOf(workload.reports()),
                workload.k(),
                nameOf(workload.scenario()),
                workload.seed(),
                workload.ticks(),
                workload.warmup()));
        if (!workload.part().isWhole()) {
            lines.add(line(
                    "Part",
                    "%d of %d; results and positions are this part's, costs are the whole run's",
                    workload.part().index() + 1,
                    workload.part().count()));
        }
        addResults(lines);
        lines.add(line("Clock", "%s", clock));
        addPositions(lines);
        addCosts(lines);
        addEpoch(lines);
        addWaits(lines);
        addDisturbances(lines);
        return lines;
    }

    List<String> verdict(String doubts, String due, int samples, String sampleKinds, Faults faults) {
        List<String> lines = new ArrayList<>();
        lines.add(line("Unknown outcomes", "%s", doubts));
        lines.add(line("Due", "%s", due));
        lines.add(line("Samples", "%s", sampleKinds));
        lines.add(line(
                "Checked",
                "%,d results for order and gaps, %,d against the oracle: %s",
                Tally.sum(tallies).results(),
                samples,
                faults.verdict()));
        faults.examples().forEach(example -> lines.add(line("Fault", "%s", example)));
        return lines;
    }

    private void addResults(List<String> lines) {
        lines.add(line(
                "Exact and on time",
                "%s of %,d (%,d no_path among them)",
                percent(total.onTime(), total.due),
                total.due,
                total.noPath));
        lines.add(line(
                "Stale",
                "%,d late, %,d incomplete; at most %d ticks of any one query",
                total.late,
                total.incomplete,
                mostStaleTicks));
        lines.add(line(
                "Stale ticks",
                "%d, and %d in the warm-up",
                staleTicks(tallies.subList(workload.warmup(), tallies.size())),
                staleTicks(tallies.subList(0, workload.warmup()))));
        lines.add(line(
                "Close to receipt",
                "p50 %.0f ms, p99 %.0f ms, max %.0f ms",
                Tally.millis(total.latency, 50),
                Tally.millis(total.latency, 99),
                Tally.millis(total.latency, 100)));
    }

    private static long staleTicks(List<Tally> ticks) {
        return ticks.stream().filter(tick -> tick.onTime() < tick.due).count();
    }

    private void addPositions(List<String> lines) {
        long accepted = total.saved();
        String verdict = accepted < MIN_ACCEPTED_SHARE * total.offered
                ? " (under 99.99%: without faults, this run does not count)"
                : "";
        lines.add(line(
                "Accepted",
                "%s of %,d sent in time; refused: %s%s%s",
                percent(accepted, total.offered),
                total.offered,
                total.positions.refusals(),
                total.delayed == 0
                        ? ""
                        : "; " + percent(total.delayed, total.delayed + total.offered) + " were sent too late",
                verdict));
        lines.add(line(
                "Refused in warm-up",
                "%s",
                Tally.sum(tallies.subList(0, workload.warmup())).positions.refusals()));
        lines.add(line(
                "Acknowledgement",
                "p50 %.1f ms, p99 %.1f ms, max %.0f ms",
                Tally.millis(total.acknowledgement, 50),
                Tally.millis(total.acknowledgement, 99),
                Tally.millis(total.acknowledgement, 100)));
        Tally whole = Tally.sum(tallies);
        lines.add(line(
                "Load generator",
                "%s; at most %d ms behind, and %d ms in the warm-up",
                whole.heldUp == 0
                        ? "kept up"
                        : String.format(
                                Locale.ROOT,
                                "FELL BEHIND: it kept %,d positions until too late, %,d of them in the warm-up",
                                whole.heldUp,
                                whole.heldUp - total.heldUp),
                total.worstSendLag / 1000,
                Tally.sum(tallies.subList(0, workload.warmup())).worstSendLag / 1000));
    }

    private void addCosts(List<String> lines) {
        lines.add(line(
                "Each tick",
                "%,.0f lookups, %,.0f paths moved",
                Arrays.stream(mean(cost -> (double) cost.lookups())).sum(),
                Arrays.stream(mean(cost -> (double) cost.migrated())).sum()));
        lines.add(cpuLine("Matching CPU", TickCosts.Cost::matchCpuMillis));
        lines.add(cpuLine("Process CPU", TickCosts.Cost::processCpuMillis));
        lines.add(line(
                "CPU a result",
                "%.1f microseconds of the processes, %.1f of matching",
                microsAResult(TickCosts.Cost::processCpuMillis),
                microsAResult(TickCosts.Cost::matchCpuMillis)));
        Balance matching = balance(TickCosts.Cost::matchCpuMillis);
        Balance process = balance(TickCosts.Cost::processCpuMillis);
        lines.add(line(
                "Balance",
                "busiest server / mean over any %d ticks: matching %.2f, process %.2f",
                BALANCE_TICKS,
                matching.worst(),
                process.worst()));
        lines.add(line("Matching balance", "%s", matching.describe(BALANCE_TICKS)));
        lines.add(line("Process balance", "%s", process.describe(BALANCE_TICKS)));
        double[] megabytes = Arrays.stream(costs.peakRssBytes())
                .mapToDouble(bytes -> bytes / 1e6)
                .toArray();
        lines.add(line(
                "Peak RSS",
                "%.0f MB at most; by server %s",
                Arrays.stream(megabytes).max().orElse(0),
                listed(megabytes)));
    }

    /** Work that comes once an epoch shows here, where the run's means would hide it. */
    private void addEpoch(List<String> lines) {
        int period = window.period();
        double[] p50 = new double[period];
        double[] p99 = new double[period];
        double[] matching = new double[period];
        for (int place = 0; place < period; place++) {
            int first = workload.warmup() + Math.floorMod(place - firstTick - workload.warmup(), period);
            int[] ticks = IntStream.iterate(first, i -> i < tallies.size(), i -> i + period)
                    .toArray();
            Tally sum = Tally.sum(Arrays.stream(ticks).mapToObj(tallies::get).toList());
            p50[place] = Tally.millis(sum.latency, 50);
            p99[place] = Tally.millis(sum.latency, 99);
            matching[place] = Arrays.stream(ticks)
                    .mapToDouble(i -> Arrays.stream(mean(TickCosts.Cost::matchCpuMillis, i, 1))
                            .sum())
                    .average()
                    .orElse(0);
        }
        lines.add(line(
                "By tick of epoch",
                "p50 %s ms; p99 %s ms; matching CPU %s ms",
                listed(p50),
                listed(p99),
                listed(matching)));
    }

    private void addWaits(List<String> lines) {
        TickWaits waits = costs.waits(firstTick + workload.warmup(), firstTick + tallies.size() - 1);
        if (!waits.paths().isEmpty()) {
            lines.add(line("Critical path", "mean %s", waits.mean()));
            waits.late(MOST_TICKS_LISTED).forEach(tick -> lines.add(line("Late tick", "%s", tick)));
        }
    }

    /** The worst ones, in order of time. */
    private void addDisturbances(List<String> lines) {
        List<Disturbance> all = Disturbance.worstFirst(Disturbance.among(firstTick, tallies));
        all.stream()
                .limit(MOST_DISTURBANCES)
                .sorted(Comparator.comparingLong(Disturbance::firstTick))
                .forEach(disturbance -> lines.add(describe(disturbance)));
        if (all.size() > MOST_DISTURBANCES) {
            lines.add(line("Disturbed", "%d more times, each less", all.size() - MOST_DISTURBANCES));
        }
    }

    private String describe(Disturbance disturbance) {
        List<Tally> ticks = disturbance.ticks();
        Tally sum = Tally.sum(ticks);
        long number = disturbance.firstTick() - firstTick;
        return line(
                "Disturbed",
                "at %d (tick %d%s) for %d: on time %s; saved %s%s",
                disturbance.firstTick() * schedule.tickMillis() / 1000,
                number,
                number < workload.warmup() ? ", warm-up" : "",
                ticks.size(),
                shares(ticks, Tally::onTime, tick -> tick.due),
                shares(ticks, Tally::saved, tick -> tick.offered),
                sum.heldUp == 0 ? "" : "; the load generator was " + sum.worstSendLag / 1000 + " ms behind");
    }

    /** Such as "66.33% (0 99 100)": the share over all of these ticks, and in each of the first few. */
    private static String shares(List<Tally> ticks, ToLongFunction<Tally> part, ToLongFunction<Tally> whole) {
        Function<Tally, String> share = tally -> part.applyAsLong(tally) >= whole.applyAsLong(tally)
                ? "100"
                : BigDecimal.valueOf(10_000 * part.applyAsLong(tally) / whole.applyAsLong(tally), 2)
                        .stripTrailingZeros()
                        .toPlainString();
        String overall = share.apply(Tally.sum(ticks));
        if (ticks.size() == 1 || overall.equals("100")) {
            return overall + "%";
        }
        return ticks.stream()
                .limit(MOST_TICKS_LISTED)
                .map(share)
                .collect(Collectors.joining(" ", overall + "% (", ticks.size() > MOST_TICKS_LISTED ? " ...)" : ")"));
    }

    static String nameOf(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private String cpuLine(String label, ToDoubleFunction<TickCosts.Cost> measure) {
        double[] byServer = mean(measure);
        return line(
                label, "%.0f ms a tick; by server %s", Arrays.stream(byServer).sum(), listed(byServer));
    }

    /** The costs are the whole run's, and each of its parts is due about as many results as this one. */
    private double microsAResult(ToDoubleFunction<TickCosts.Cost> millis) {
        long results = total.due * workload.part().count();
        return 1000 * Arrays.stream(mean(millis)).sum() * workload.ticks() / Math.max(1, results);
    }

    private double[] mean(ToDoubleFunction<TickCosts.Cost> measure) {
        return mean(measure, workload.warmup(), workload.ticks());
    }

    /** Each server's mean over a run of ticks, counted from the run's first. */
    private double[] mean(ToDoubleFunction<TickCosts.Cost> measure, int from, int ticks) {
        double[] means = new double[costs.of(firstTick).size()];
        for (int i = from; i < from + ticks; i++) {
            List<TickCosts.Cost> servers = costs.of(firstTick + i);
            Arrays.setAll(means, server -> means[server] + measure.applyAsDouble(servers.get(server)) / ticks);
        }
        return means;
    }

    private Balance balance(ToDoubleFunction<TickCosts.Cost> measure) {
        int ticks = Math.min(BALANCE_TICKS, workload.ticks());
        return new Balance(IntStream.rangeClosed(workload.warmup(), workload.allTicks() - ticks)
                .mapToObj(from -> Balance.Span.of(from, mean(measure, from, ticks)))
                .flatMap(Optional::stream)
                .toList());
    }

    String csv() {
        StringBuilder out = new StringBuilder(
                "tick,measured,offered,accepted,due,on_time,late,incomplete,p50_ms,p99_ms,max_ms,ack_p99_ms,"
                        + "lookups,migrated,match_cpu_ms,busiest_match_cpu_ms,process_cpu_ms,busiest_process_cpu_ms\n");
        for (int i = 0; i < tallies.size(); i++) {
            Tally tick = tallies.get(i);
            List<TickCosts.Cost> servers = costs.of(firstTick + i);
            var matching =
                    servers.stream().mapToDouble(TickCosts.Cost::matchCpuMillis).summaryStatistics();
            var process = servers.stream()
                    .mapToDouble(TickCosts.Cost::processCpuMillis)
                    .summaryStatistics();
            out.append(String.format(
                    Locale.ROOT,
                    "%d,%d,%d,%d,%d,%d,%d,%d,%.0f,%.0f,%.0f,%.1f,%d,%d,%.1f,%.1f,%.1f,%.1f\n",
                    firstTick + i,
                    i < workload.warmup() ? 0 : 1,
                    tick.offered,
                    tick.saved(),
                    tick.due,
                    tick.onTime(),
                    tick.late,
                    tick.incomplete,
                    Tally.millis(tick.latency, 50),
                    Tally.millis(tick.latency, 99),
                    Tally.millis(tick.latency, 100),
                    Tally.millis(tick.acknowledgement, 99),
                    servers.stream().mapToLong(TickCosts.Cost::lookups).sum(),
                    servers.stream().mapToLong(TickCosts.Cost::migrated).sum(),
                    matching.getSum(),
                    matching.getMax(),
                    process.getSum(),
                    process.getMax()));
        }
        return out.toString();
    }

    /** Rounds down, so that 100% means every one. */
    static String percent(long part, long whole) {
        return String.format(Locale.ROOT, "%.4f%%", whole == 0 ? 0 : Math.floor(1e6 * part / whole) / 1e4);
    }

    private static String listed(double[] values) {
        return Arrays.stream(values)
                .mapToObj(value -> Long.toString(Math.round(value)))
                .collect(Collectors.joining(" "));
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static String line(String label, String format, Object... values) {
        return "%-19s".formatted(label) + String.format(Locale.ROOT, format, values);
    }
}
