package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.streams.StreamMeters.Ending;
import io.tailwatch.gateway.streams.Subscriber.State;
import io.tailwatch.region.results.ResultSource;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which streams are served when. All that wait for a tick before its cutoff go at once. Those that are behind
 * share one small round at a time, nearest to the present first, so any number of them costs the same. On the loop.
 */
final class Delivery {
    record Parts(
            Platform platform,
            Loop loop,
            Timetable timetable,
            Durations durations,
            Liveness liveness,
            QueryBook book,
            ResultSource source,
            StreamMeters meters) {}

    private static final int MOST_TICKS_A_ROUND = 64;

    private final Parts parts;
    private final Loop loop;
    private final Timetable timetable;
    private final Outbox outbox;
    private final List<Subscriber> all = new ArrayList<>();

    /** By their next tick, in order of arrival. */
    private final NavigableMap<Long, Set<Subscriber>> waiting = new TreeMap<>();

    private final List<Subscriber> stuck = new ArrayList<>();
    private final Set<Long> toRecompute = new TreeSet<>();
    private Loop.@Nullable Timer sweeps;
    private Loop.@Nullable Timer wakeUp;
    private long wakeUpNanos;
    private int liveRounds;
    private boolean catchingUp;
    private long historyNotBeforeNanos;
    private boolean awaitsFix;

    Delivery(Parts parts) {
        this.parts = parts;
        loop = parts.loop();
        timetable = parts.timetable();
        outbox = new Outbox(this, parts);
        historyNotBeforeNanos = parts.platform().nanos();
    }

    Parts parts() {
        return parts;
    }

    Outbox outbox() {
        return outbox;
    }

    void add(Subscriber stream) {
        all.add(stream);
        if (sweeps == null) {
            sweeps = loop.every(Durations.SWEEP, this::sweep);
        }
        enqueue(stream);
    }

    void end(Subscriber stream, Ending ending) {
        if (stream.is(State.ENDED)) {
            return;
        }
        if (stream.is(State.WAITING)) {
            waiting.computeIfPresent(
                    stream.nextTick, (_, others) -> others.remove(stream) && others.isEmpty() ? null : others);
        }
        boolean writing = stream.is(State.WRITING);
        stream.become(State.ENDED);
        parts.meters().ended(ending);
        if (writing) {
            outbox.forget(stream);
            stream.sink.abort();
        } else {
            stream.sink.end();
        }
    }

    void written(Subscriber stream, int ticks, long nowMillis) {
        stream.nextTick += ticks;
        stream.wrote(nowMillis);
        if (!isFinished(stream)) {
            enqueue(stream);
        } else {
            stream.become(State.RESTING);
            boolean onTime = nowMillis <= timetable.deadlineMillis(stream.nextTick - 1);
            loop.after(onTime ? parts.durations().finishDelay() : Duration.ZERO, () -> end(stream, Ending.FINISHED));
        }
    }

    /** A tick that is missing once may only be slow, as when its region seems to be down, so it takes twice to ask. */
    void lookAgainLater(Subscriber stream, boolean needsRecomputing) {
        stream.become(State.RESTING);
        if (needsRecomputing && stream.stuckAt == stream.nextTick && toRecompute.add(stream.nextTick)) {
            parts.source().recompute(stream.nextTick);
        }
        stream.stuckAt = stream.nextTick;
        stuck.add(stream);
        if (stuck.size() == 1) {
            loop.after(Durations.RETRY, () -> {
                stuck.stream().filter(one -> one.is(State.RESTING)).forEach(this::enqueue);
                stuck.clear();
                toRecompute.clear();
            });
        }
    }

    private boolean isFinished(Subscriber stream) {
        return stream.nextTick > stream.subject().lastTick(parts.book());
    }

    /** Each round asks every region, so the more are under way, the longer newcomers gather for the next. */
    private void enqueue(Subscriber stream) {
        stream.become(State.WAITING);
        waiting.computeIfAbsent(stream.nextTick, _ -> new LinkedHashSet<>()).add(stream);
        dispatchIn(Math.min(2L * liveRounds, parts.durations().leadMillis()));
    }

    private void dispatchIn(long millis) {
        Duration delay = Duration.ofMillis(millis);
        long nanos = parts.platform().nanos() + delay.toNanos();
        if (wakeUp == null || nanos - wakeUpNanos < 0) {
            if (wakeUp != null) {
                wakeUp.cancel();
            }
            wakeUpNanos = nanos;
            wakeUp = loop.after(delay, () -> {
                wakeUp = null;
                dispatch();
            });
        }
    }

