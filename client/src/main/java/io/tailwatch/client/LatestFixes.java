package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Sends phones' fixes as they come, each as its vehicle's latest known place. It chooses a fix's tick once and names it in every
 * repeat, so no fix is saved twice. Give all of a vehicle's fixes to one instance. Thread-safe.
 */
public final class LatestFixes {
    /** A fix's outcome, and the tick that it was sent for: {@link TickChooser#NONE} if its vehicle's other fixes left it none. */
    public record Placed(long tick, Outcome outcome) {}

    private static final Placed KEPT_BACK = new Placed(TickChooser.NONE, Outcome.CONFLICT);

    /** A successor cluster may have another close delay, and this machine's clock drifts. */
    private static final Duration READING_LIFE = Duration.ofSeconds(5);

    /** The server read its clock during the request, so this is never behind it, and never takes a closed tick for open. */
    private record Reading(Schedule schedule, long millis, long askedNanos) {
        long ageMillis() {
            return (System.nanoTime() - askedNanos) / 1_000_000;
        }
    }

    private final TailwatchClient client;
    private final Duration maxAge;
    private final TickChooser chooser;
    private final AtomicBoolean isAsking = new AtomicBoolean();
    private volatile Reading reading;

    /**
     * Waits for a server to tell the time. The cluster must be on the wall clock.
     *
     * @param maxAge how long before its tick a fix may have been made. An older one is {@code LATE}.
     */
    public LatestFixes(TailwatchClient client, Duration maxAge) throws InterruptedException {
        this.client = client;
        this.maxAge = maxAge;
        chooser = new TickChooser(maxAge);
        // The first request also connects, which makes its reading poor.
        client.status();
        long askedNanos = System.nanoTime();
        reading = readingOf(client.status(), askedNanos);
    }

    private static Reading readingOf(JsonNode status, long askedNanos) {
        if (status.path("clock").asText().equals("manual")) {
            throw new IllegalStateException("the cluster is on the manual clock, so each batch must name its tick");
        }
        var schedule = new Schedule(
                false,
                status.path("tick_ms").asLong(),
                status.path("close_delay_ms").asLong());
        return new Reading(schedule, status.path("now_ms").asLong(), askedNanos);
    }

    private void askAgain() {
        try {
            long askedNanos = System.nanoTime();
            JsonNode status = client.status();
            Reading next = readingOf(status, askedNanos);
            if (status.path("majority").asBoolean()
                    && status.at("/tenure/role").asText().equals("owning")
                    && next.ageMillis() < Math.max(next.schedule.tickMillis() / 2, reading.ageMillis() / 100)) {
                reading = next;
            }
        } catch (ClientException | InterruptedException outage) {
            // The last reading stands, and the batches' own receipts tell of the outage.
        } finally {
            var unused = Background.after(READING_LIFE, () -> isAsking.set(false));
        }
    }

    /**
     * Sends up to {@link PositionBatch#MAX_SIZE} fixes, each {@link Fix#madeAt with its time}, and does not block. Of one vehicle's, only
     * the newest is sent, and one that is older than an earlier call's only if a tick before that one's is free. The others are
     * {@code CONFLICT}. A fix may wait a few seconds for older ones.
     */
    public CompletableFuture<List<Placed>> send(List<Fix> fixes) {
        Map<Long, Integer> newest = newestByVehicle(fixes);
        if (isAsking.compareAndSet(false, true)) {
            Background.run(this::askAgain);
        }
        Placed[] placed = new Placed[fixes.size()];
        Arrays.fill(placed, KEPT_BACK);
        List<CompletableFuture<?>> sent = new ArrayList<>();
        byTick(fixes, newest)
                .forEach((tick, indexes) -> sent.add(sendInTime(new CoordinateBatch(
                                tick, indexes.stream().map(fixes::get).toList(), maxAge))
                        .thenAccept(receipt -> {
                            for (int i = 0; i < indexes.size(); i++) {
                                placed[indexes.get(i)] = new Placed(tick, receipt.outcome(i));
                            }
                        })));
        return CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> List.of(placed));
    }

    /** Fixes that leave ticks free for older ones wait until the cluster takes their tick. One from the future is refused at once. */
    private CompletableFuture<Receipt> sendInTime(CoordinateBatch batch) {
        Reading known = reading;
        long nowMillis = known.millis + known.ageMillis();
        // A tick later than the cluster would, since the reading may be ahead of it.
        long waitMillis = (batch.tick() - Schedule.MAX_TICKS_AHEAD + 1) * known.schedule.tickMillis() - nowMillis;
        if (waitMillis <= 0
                || batch.fixes().stream().allMatch(fix -> known.schedule.tickAt(fix.timeMillis()) == batch.tick())) {
            return client.send(batch);
        }
        CompletableFuture<Void> due = new CompletableFuture<>();
        var unused = Background.after(Duration.ofMillis(waitMillis), () -> Background.run(() -> due.complete(null)));
        return due.thenCompose(now -> client.send(batch));
    }

    private static Map<Long, Integer> newestByVehicle(List<Fix> fixes) {
        if (fixes.size() > PositionBatch.MAX_SIZE) {
            throw new IllegalArgumentException("a call takes at most " + PositionBatch.MAX_SIZE + " fixes");
        }
        Map<Long, Integer> newest = new HashMap<>(2 * fixes.size());
        for (int i = 0; i < fixes.size(); i++) {
            if (fixes.get(i).timeMillis() <= 0) {
                throw new IllegalArgumentException("fix " + i + " has no time; give it one with madeAt");
            }
            newest.merge(
                    fixes.get(i).vehicle(),
                    i,
                    (one, other) ->
                            fixes.get(other).timeMillis() > fixes.get(one).timeMillis() ? other : one);
        }
        return newest;
    }

    private synchronized Map<Long, List<Integer>> byTick(List<Fix> fixes, Map<Long, Integer> newest) {
        Reading known = reading;
        long nowMillis = known.millis + known.ageMillis();
        Map<Long, List<Integer>> byTick = new TreeMap<>();
        newest.forEach((vehicle, index) -> {
            long tick = chooser.choose(vehicle, fixes.get(index).timeMillis(), known.schedule, nowMillis);
            if (tick != TickChooser.NONE) {
                byTick.computeIfAbsent(tick, none -> new ArrayList<>()).add(index);
            }
        });
        return byTick;
    }
}
