package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.CoordinateBatch.Fix;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Sends phones' fixes as they come, each as its vehicle's latest known place. It chooses a fix's tick once and names it in every
 * repeat, so no fix is saved twice. More fixes count if one instance has all of a vehicle's. Thread-safe.
 */
public final class LatestFixes {
    /** A fix's outcome, and the tick that it was sent for: {@link TickChooser#NONE} if its vehicle's other fixes left it none. */
    public record Placed(long tick, Outcome outcome) {}

    private static final Placed KEPT_BACK = new Placed(TickChooser.NONE, Outcome.CONFLICT);

    /** A successor cluster may have another close delay, and this machine's clock drifts. */
    private static final Duration READING_LIFE = Duration.ofSeconds(5);

    /** A reading that took longer is taken again, a few times. The first request also connects, and loads classes. */
    private static final long GOOD_READING_MILLIS = 50;

    private static final int MOST_FIRST_READINGS = 5;

    /**
     * The server read its clock during the request, so this is never behind it, and never takes a closed tick for open. But it is ahead
     * by up to {@code tookMillis}. Ticks that are chosen too far ahead leave none for the fixes that come once it is put right.
     */
    private record Reading(Schedule schedule, long millis, long askedNanos, long tookMillis) {
        long nowMillis() {
            return millis + millisSince(askedNanos);
        }

        /** Whether it is less far ahead than that one, allowing for drift, or shows that one to be behind. */
        boolean improvesOn(Reading last) {
            long ahead = nowMillis() - last.nowMillis();
            return !schedule.equals(last.schedule) || ahead <= millisSince(last.askedNanos) / 100 || ahead > tookMillis;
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
        Reading best = read();
        for (int count = 1; count < MOST_FIRST_READINGS && best.tookMillis > GOOD_READING_MILLIS; count++) {
            Reading next = read();
            best = next.tookMillis < best.tookMillis ? next : best;
        }
        reading = best;
    }

    private Reading read() throws InterruptedException {
        long askedNanos = System.nanoTime();
        return readingOf(client.status(), askedNanos);
    }

    private static long millisSince(long nanos) {
        return (System.nanoTime() - nanos) / 1_000_000;
    }

    private static Reading readingOf(JsonNode status, long askedNanos) {
        if (status.path("clock").asText().equals("manual")) {
            throw new IllegalStateException("the cluster is on the manual clock, so each batch must name its tick");
        }
        var schedule = new Schedule(
                false,
                status.path("tick_ms").asLong(),
                status.path("close_delay_ms").asLong());
        return new Reading(schedule, status.path("now_ms").asLong(), askedNanos, millisSince(askedNanos));
    }

