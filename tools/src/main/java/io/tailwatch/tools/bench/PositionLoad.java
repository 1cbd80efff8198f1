package io.tailwatch.tools.bench;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Sends each tick's positions spread evenly over that tick, plus any delays. It never waits for the cluster. */
public final class PositionLoad {
    public interface Sender {
        CompletableFuture<Receipt> send(PositionBatch batch);
    }

    /** Hears of every batch. Called from several threads. */
    public interface Observer {
        /** A whole tick, before any of it is sent. */
        default void generated(PositionBatch tick) {}

        default void sent(PositionBatch batch, Departure departure) {}

        /** The batch that began at this index of its tick has its outcomes, this long after it was due to leave. */
        default void settled(PositionBatch batch, int from, Departure departure, Receipt receipt, long micros) {}
    }

    /** How long after it was due a batch left, and whether those two moments were in time for its tick. */
    public record Departure(long lagMicros, boolean dueInTime, boolean leftInTime) {}

    private static final double MOBILE_MEDIAN_MICROS = 200_000;

    /** The p99 is 2.326 deviations above the median, and five times as long. */
    private static final double MOBILE_DEVIATION = Math.log(5) / 2.326;

    /** A batch that leaves later than this before its tick closes cannot be expected to be saved. */
    private static final long TRANSIT_MILLIS = 25;

    /** Leaving so much later than it was due is not falling behind. */
    private static final long JITTER_MICROS = 10_000;

    /** Generating can be starved for seconds while the client repeats what a fault has held up. */
    private static final int TICKS_AHEAD = 8;

    private final Sender sender;
    private final Schedule schedule;
    private final int batchSize;
    private final boolean mobileDelay;
    private final InstantSource clock;
    private final Observer observer;
    private final Semaphore settledBatches = new Semaphore(0);
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private int sentBatches;

    /** @param mobileDelay whether every batch has a log-normal delay, with a median of 200 ms and a p99 of 1 s */
    public PositionLoad(
            Sender sender,
            Schedule schedule,
            InstantSource clock,
            int batchSize,
            boolean mobileDelay,
            Observer observer) {
        this.clock = clock;
        this.mobileDelay = mobileDelay;
        this.sender = sender;
        this.schedule = schedule;
        this.batchSize = batchSize;
        this.observer = observer;
    }

    /** Sends these ticks, both inclusive, and returns once every position has its outcome. */
    public void run(LongFunction<PositionBatch> traffic, long firstTick, long lastTick) throws InterruptedException {
        try (ExecutorService generator = Executors.newSingleThreadExecutor()) {
            Queue<CompletableFuture<PositionBatch>> ahead = new ArrayDeque<>();
            for (long tick = firstTick, next = firstTick; tick <= lastTick; tick++) {
                while (next <= lastTick && ahead.size() <= TICKS_AHEAD) {
                    ahead.add(generate(traffic, next++, generator));
                }
                spread(ahead.remove().join());
            }
        }
        settledBatches.acquire(sentBatches);
        throwAnyFailure();
    }

    private CompletableFuture<PositionBatch> generate(
            LongFunction<PositionBatch> traffic, long tick, Executor generator) {
        return CompletableFuture.supplyAsync(
                () -> {
                    PositionBatch positions = traffic.apply(tick);
                    observer.generated(positions);
                    return positions;
                },
                generator);
    }

    private void spread(PositionBatch positions) throws InterruptedException {
        long tickMicros = schedule.tickMillis() * 1000;
        int batches = Math.ceilDiv(positions.size(), batchSize);
        SplittableRandom random = new SplittableRandom(positions.tick());
        for (int i = 0; i < batches; i++) {
            int from = i * batchSize;
            PositionBatch batch = positions.slice(from, Math.min(positions.size(), from + batchSize));
            long dueMicros = inStep(positions.tick() * tickMicros + tickMicros * i / batches);
            sleepUntil(dueMicros);
            sentBatches++;
            if (mobileDelay) {
                long leaves = inStep(
                        dueMicros + (long) (MOBILE_MEDIAN_MICROS * Math.exp(MOBILE_DEVIATION * random.nextGaussian())));
                // On the timer's own thread, since the common pool may be busy generating.
                CompletableFuture.delayedExecutor(leaves - nowMicros(), TimeUnit.MICROSECONDS, Runnable::run)
                        .execute(() -> send(batch, from, leaves));
            } else {
                send(batch, from, dueMicros);
            }
        }
        throwAnyFailure();
    }

    /** Whole milliseconds, since waking for each of many small batches would cost more than sending it. */
    private static long inStep(long micros) {
        return micros - Math.floorMod(micros, 1000);
    }

    private void send(PositionBatch batch, int from, long dueMicros) {
        long lastMicros = 1000 * (schedule.closeMillis(batch.tick()) - TRANSIT_MILLIS);
        long now = nowMicros();
        Departure departure =
                new Departure(now - dueMicros, dueMicros <= lastMicros, now <= lastMicros + JITTER_MICROS);
        observer.sent(batch, departure);
        // Millions of refusals that it has caused itself would keep it behind, and load the cluster too.
        boolean missed = departure.dueInTime() && now >= 1000 * schedule.closeMillis(batch.tick());
        var _ = (missed ? CompletableFuture.completedFuture(refused(batch)) : sender.send(batch))
                .thenAccept(receipt -> observer.settled(batch, from, departure, receipt, nowMicros() - dueMicros))
                .whenComplete((_, problem) -> {
                    failure.compareAndSet(null, problem);
                    settledBatches.release();
                });
    }

    /** The receipt for a batch that was not sent. */
    static Receipt refused(PositionBatch batch) {
        byte[] codes = new byte[batch.size()];
        Arrays.fill(codes, Outcome.LATE.code());
        return new Receipt(batch.tick(), codes);
    }

    private void throwAnyFailure() {
        Throwable problem = failure.get();
        if (problem != null) {
            throw new CompletionException(problem);
        }
    }

    private void sleepUntil(long micros) throws InterruptedException {
        for (long left = micros - nowMicros(); left > 0; left = micros - nowMicros()) {
            LockSupport.parkNanos(left * 1000);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }

    private long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, clock.instant());
    }
}
