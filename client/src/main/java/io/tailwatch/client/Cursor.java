package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.StandingQuery;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How far a subscription has got. It lets each tick through once, and in order. Not thread-safe. */
final class Cursor {
    private long nextTick;
    private long untilTick;
    private OptionalLong lastDelivered = OptionalLong.empty();
    private List<Long> lastStarted = List.of();

    /** Queries that another cluster started at the last tick, when the listener still had their ids' earlier ones. */
    private List<Long> startedUntold = List.of();

    /** Whether it begins at a query's acknowledged first tick. */
    private final boolean fromFirstTick;

    Cursor(long fromTick, long untilTick) {
        this(fromTick, untilTick, false);
    }

    private Cursor(long fromTick, long untilTick, boolean fromFirstTick) {
        nextTick = fromTick;
        this.untilTick = untilTick;
        this.fromFirstTick = fromFirstTick;
    }

    /** On the manual clock, a first tick of 0 stands for whichever is named first. */
    static Cursor over(StandingQuery standing) {
        return new Cursor(standing.firstTick(), standing.lastTick(), standing.firstTick() > 0);
    }

    long nextTick() {
        return nextTick;
    }

    OptionalLong lastDelivered() {
        return lastDelivered;
    }

    boolean isAtItsEnd() {
        return nextTick > untilTick;
    }

    /** Returns that tick, or a later one that has been delivered already. */
    long stopAfter(long tick) {
        long last = Math.max(tick, lastDelivered.orElse(tick));
        untilTick = Math.min(untilTick, last);
        return last;
    }

    /** For the stream of one query, which starts only once. */
    boolean isOfALaterQuery(FeedEvent event) {
        return lastDelivered.isPresent()
                && event.tick() >= nextTick
                && !event.started().isEmpty();
    }

    /** What to deliver for the event, if anything. A query's copy has no results from before it was made, and says so. */
    @Nullable
    Stream<FeedEvent> advance(FeedEvent event) {
        long first = nextTick;
        boolean isCopy = fromFirstTick
                && lastDelivered.isEmpty()
                && event.tick() > first
                && !event.started().isEmpty();
        FeedEvent next = pass(event);
        if (next == null || !isCopy) {
            return next == null ? null : Stream.of(next);
        }
        long id = next.started().get(0);
        return LongStream.rangeClosed(first, next.tick())
                .mapToObj(tick -> tick == next.tick()
                        ? new FeedEvent(tick, next.deadlineMillis(), next.results())
                        : new FeedEvent(
                                tick,
                                FeedEvent.NO_DEADLINE,
                                List.of(Result.incomplete(id, tick)),
                                tick == first ? List.of(id) : List.of()));
    }

    /** The event, if it is the next and is wanted. Throws if it skips a tick. */
    private @Nullable FeedEvent pass(FeedEvent event) {
        // A successor may begin with a tick that came from its predecessor.
        if (event.tick() < nextTick) {
            if (lastDelivered.equals(OptionalLong.of(event.tick()))) {
                startedUntold = without(event.started(), lastStarted);
            }
            return null;
        }
        if (lastDelivered.isPresent() && event.tick() > nextTick) {
            throw new ClientException(
                    ClientException.NO_REPLY, "a server sent tick " + event.tick() + " in place of " + nextTick);
        }
        nextTick = event.tick() + 1;
        if (event.tick() > untilTick) {
            return null;
        }
        lastDelivered = OptionalLong.of(event.tick());
        lastStarted = event.started();
        if (startedUntold.isEmpty()) {
            return event;
        }
        List<Long> started = Stream.concat(startedUntold.stream(), event.started().stream())
                .distinct()
                .sorted()
                .toList();
        startedUntold = List.of();
        return new FeedEvent(event.tick(), event.deadlineMillis(), event.results(), started, event.partial());
    }

    private static List<Long> without(List<Long> ids, List<Long> others) {
        Set<Long> left = new HashSet<>(ids);
        others.forEach(left::remove);
        return List.copyOf(left);
    }
}
