package io.tailwatch.tools.bench;

import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.client.LatestFixes;
import io.tailwatch.client.LatestFixes.Placed;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulator.Phones;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** A firm's backend: it passes on phones' uploads soon after they arrive, and never waits for the cluster. */
final class PhoneLoad {
    /** @param index in the generated batch of the tick in which it was made */
    record Arrived(long madeTick, int index, Fix fix) {}

    interface Observer {
        void generated(PositionBatch tick);

        /** Called from several threads. */
        void settled(List<Arrived> uploads, List<Placed> outcomes, long dueMillis, long lagMillis);
    }

    private static final long ROUND_MILLIS = 20;

    private final LatestFixes sender;
    private final Schedule schedule;
    private final InstantSource clock;
    private final Phones phones;
    private final Coordinates coordinates;
    private final int batchSize;
    private final Observer observer;
    private final List<CompletableFuture<?>> unsettled = new ArrayList<>();

    /** By the end of the round in which they arrive. */
    private final NavigableMap<Long, List<Arrived>> underWay = new TreeMap<>();

    PhoneLoad(
            LatestFixes sender,
            Schedule schedule,
            InstantSource clock,
            Workload workload,
            Coordinates coordinates,
            Observer observer) {
        this.sender = sender;
        this.schedule = schedule;
        this.clock = clock;
        this.coordinates = coordinates;
        this.observer = observer;
        batchSize = workload.batchSize();
        phones = new Phones(schedule.tickMillis(), workload.reports() == Reports.OVERLAPPING_PHONES, workload.seed());
    }

    /** Sends what arrives in these ticks, both inclusive, and returns once all of it has its outcome. */
    void run(LongFunction<PositionBatch> traffic, long firstTick, long lastTick) throws InterruptedException {
        NavigableMap<Long, List<Arrived>> due = arrivalsOf(traffic.apply(firstTick));
        for (long tick = firstTick; tick <= lastTick; tick++) {
            long following = tick + 1;
            CompletableFuture<NavigableMap<Long, List<Arrived>>> next = tick == lastTick
                    ? CompletableFuture.completedFuture(due)
                    : CompletableFuture.supplyAsync(
                            () -> arrivalsOf(traffic.apply(following)), Thread.ofPlatform()::start);
            for (var round : due.entrySet()) {
                Thread.sleep(Math.max(0, round.getKey() - clock.millis()));
                send(round.getValue(), round.getKey());
            }
            unsettled.removeIf(batch -> batch.isDone() && !batch.isCompletedExceptionally());
            due = next.join();
        }
        unsettled.forEach(CompletableFuture::join);
    }

    /** Begins the tick's uploads, and takes out the rounds that end in it. */
    private NavigableMap<Long, List<Arrived>> arrivalsOf(PositionBatch tick) {
        observer.generated(tick);
        for (Phones.Upload upload : phones.uploads(tick)) {
            underWay.computeIfAbsent(
                            Math.ceilDiv(upload.arrivalMillis(), ROUND_MILLIS) * ROUND_MILLIS, _ -> new ArrayList<>())
                    .add(new Arrived(tick.tick(), upload.index(), coordinates.fixOf(tick, upload.index())));
        }
        NavigableMap<Long, List<Arrived>> ended = underWay.headMap((tick.tick() + 1) * schedule.tickMillis(), false);
        NavigableMap<Long, List<Arrived>> taken = new TreeMap<>(ended);
        ended.clear();
        return taken;
    }

    private void send(List<Arrived> round, long dueMillis) {
        for (int from = 0; from < round.size(); from += batchSize) {
            List<Arrived> batch = round.subList(from, Math.min(round.size(), from + batchSize));
            long lagMillis = clock.millis() - dueMillis;
            unsettled.add(sender.send(batch.stream().map(Arrived::fix).toList())
                    .thenAccept(outcomes -> observer.settled(batch, outcomes, dueMillis, lagMillis)));
        }
    }
}