    private void dispatch() {
        long fixed = parts.book().fixedThrough();
        if (fixed >= 0 && waiting.containsKey(Subscriber.BEFORE_ANY_TICK)) {
            for (Subscriber stream : take(Subscriber.BEFORE_ANY_TICK)) {
                stream.nextTick = Math.max(
                        parts.book().firstTick().orElse(0), stream.subject().firstTick());
                waiting.computeIfAbsent(stream.nextTick, _ -> new LinkedHashSet<>())
                        .add(stream);
            }
        }
        long past = Math.min(fixed, timetable.newestPast());
        for (Long tick = waiting.higherKey(past); tick != null && tick <= fixed; tick = waiting.higherKey(tick)) {
            long untilDue = timetable.closeMillis(tick)
                    - parts.durations().leadMillis()
                    - parts.liveness().nowMillis();
            if (untilDue > 0) {
                dispatchIn(untilDue);
                break;
            }
            liveRounds++;
            new DeliveryBatch(this, DeliveryBatch.Kind.LIVE, tick, take(tick), () -> liveRounds--).start(1);
        }
        catchUp(past);
        awaitFix(fixed);
    }

    private List<Subscriber> take(long tick) {
        List<Subscriber> taken = List.copyOf(waiting.getOrDefault(tick, Set.of()));
        waiting.remove(tick);
        return taken;
    }

    private void catchUp(long past) {
        Map.Entry<Long, Set<Subscriber>> nearest = waiting.floorEntry(past);
        if (catchingUp || outbox.isFull() || nearest == null || nearest.getKey() == Subscriber.BEFORE_ANY_TICK) {
            return;
        }
        long tick = nearest.getKey();
        long closed = timetable.newestClosed();
        Subscriber first = nearest.getValue().iterator().next();
        boolean history = tick < first.oldestReal(closed);
        long restNanos = historyNotBeforeNanos - parts.platform().nanos();
        if (history && restNanos > 0) {
            dispatchIn(Duration.ofNanos(restNanos).toMillis() + 1);
            return;
        }
        long ticks = first.stuckAt == tick ? 1 : Math.clamp(Order.WRITE_WEIGHT / first.weight, 1, MOST_TICKS_A_ROUND);
        ticks = Math.min(ticks, past - tick + 1);
        List<Subscriber> chosen = new ArrayList<>();
        long weight = 0;
        for (Iterator<Subscriber> queue = nearest.getValue().iterator(); queue.hasNext(); ) {
            Subscriber stream = queue.next();
            weight += stream.weight;
            if (history != (tick < stream.oldestReal(closed))
                    || (weight * ticks > Order.ROUND_WEIGHT && !chosen.isEmpty())) {
                break;
            }
            ticks = history ? Math.min(ticks, stream.oldestReal(closed) - tick) : ticks;
            chosen.add(stream);
            queue.remove();
        }
        waiting.remove(tick, Set.of());
        catchingUp = true;
        DeliveryBatch.Kind real =
                tick > closed - ResultSource.RECENT_TICKS ? DeliveryBatch.Kind.RECENT : DeliveryBatch.Kind.CATCH_UP;
        new DeliveryBatch(this, history ? DeliveryBatch.Kind.HISTORY : real, tick, chosen, () -> {
                    catchingUp = false;
                    historyNotBeforeNanos = parts.platform().nanos()
                            + Duration.ofMillis(Durations.HISTORY_REST_MILLIS).toNanos();
                    dispatchIn(0);
                })
                .start((int) ticks);
    }

    /** One wait serves all streams, so one that starts in the far future leaves nothing behind in the book. */
    private void awaitFix(long fixed) {
        if (!awaitsFix && !waiting.isEmpty()) {
            awaitsFix = true;
            var _ = parts.book()
                    .whenFixed(fixed + 1)
                    .whenComplete((_, _) -> loop.execute(() -> {
                        awaitsFix = false;
                        dispatchIn(0);
                    }));
        }
    }

    /** Does what no event prompts. It also dispatches, since the cluster's clock may have been corrected. */
    private void sweep() {
        boolean majority = parts.liveness().hasMajority();
        long now = parts.liveness().nowMillis();
        long fixed = parts.book().fixedThrough();
        outbox.closeStalled(now);
        for (Subscriber stream : all) {
            if (!majority) {
                end(stream, Ending.NO_MAJORITY);
            } else if (stream.is(State.WAITING) && stream.nextTick > fixed && isFinished(stream)) {
                end(stream, Ending.FINISHED);
            } else if (now + Durations.SWEEP.toMillis() / 2 >= stream.keepAliveDueMillis
                    && !stream.is(State.WRITING)
                    && !stream.is(State.ENDED)) {
                stream.keepAliveDueMillis = now + stream.subscription.keepAliveMillis();
                stream.sink.keepAlive(stream.subscription.format().keepAlive());
            }
        }
        all.removeIf(stream -> stream.is(State.ENDED));
        if (all.isEmpty() && sweeps != null) {
            sweeps.cancel();
            sweeps = null;
        } else if (!waiting.isEmpty()) {
            dispatch();
        }
    }
}
