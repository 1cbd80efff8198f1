package io.tailwatch.gateway.streams;

import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Decides which streams are served when. All that wait for a tick before its cutoff go at its close. Those that are
 * behind share small batches at a limited pace, nearest to the present first, so any number of them costs the same. On the loop.
 */
final class Dispatcher {
    private static final int MOST_TICKS = 64;

    /** Between the starts of two batches of past ticks. A stream can ask for billions. */
    private static final Duration PACE = Duration.ofMillis(10);

    /** That takes about a sixth of the core. */
    private static final long PAST_BYTES_A_CORE_SECOND = 6 << 20;

    /** Asking one server costs as much as so many bytes of events do, and as much again for every 16 ticks. */
    private static final long REQUEST_BYTES = 16 << 10;

    private static final int EXPIRY_MARGIN_TICKS = 25;

    /** A batch may wait long for busy servers, and must not keep other streams waiting meanwhile. */
    private static final int MOST_PAST_BATCHES = 8;

    private final Streams.Parts parts;
    private final Outbox outbox;
    private final Loop loop;
    private final Allowance pastBytes;

    /** By their next tick, in order of arrival. */
    private final NavigableMap<Long, Set<Subscriber>> waiting = new TreeMap<>();

    private Loop.Timer nextClose = () -> {};
    private final AtomicInteger liveBatches = new AtomicInteger();
    private boolean dispatchDue;
    private int pastBatches;
    private boolean resting;
    private boolean awaitsFix;

    Dispatcher(Streams.Parts parts, Outbox outbox) {
        this.parts = parts;
        this.outbox = outbox;
        loop = parts.loop();
        pastBytes = new Allowance(parts.platform(), PAST_BYTES_A_CORE_SECOND, () -> isBusy() && !isAnyNearExpiry());
    }

    /** Each batch asks every server, so the more are under way, the longer newcomers gather for the next. */
    void add(Subscriber stream) {
        waiting.computeIfAbsent(stream.nextTick, _ -> new LinkedHashSet<>()).add(stream);
        if (!dispatchDue) {
            dispatchDue = true;
            loop.after(
                    Duration.ofMillis(
                            Math.min(2L * liveBatches.get(), parts.schedule().tickMillis() / 20)),
                    () -> {
                        dispatchDue = false;
                        dispatch();
                    });
        }
    }

    /** From the last positions before a close until its results have gone out. On any thread. */
    boolean isBusy() {
        Schedule schedule = parts.schedule();
        long now = parts.liveness().nowMillis();
        boolean closing = schedule.lastClosedAt(now + schedule.tickMillis() / 8) > schedule.lastClosedAt(now);
        return !schedule.manual() && (closing || liveBatches.get() > 0);
    }

    /** Whether a stream has waited so long that its next results will soon be dropped. */
    private boolean isAnyNearExpiry() {
        long dropped = parts.schedule().lastClosedAt(parts.liveness().nowMillis()) - Schedule.KEPT_TICKS;
        return !waiting.subMap(dropped, dropped + EXPIRY_MARGIN_TICKS).isEmpty();
    }

    /** Says whether it was waiting. */
    boolean remove(Subscriber stream) {
        Set<Subscriber> queue = waiting.get(stream.nextTick);
        boolean waited = queue != null && queue.remove(stream);
        waiting.remove(stream.nextTick, Set.of());
        return waited;
    }

    void dispatch() {
        Schedule schedule = parts.schedule();
        long now = parts.liveness().nowMillis();
        long fixed = parts.book().fixedThrough();
        for (Subscriber stream : fixed < 0 ? List.<Subscriber>of() : take(Subscriber.BEFORE_ANY_TICK)) {
            stream.nextTick = Math.max(parts.book().firstTick().orElse(0), stream.subject.firstTick());
            add(stream);
        }
        long closed = schedule.manual() ? fixed : Math.min(fixed, schedule.lastClosedAt(now));
        long past = schedule.manual() ? -1 : now > schedule.cutoffMillis(closed) ? closed : closed - 1;
        for (Long tick = waiting.higherKey(past); tick != null && tick <= closed; tick = waiting.higherKey(tick)) {
            liveBatches.incrementAndGet();
            new DeliveryBatch(parts, outbox, tick, _ -> liveBatches.decrementAndGet()).start(take(tick), 1);
        }
        catchUp(past);
        nextClose.cancel();
        if (!waiting.isEmpty() && closed < fixed) {
            nextClose = loop.after(Duration.ofMillis(schedule.closeMillis(closed + 1) - now), this::dispatch);
        } else if (!waiting.isEmpty() && !awaitsFix) {
            awaitsFix = true;
            loop.when(parts.book().whenFixed(fixed + 1), (_, _) -> {
                awaitsFix = false;
                dispatch();
            });
        }
    }

    private List<Subscriber> take(long tick) {
        Set<Subscriber> taken = waiting.remove(tick);
        return taken == null ? List.of() : List.copyOf(taken);
    }

    private void catchUp(long past) {
        Map.Entry<Long, Set<Subscriber>> nearest = waiting.floorEntry(past);
        boolean busy = resting || pastBatches == MOST_PAST_BATCHES || outbox.isFull();
        if (busy || nearest == null || nearest.getKey() == Subscriber.BEFORE_ANY_TICK) {
            return;
        }
        resting = true;
        loop.after(PACE, () -> {
            resting = false;
            dispatch();
        });
        if (!pastBytes.hasLeft()) {
            return;
        }
        long tick = nearest.getKey();
        long share = Math.max(
                Order.WRITE_WEIGHT, Order.BATCH_WEIGHT / nearest.getValue().size());
        long fitting = share / nearest.getValue().iterator().next().weight;
        int ticks = Math.clamp(Math.min(fitting, past - tick + 1), 1, MOST_TICKS);
        List<Subscriber> chosen = new ArrayList<>();
        long weight = 0;
        for (Subscriber stream : nearest.getValue()) {
            weight += (long) stream.weight * ticks;
            if (weight > Order.BATCH_WEIGHT && !chosen.isEmpty()) {
                break;
            }
            chosen.add(stream);
        }
        chosen.forEach(this::remove);
        pastBatches++;
        pastBytes.spend(parts.liveness().members().size() * REQUEST_BYTES * (1 + ticks / 16));
        new DeliveryBatch(parts, outbox, tick, this::pastBatchEnded).start(chosen, ticks);
    }

    private void pastBatchEnded(long bytes) {
        pastBytes.spend(bytes);
        pastBatches--;
        dispatch();
    }
}
