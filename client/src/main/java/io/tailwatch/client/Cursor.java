package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import java.util.OptionalLong;

/** How far a subscription has got. It lets each tick through once, and in order. Not thread-safe. */
final class Cursor {
    private long nextTick;
    private final long untilTick;
    private OptionalLong lastDelivered = OptionalLong.empty();

    Cursor(long fromTick, long untilTick) {
        nextTick = fromTick;
        this.untilTick = untilTick;
    }

    long nextTick() {
        return nextTick;
    }

    OptionalLong lastDelivered() {
        return lastDelivered;
    }

    /** A server has said where a stream from now begins. False if an earlier one named an earlier tick. */
    boolean beginsAt(long tick) {
        if (nextTick == Subscription.FROM_NOW) {
            nextTick = tick;
        }
        return tick <= nextTick;
    }

    boolean isAtItsEnd() {
        return nextTick > untilTick;
    }

    /** For the stream of one query, which starts only once. */
    boolean isOfALaterQuery(FeedEvent event) {
        return lastDelivered.isPresent()
                && event.tick() >= nextTick
                && !event.started().isEmpty();
    }

    /** Whether the event is the next and is wanted. Throws if it skips a tick. */
    boolean advance(FeedEvent event) {
        // A successor may begin with a tick that came from its predecessor.
        if (event.tick() < nextTick) {
            return false;
        }
        if (lastDelivered.isPresent() && event.tick() > nextTick) {
            throw new ClientException(
                    ClientException.NO_REPLY, "a server sent tick " + event.tick() + " in place of " + nextTick);
        }
        nextTick = event.tick() + 1;
        if (event.tick() > untilTick) {
            return false;
        }
        lastDelivered = OptionalLong.of(event.tick());
        return true;
    }
}
