package io.tailwatch.tools.replay;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.tools.OutcomeCounts;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.tools.TickCosts;
import io.tailwatch.tools.recording.Positions;
import io.tailwatch.tools.recording.Timeline;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Reading, sending, matching and writing overlap, each a few ticks behind the one before. No tick is closed far ahead
 * of the results written, because a cluster keeps results for only so many ticks. Small ticks are sent and closed in
 * strides of several, which then share their log entries and the round trips of a close.
 */
public final class Replay {
    private static final int STRIDES_BEING_SENT = 2;
    private static final int MAX_UNWRITTEN_TICKS = 8;

    /** With the two strides before it still unwritten, that is well inside the 60 ticks whose results are kept. */
    private static final int MAX_STRIDE_TICKS = 12;

    private static final int FULL_STRIDE_POSITIONS = 50_000;

    /** With a stride, inside the 120 ticks whose costs a server remembers. */
    private static final int TICKS_BETWEEN_COST_POLLS = 80;

    /** With a stride, inside the usual window. Regions that are further behind skip ticks without a query. */
    private static final int MAX_TICKS_AHEAD_OF_MATCHING = 44;

    private static final Duration COST_PATIENCE = Duration.ofSeconds(20);

    /** A cluster whose room for open ticks is full takes more only when earlier ones are closed. */
    private static final Duration STRIDE_PATIENCE = Duration.ofMillis(250);

    /** One entry of the report. The lists hold one value for each server. */
    public record TickReport(
            long tick, double wallMs, long lookups, long migrated, double[] matchCpuMs, double[] processCpuMs) {}

    public record Summary(OutcomeCounts positions, long results, long staleResults, List<TickReport> ticks) {}

    /** Ticks in a row, among which only the first may start a stretch of queries. */
    private record Stride(long first, List<CompletableFuture<Void>> stored) {
        long last() {
            return first + stored.size() - 1;
        }
    }

    private final TailwatchClient client;
    private final Positions positions;
    private final Timeline timeline;
    private final ArrayDeque<Query> waitingQueries;
    private final OutcomeCounts outcomes = new OutcomeCounts();
    private final TickSender sender;
    private final ResultWriter writer;
    private final TickCosts costs;
    private final ArrayDeque<Stride> sending = new ArrayDeque<>();
    private final ArrayDeque<Long> unwritten = new ArrayDeque<>();
    private final NavigableMap<Long, Long> doneNanos = new ConcurrentSkipListMap<>();
    private long closedThrough = -1;
    private long costsThrough = -1;
    private long resultsDue;

    /** The queries must be in the default feed, in order of first tick. */
    public Replay(TailwatchClient client, Positions positions, List<Query> queries, OutputStream out) {
        this.client = client;
        this.positions = positions;
        timeline = new Timeline(positions.ticks(), queries);
        waitingQueries = new ArrayDeque<>(queries);
        outcomes.add(Outcome.INVALID, positions.inNoTick());
        sender = new TickSender(client, outcomes);
        writer = new ResultWriter(out, this::done);
        costs = new TickCosts(client);
    }

