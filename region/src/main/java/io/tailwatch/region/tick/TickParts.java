package io.tailwatch.region.tick;

import io.tailwatch.control.ControlView;
import io.tailwatch.control.MapPlan;
import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Measure;
import io.tailwatch.paths.Window;
import io.tailwatch.region.QueryRoom;
import io.tailwatch.region.results.ResultStore;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What the tick driver needs from the rest of its server. */
public record TickParts(
        Platform platform,
        ClusterConfig config,
        RoadIndex roads,
        Peers peers,
        Liveness liveness,
        TickClock clock,
        PositionLog log,
        ControlView control,
        ResultStore results,
        Supplier<QueryRoom> queryRoom,
        LongSupplier pathRoom) {

    Window window() {
        return new Window(config.window());
    }

    /** The plan of this server's team. There must be one. */
    MapPlan planAt(long tick) {
        return control.clusterState().teams().planOf(peers.self(), tick).orElseThrow();
    }

    Layout layoutAt(long tick) {
        return log.layoutAt(tick, config.shards());
    }

    /** The ticks for which, by the control log as it is known now, the shards have every position that a path can need. */
    LongPredicate wholeTicks() {
        return wholeTicks(Measure.SAME_TICK);
    }

    /** The same for all that a result by that measure can need. */
    LongPredicate wholeTicks(Measure measure) {
        Lease lease = control.clusterState().lease();
        return tick -> lease.isWhole(measure.oldestNeededBy(tick, config.window()), tick);
    }

    /** Manual clock, which never reshards: asks every shard, and gives the replies in their order. Cancelling it cancels the questions. */
    <T> CompletableFuture<List<T>> askShards(IntFunction<CompletableFuture<T>> question) {
        List<CompletableFuture<T>> asked =
                IntStream.range(0, config.shards()).mapToObj(question).toList();
        CompletableFuture<List<T>> all = Futures.all(asked);
        Futures.when(all, (_, _) -> asked.forEach(each -> each.cancel(false)));
        return all;
    }

    TickTiming timing() {
        return new TickTiming(config.schedule().tickMillis(), config.schedule().searchSlackMillis());
    }
}