    private void askAgain() {
        try {
            long askedNanos = System.nanoTime();
            JsonNode status = client.status();
            Reading next = readingOf(status, askedNanos);
            if (status.path("majority").asBoolean()
                    && status.at("/tenure/role").asText().equals("owning")
                    && next.improvesOn(reading)) {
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
     * the newest valid one counts, and one that is older than an earlier call's only if a tick before that one's is free. The others are
     * {@code CONFLICT}. A fix may wait a few seconds for older ones.
     */
    public CompletableFuture<List<Placed>> send(List<Fix> fixes) {
        check(fixes);
        if (isAsking.compareAndSet(false, true)) {
            Background.run(this::askAgain);
        }
        List<Fix> all = List.copyOf(fixes);
        Placed[] placed = new Placed[all.size()];
        Arrays.fill(placed, KEPT_BACK);
        CompletableFuture<List<Placed>> outcomes = new CompletableFuture<>();
        Background.pass(send(all, rivalsIn(all), 1, placed, outcomes).thenApply(done -> List.of(placed)), outcomes);
        return outcomes;
    }

    /**
     * Sends so many of each list of rivals, for the tick of its newest. If all of those are invalid the rest follow together, and the
     * cluster picks among them.
     */
    private CompletableFuture<Void> send(
            List<Fix> fixes, List<List<Integer>> rivals, int most, Placed[] placed, Future<?> call) {
        List<CompletableFuture<?>> sent = new ArrayList<>();
        byTick(fixes, rivals).forEach((tick, ofTick) -> {
            List<Integer> indexes =
                    ofTick.stream().flatMap(own -> own.stream().limit(most)).toList();
            sent.add(sendInTime(
                            new CoordinateBatch(
                                    tick, indexes.stream().map(fixes::get).toList(), maxAge),
                            call)
                    .thenCompose(receipt -> {
                        for (int i = 0; i < indexes.size(); i++) {
                            placed[indexes.get(i)] = new Placed(tick, receipt.outcome(i));
                        }
                        return send(fixes, afterInvalid(fixes, ofTick, most, placed), Integer.MAX_VALUE, placed, call);
                    }));
        });
        return CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new));
    }

    /** Frees the tick of each list whose first so many were all invalid, and gives what is left of those lists. */
    private synchronized List<List<Integer>> afterInvalid(
            List<Fix> fixes, List<List<Integer>> rivals, int sent, Placed[] placed) {
        List<List<Integer>> left = new ArrayList<>();
        for (List<Integer> own : rivals) {
            if (placed[own.get(0)].outcome == Outcome.INVALID
                    && own.stream().limit(sent).allMatch(index -> placed[index].outcome == Outcome.INVALID)) {
                Fix newest = fixes.get(own.get(0));
                chooser.withdraw(newest.vehicle(), newest.timeMillis());
                if (own.size() > sent) {
                    left.add(own.subList(sent, own.size()));
                }
            }
        }
        return left;
    }

    /** Fixes that leave ticks free for older ones wait until the cluster takes their tick. One from the future is refused at once. */
    private CompletableFuture<Receipt> sendInTime(CoordinateBatch batch, Future<?> call) {
        Supplier<CompletableFuture<Receipt>> send =
                () -> client.dispatch(new Payload.AtCoordinates(batch), soFar -> {}, index -> call.isCancelled());
        Reading known = reading;
        long nowMillis = known.nowMillis();
        // A tick later than the cluster would, since the reading may be ahead of it.
        long waitMillis = (batch.tick() - Schedule.MAX_TICKS_AHEAD + 1) * known.schedule.tickMillis() - nowMillis;
        if (waitMillis <= 0
                || batch.fixes().stream().allMatch(fix -> known.schedule.tickAt(fix.timeMillis()) == batch.tick())) {
            return send.get();
        }
        CompletableFuture<Void> due = new CompletableFuture<>();
        var unused = Background.after(Duration.ofMillis(waitMillis), () -> Background.run(() -> due.complete(null)));
        return due.thenCompose(now -> send.get());
    }

    private static void check(List<Fix> fixes) {
        if (fixes.size() > PositionBatch.MAX_SIZE) {
            throw new IllegalArgumentException("a call takes at most " + PositionBatch.MAX_SIZE + " fixes");
        }
        for (int i = 0; i < fixes.size(); i++) {
            if (fixes.get(i).timeMillis() <= 0) {
                throw new IllegalArgumentException("fix " + i + " has no time; give it one with madeAt");
            }
        }
    }

    /** The indexes of each vehicle's fixes, newest first. One from the future is nobody's rival. */
    private List<List<Integer>> rivalsIn(List<Fix> fixes) {
        Reading known = reading;
        long nowMillis = known.nowMillis();
        Map<Long, List<Integer>> byVehicle = new HashMap<>(2 * fixes.size());
        List<List<Integer>> rivals = new ArrayList<>();
        for (int i = 0; i < fixes.size(); i++) {
            if (chooser.isFromTheFuture(fixes.get(i).timeMillis(), known.schedule, nowMillis)) {
                rivals.add(List.of(i));
            } else {
                byVehicle
                        .computeIfAbsent(fixes.get(i).vehicle(), none -> new ArrayList<>(1))
                        .add(i);
            }
        }
        Comparator<Integer> newestFirst =
                Comparator.comparingLong(index -> -fixes.get(index).timeMillis());
        byVehicle.values().forEach(own -> own.sort(newestFirst));
        rivals.addAll(byVehicle.values());
        return rivals;
    }

    private synchronized Map<Long, List<List<Integer>>> byTick(List<Fix> fixes, List<List<Integer>> rivals) {
        Reading known = reading;
        long nowMillis = known.nowMillis();
        Map<Long, List<List<Integer>>> byTick = new TreeMap<>();
        for (List<Integer> own : rivals) {
            Fix newest = fixes.get(own.get(0));
            long tick = chooser.choose(newest.vehicle(), newest.timeMillis(), known.schedule, nowMillis);
            if (tick != TickChooser.NONE) {
                byTick.computeIfAbsent(tick, none -> new ArrayList<>()).add(own);
            }
        }
        return byTick;
    }
}