    public Summary run() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        try (ProgressBar progress = new ProgressBar("Replaying", timeline.size())) {
            long done = 0;
            for (long tick = timeline.first(), previous = -1; tick != Timeline.END; tick = timeline.after(previous)) {
                if (previous >= 0 && tick > previous + 1) {
                    skipTo(tick);
                }
                // The first tick that the cluster hears of becomes its current one, so none may overtake it.
                Stride stride = startStride(tick, previous < 0 ? 1 : MAX_STRIDE_TICKS);
                sending.add(stride);
                finishSending(previous < 0 ? 0 : STRIDES_BEING_SENT);
                previous = stride.last();
                done += previous - tick + 1;
                progress.at(done);
            }
            drain();
        }
        if (writer.lines() != resultsDue) {
            throw new IOException(
                    "the cluster sent %d results where %d were due".formatted(writer.lines(), resultsDue));
        }
        return new Summary(outcomes, writer.lines(), writer.stale(), report(startNanos));
    }

    private Stride startStride(long first, int maxTicks) throws IOException {
        List<CompletableFuture<Void>> stored = new ArrayList<>();
        long count = 0;
        long next = first;
        do {
            PositionBatch batch = positions.read(next++);
            count += batch.size();
            stored.add(startSending(batch));
        } while (stored.size() < maxTicks
                && count < FULL_STRIDE_POSITIONS
                && timeline.after(next - 1) == next
                && timeline.stretchFrom(next).isEmpty());
        return new Stride(first, stored);
    }

    private CompletableFuture<Void> startSending(PositionBatch batch) {
        CompletableFuture<Void> stored = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                sender.send(batch);
                stored.complete(null);
            } catch (InterruptedException | RuntimeException e) {
                stored.completeExceptionally(e);
            }
        });
        return stored;
    }

    private void finishSending(int leave) throws IOException, InterruptedException {
        while (sending.size() > leave) {
            Stride oldest = sending.removeFirst();
            startQueries(oldest.last());
            for (int closed = 0; closed < oldest.stored().size(); ) {
                int stored = awaitSome(
                        oldest.stored().subList(closed, oldest.stored().size()));
                close(oldest.first() + closed, oldest.first() + closed + stored - 1);
                closed += stored;
            }
        }
    }

    /** Returns how many ticks at the start are stored: all, unless the cluster holds back the later ones. */
    private static int awaitSome(List<CompletableFuture<Void>> ticks) {
        ticks.getFirst().join();
        CompletableFuture.allOf(ticks.toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, STRIDE_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        return (int) ticks.stream()
                .takeWhile(tick -> tick.state() == Future.State.SUCCESS)
                .count();
    }

    private void skipTo(long tick) throws IOException, InterruptedException {
        finishSending(0);
        if (tick - closedThrough > MAX_UNWRITTEN_TICKS) {
            drain();
        }
        client.closeTick(tick - 1);
    }

    private void drain() throws IOException, InterruptedException {
        finishSending(0);
        awaitWritten(closedThrough);
        pollCosts(closedThrough);
    }

    /** Starts queries only as their tick comes, so that a long recording needs no more room than its busiest tick. */
    private void startQueries(long tick) throws IOException, InterruptedException {
        List<Query> due = new ArrayList<>();
        while (!waitingQueries.isEmpty() && waitingQueries.getFirst().fromTick() <= tick) {
            due.add(waitingQueries.removeFirst());
        }
        for (StandingQuery standing : client.addQueries(due)) {
            if (standing.firstTick() != standing.query().fromTick()) {
                throw new IOException("the cluster started query %d at tick %d instead of %d"
                        .formatted(
                                standing.query().id(),
                                standing.firstTick(),
                                standing.query().fromTick()));
            }
            resultsDue += standing.lastTick() - standing.firstTick() + 1;
        }
    }

    private void close(long first, long last) throws IOException, InterruptedException {
        long awaited = first - Math.max(MAX_UNWRITTEN_TICKS, 2 * (last - first));
        awaitWritten(awaited);
        if (closedThrough < 0) {
            costsThrough = first;
        } else if (first - costsThrough
                > (unwritten.isEmpty() ? MAX_TICKS_AHEAD_OF_MATCHING : TICKS_BETWEEN_COST_POLLS)) {
            pollCosts(Math.min(closedThrough, awaited));
        }
        OptionalLong lastCovered = timeline.stretchFrom(first);
        if (lastCovered.isPresent()) {
            // Each stretch has its own subscription, and only one may write at a time.
            awaitWritten(first);
        }
        client.closeTick(last);
        closedThrough = last;
        lastCovered.ifPresent(until -> subscribe(first, until));
        LongStream.rangeClosed(first, last).forEach(tick -> {
            if (timeline.isCovered(tick)) {
                unwritten.add(tick);
            } else {
                done(tick);
            }
        });
    }

    private void subscribe(long from, long until) {
        var _ = client.subscribeToFeed(Query.DEFAULT_FEED, from, until, writer)
                .done()
                .exceptionally(failure -> {
                    writer.fail(failure);
                    return null;
                });
    }

    private void awaitWritten(long through) throws IOException, InterruptedException {
        while (!unwritten.isEmpty() && unwritten.getFirst() <= through) {
            writer.awaitTick(unwritten.removeFirst());
        }
    }

    /** Also keeps the log from running far ahead of the matching where no query's results would. */
    private void pollCosts(long through) throws InterruptedException {
        costs.awaitTick(through, COST_PATIENCE);
        costsThrough = through;
    }

    private void done(long tick) {
        doneNanos.put(tick, System.nanoTime());
    }

    /** A tick's wall time runs from the end of the one before, so that the ticks add up to the whole run. */
    private List<TickReport> report(long startNanos) {
        List<TickReport> report = new ArrayList<>();
        long before = startNanos;
        for (Map.Entry<Long, Long> done : doneNanos.entrySet()) {
            long elapsed = Math.max(0, done.getValue() - before);
            before += elapsed;
            List<TickCosts.Cost> servers = costs.of(done.getKey());
            report.add(new TickReport(
                    done.getKey(),
                    TimeUnit.NANOSECONDS.toMicros(elapsed) / 1000.0,
                    servers.stream().mapToLong(TickCosts.Cost::lookups).sum(),
                    servers.stream().mapToLong(TickCosts.Cost::migrated).sum(),
                    servers.stream().mapToDouble(TickCosts.Cost::matchCpuMillis).toArray(),
                    servers.stream()
                            .mapToDouble(TickCosts.Cost::processCpuMillis)
                            .toArray()));
        }
        return report;
    }
}
