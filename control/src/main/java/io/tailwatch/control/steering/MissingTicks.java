package io.tailwatch.control.steering;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ticks that gateways are waiting for, and which of them to compute next. After an outage all live streams wait for
 * the same few, and must not wait behind a subscriber that reads from long before.
 */
final class MissingTicks {
    /** Both ends included. */
    record Span(long from, long to) {}

    /** Each waiting collect repeats its request within this time, so a choice made sooner would overlook some. */
    static final long ROLL_CALL_NANOS = Duration.ofMillis(400).toNanos();

    /** A request is kept through a roll call and a little longer. Those kept are a rough count of the collects. */
    static final long REQUEST_NANOS = Duration.ofMillis(600).toNanos();

    /** Until then a backfill has done little, and the streams of one outage are still coming back. */
    static final long SETTLING_NANOS = Duration.ofSeconds(2).toNanos();

    /** Streams that one fault ended stopped within this many ticks of each other. */
    static final int SPREAD_TICKS = 5;

    private static final long NONE = Long.MIN_VALUE;

    private record Request(long tick, long nanos) {}

    private final boolean hasDeadlines;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private long askedSinceNanos;
    private long chosenNanos;

    /** The last choice's first tick, if it passed over older ones. Those have the next turn. */
    private long passedOverBefore = NONE;

    /** The first tick of the last backfill that ran to its end, while no region has been lost since. */
    private long computedFrom = NONE;

    MissingTicks(boolean hasDeadlines, long nowNanos) {
        this.hasDeadlines = hasDeadlines;
        chosenNanos = nowNanos - SETTLING_NANOS;
    }

    void request(long tick, long nowNanos) {
        forgetOld(nowNanos);
        if (requests.isEmpty()) {
            askedSinceNanos = nowNanos;
        }
        requests.add(new Request(tick, nowNanos));
    }

    void computed(long fromTick) {
        requests.clear();
        computedFrom = fromTick;
    }

    void lostResults() {
        requests.clear();
        computedFrom = NONE;
    }

    /** What to compute in place of the running backfill, if anything. It may go as far as the last tick given. */
    Optional<Span> choose(@Nullable Span running, long lastTick, long nowNanos) {
        forgetOld(nowNanos);
        NavigableMap<Long, Integer> waiting = new TreeMap<>();
        requests.forEach(request -> waiting.merge(request.tick, 1, Integer::sum));
        if (waiting.isEmpty() || (hasDeadlines && nowNanos - askedSinceNanos < ROLL_CALL_NANOS)) {
            return Optional.empty();
        }
        long oldest = waiting.firstKey();
        boolean settling = running != null && nowNanos - chosenNanos < SETTLING_NANOS;
        boolean oldestsTurn = oldest < passedOverBefore && !settling;
        long from = hasDeadlines && !oldestsTurn
                ? waiting.tailMap(mostWanted(waiting) - SPREAD_TICKS).firstKey()
                : oldest;
        // Starting again would lose the work done. Requests that have stopped may only be slow, on a busy server.
        if (running != null && (running.from <= from || (hasDeadlines && !settling))) {
            return Optional.empty();
        }
        // Streams read in order, so the ticks after a missing one are wanted next, as far as those just computed.
        long to =
                oldestsTurn ? passedOverBefore - 1 : from < computedFrom ? computedFrom - 1 : Math.max(from, lastTick);
        passedOverBefore = from > oldest ? from : NONE;
        chosenNanos = nowNanos;
        return Optional.of(new Span(from, to));
    }

    /** The oldest tick that is wanted over half as much as any. */
    private static long mostWanted(NavigableMap<Long, Integer> waiting) {
        int most = Collections.max(waiting.values());
        return waiting.entrySet().stream()
                .filter(tick -> 2 * tick.getValue() > most)
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    private void forgetOld(long nowNanos) {
        while (!requests.isEmpty() && nowNanos - requests.getFirst().nanos > REQUEST_NANOS) {
            requests.removeFirst();
        }
    }
}
