package io.tailwatch.tools.bench;

import io.tailwatch.client.Receipt;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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

        /** A batch has left, this long after it was due to. */
        default void sent(PositionBatch batch, long lagMicros, boolean inTime) {}

        /** The batch that began at this index of its tick has its outcomes, this long after it was due to leave. */
        default void settled(int from, Receipt receipt, long micros, boolean inTime) {}
    }

    /** A batch that leaves later than this before its tick closes cannot be expected to be saved. */
    private static final long TRANSIT_MILLIS = 25;

    private final Sender sender;
    private final Schedule schedule;
    private final int batchSize;
    private final Delays delays;
    private final Observer observer;
    private final Semaphore settledBatches = new Semaphore(0);
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private int sentBatches;

    public PositionLoad(Sender sender, Schedule schedule, int batchSize, Delays delays, Observer observer) {
        this.delays = delays;
        this.sender = sender;
        this.schedule = schedule;
        this.batchSize = batchSize;
        this.observer = observer;
    }

    /** Sends these ticks, both inclusive, and returns once every position has its outcome. */
    public void run(LongFunction<PositionBatch> traffic, long firstTick, long lastTick) throws InterruptedException {
        try (ExecutorService generator = Executors.newSingleThreadExecutor()) {
            CompletableFuture<PositionBatch> next = generate(traffic, firstTick, generator);
            for (long tick = firstTick; tick <= lastTick; tick++) {
                PositionBatch positions = next.join();
                if (tick < lastTick) {
                    next = generate(traffic, tick + 1, generator);
                }
                spread(positions);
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
            long dueMicros = positions.tick() * tickMicros + tickMicros * i / batches;
            sleepUntil(dueMicros);
            sentBatches++;
            long leaves = delays.leavesMicros(positions.tick(), dueMicros, schedule, random);
            if (leaves > dueMicros) {
                CompletableFuture.delayedExecutor(leaves - nowMicros(), TimeUnit.MICROSECONDS)
                        .execute(() -> send(batch, from, leaves));
            } else {
                send(batch, from, dueMicros);
            }
        }
        throwAnyFailure();
    }

    private void send(PositionBatch batch, int from, long dueMicros) {
        boolean inTime = dueMicros <= 1000 * (schedule.closeMillis(batch.tick()) - TRANSIT_MILLIS);
        observer.sent(batch, nowMicros() - dueMicros, inTime);
        var _ = sender.send(batch)
                .thenAccept(receipt -> observer.settled(from, receipt, nowMicros() - dueMicros, inTime))
                .whenComplete((_, problem) -> {
                    failure.compareAndSet(null, problem);
                    settledBatches.release();
                });
    }

    private void throwAnyFailure() {
        Throwable problem = failure.get();
        if (problem != null) {
            throw new CompletionException(problem);
        }
    }

    private static void sleepUntil(long micros) throws InterruptedException {
        for (long left = micros - nowMicros(); left > 0; left = micros - nowMicros()) {
            LockSupport.parkNanos(left * 1000);
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
        }
    }

    private static long nowMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
