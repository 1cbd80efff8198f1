package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import org.jspecify.annotations.Nullable;

/** How far a subscription has got. It lets each tick through once, and in order. Not thread-safe. */
final class Cursor {
    private long nextTick;
    private final long untilTick;
    private boolean hasDelivered;

    Cursor(long fromTick, long untilTick) {
        nextTick = fromTick;
        this.untilTick = untilTick;
    }

    long nextTick() {
        return nextTick;
    }

    boolean hasDelivered() {
        return hasDelivered;
    }

    /**
     * What tells a server that a stream is not new, and may have the room that is kept for a lost server's. A leading zero says that the
     * tick has not been read.
     */
    @Nullable
    String lastEventId() {
        if (nextTick == Subscription.FROM_NOW) {
            return null;
        }
        return (hasDelivered || nextTick == 0 ? "" : "0") + (nextTick - 1);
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
        return hasDelivered && event.tick() >= nextTick && !event.started().isEmpty();
    }

    /** Whether the event is the next and is wanted. Throws if it skips a tick. */
    boolean advance(FeedEvent event) {
        // A successor may begin with a tick that came from its predecessor.
        if (event.tick() < nextTick) {
            return false;
        }
        if (hasDelivered && event.tick() > nextTick) {
            throw new ClientException(
                    ClientException.NO_REPLY, "a server sent tick " + event.tick() + " in place of " + nextTick);
        }
        nextTick = event.tick() + 1;
        if (event.tick() > untilTick) {
            return false;
        }
        hasDelivered = true;
        return true;
    }
}
