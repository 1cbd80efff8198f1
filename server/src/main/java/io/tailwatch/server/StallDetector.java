package io.tailwatch.server;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.ControlView;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.region.results.ResultCollector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Whether this server has for some seconds been of no use to senders, or to subscribers. It is then unready, and ends the
 * streams that would be silent, so that clients go elsewhere or raise an alarm. One thread reviews, and any may read.
 */
final class StallDetector {
    /** Longer than an election, and short enough to be unready within ten seconds of the fault. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    record Parts(
            int shards,
            LongSupplier nanos,
            TickClock clock,
            Groups groups,
            ControlView view,
            PositionLog log,
            ResultCollector collector,
            Streams streams) {}

    private final Parts parts;
    private long savingNanos;
    private long tickingNanos;
    private long fixedThrough = -1;
    private volatile List<String> problems = List.of();

    StallDetector(Parts parts) {
        this.parts = parts;
        savingNanos = parts.nanos.getAsLong();
        tickingNanos = savingNanos;
    }

    /** The server is unready while there are any. */
    List<String> problems() {
        return problems;
    }

    void review() {
        long now = parts.nanos.getAsLong();
        ClusterState state = parts.view.clusterState();
        if (IntStream.range(0, parts.shards)
                .anyMatch(shard -> parts.log.leaderOf(shard).isPresent())) {
            savingNanos = now;
        }
        if (state.fixedThrough() > fixedThrough || !awaitsTicks(state)) {
            tickingNanos = now;
        }
        fixedThrough = state.fixedThrough();

        List<String> found = new ArrayList<>();
        long lastToBeHad = parts.view.isLeftBehind() ? fixedThrough : TickClock.NEVER;
        if (now - savingNanos > PATIENCE.toNanos()) {
            found.add("no shard has a leader, so this server can save nothing");
        }
        if (now - tickingNanos > PATIENCE.toNanos()) {
            found.add("the control group gives no ticks, so this server has none to stream");
            lastToBeHad = fixedThrough;
        }
        if (parts.collector.isUnanswered()) {
            found.add("most servers give no results, so this server has none to stream");
            lastToBeHad = -1;
        }
        problems = List.copyOf(found);
        parts.streams.standStillAfter(lastToBeHad);
    }

    /** No tick is ever due on the manual clock, but none can be closed or saved without a control leader. */
    private boolean awaitsTicks(ClusterState state) {
        return parts.clock.manual()
                ? parts.groups.leader(Groups.CONTROL).isEmpty()
                : state.tenure().role() == Tenure.Role.OWNING && state.fixedThrough() < parts.clock.closed();
    }
}
