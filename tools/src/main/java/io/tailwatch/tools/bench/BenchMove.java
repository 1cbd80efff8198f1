package io.tailwatch.tools.bench;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.Receipt;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.tools.Faults;
import io.tailwatch.tools.Progress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A move to a second cluster in the course of a run. From the first measured tick the client sends to both. Then its
 * subscriptions move, and a little later it leaves the old cluster. Each result is checked against the map and the saved
 * positions of the cluster that it came from.
 */
public final class BenchMove implements AutoCloseable {
    private static final int TICKS_UNTIL_FINISH = 20;

    /** Without a signal, subscriptions move this long after the new cluster's windows could be whole. */
    private static final int SPARE_TICKS = 30;

    private static final long NEVER = Long.MAX_VALUE;

    private final TailwatchClient client;
    private final ClientOptions newOptions;
    private final TailwatchClient newOnly;
    private final RoadGraph newGraph;
    private final @Nullable Path signal;
    private final int newWindow;
    private final SentPositions sentToNew = new SentPositions();
    private final LongAdder offTheNewMap = new LongAdder();
    private @Nullable Resender resender;

    /** Results of ticks before the first came from the old cluster, and of those after the second from the new. */
    private volatile long movingFrom = NEVER;

    private volatile long movedBy = NEVER;
    private volatile long movingMillis;
    private volatile long finishedAt = NEVER;

    /** @param signal a file whose appearance says that subscriptions may move */
    public BenchMove(ClientOptions old, ClientOptions next, RoadGraph newGraph, @Nullable Path signal)
            throws InterruptedException {
        this.newGraph = newGraph;
        this.signal = signal;
        newOptions = next;
        newOnly = new TailwatchClient(next);
        newWindow = newOnly.status().path("window").asInt();
        client = new TailwatchClient(old);
    }

    /** The client that moves. All of the run's traffic goes through it. */
    public TailwatchClient client() {
        return client;
    }

    Resender newResender(Schedule schedule, InstantSource clock) {
        resender = new Resender(newOnly::send, schedule, clock, sentToNew);
        return resender;
    }

    void run(QueryPlan plan, Schedule schedule, InstantSource clock) throws InterruptedException {
        LongSupplier tick = () -> schedule.tickAt(clock.millis());
        awaitThat(() -> tick.getAsLong() >= plan.firstMeasuredTick());
        client.beginMove(newOptions);
        Progress.note("Sending to both clusters from tick " + tick.getAsLong());
        long wholeAt = tick.getAsLong() + 2L * newWindow + SPARE_TICKS;
        awaitThat(() -> signal == null ? tick.getAsLong() >= wholeAt : Files.exists(signal));
        long startMillis = clock.millis();
        // A result that is later than this is stale in any case.
        movingFrom = schedule.lastClosedAt(startMillis) - 2;
        client.moveSubscriptions();
        movingMillis = clock.millis() - startMillis;
        movedBy = tick.getAsLong();
        Progress.note("Subscriptions moved by tick " + movedBy);
        awaitThat(() -> tick.getAsLong() >= movedBy + TICKS_UNTIL_FINISH);
        client.finishMove();
        finishedAt = tick.getAsLong();
        Progress.note("Left the old cluster at tick " + finishedAt);
    }

    private static void awaitThat(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(50);
        }
    }

    void generated(PositionBatch tick) {
        sentToNew.generated(tick);
    }

    /** Books the new cluster's part of a receipt, and returns the old one's. */
    Receipt settled(PositionBatch batch, int from, Receipt receipt) {
        List<Receipt> own = receipt.byCluster();
        if (own.isEmpty()) {
            Receipt unsent = PositionLoad.refused(batch);
            own = batch.tick() < movingFrom ? List.of(receipt, unsent) : List.of(unsent, receipt);
        }
        sentToNew.settled(from, own.get(1));
        Objects.requireNonNull(resender).add(batch, from, own.get(1));
        return own.getFirst();
    }

    /** The traffic keeps to the old map, so once the old cluster is left, positions on closed roads are rightly refused. */
    Receipt excusingClosedRoads(PositionBatch batch, Receipt receipt) {
        byte[] codes = receipt.codes().clone();
        for (int i = 0; i < codes.length; i++) {
            if (receipt.outcome(i) == Outcome.INVALID
                    && newGraph.point(batch.edgeIds()[i], batch.offsetsDm()[i]) == Point.NONE) {
                codes[i] = Outcome.ACCEPTED.code();
                offTheNewMap.increment();
            }
        }
        return new Receipt(receipt.tick(), codes);
    }

    boolean cameFromOld(long tick) {
        return tick < movingFrom;
    }

    boolean isKnowableOnNew(long tick) {
        return tick > movedBy && !sentToNew.isInDoubt(tick - 2L * newWindow, tick);
    }

    /** Checks the samples from the new cluster, and gives the report's line on the move. */
    String check(List<Result> samples, QueryPlan plan, Supplier<PartTraffic> traffic, Faults faults) {
        if (finishedAt == NEVER) {
            faults.add(() -> "the run ended before its move did; give it more --ticks");
            return BenchReport.line("Move", "%s", "not finished");
        }
        if (!samples.isEmpty()) {
            new SampleCheck(plan, newGraph, newWindow, faults).run(samples, traffic.get(), sentToNew);
        }
        return BenchReport.line(
                "Move",
                "to both from tick %d, subscriptions moved in %d ms by %d, old cluster left at %d; %d samples are the new"
                        + " one's; %,d later positions on roads that it lacks count as accepted",
                plan.firstMeasuredTick(),
                movingMillis,
                movedBy,
                finishedAt,
                samples.size(),
                offTheNewMap.sum());
    }

    @Override
    public void close() {
        client.close();
        newOnly.close();
    }
}
