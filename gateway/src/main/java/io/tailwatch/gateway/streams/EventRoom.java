package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives large batches their turns before their results are collected, and refuses events that would never fit. The {@link EncodingRoom}
 * bounds what is made of those results. On the loop, but for {@link #isTooLarge}.
 */
final class EventRoom {
    /** An event takes about three times its size while it is encoded. */
    private static final int HEAP_DIVISOR = 8;

    /** Well within what one array holds. */
    private static final long MOST_EVENT_BYTES = 512L << 20;

    /** After this long a kind of stream is tried again, since its feed may have shrunk. */
    private static final Duration REFUSED_FOR = Duration.ofSeconds(10);

    private static final int RECENT_TICKS = 10;

    private record Turn(long bytes, Runnable start) {}

    private final StreamOutbox outbox;
    private final Loop loop;
    private final QueryBook book;
    private final long mostEventBytes;
    private final Queue<Turn> turns = new ArrayDeque<>();
    private final Map<Order.Kind, Long> tooLargeAt = new ConcurrentHashMap<>();
    private long reserved;

    EventRoom(Streams.Parts parts, StreamOutbox outbox) {
        this.outbox = outbox;
        loop = parts.loop();
        book = parts.book();
        mostEventBytes = Math.min(parts.platform().heapBytes() / HEAP_DIVISOR, MOST_EVENT_BYTES);
    }

    /** Those with an event that no turn would ever have room for. Streams that would need it are then refused for a while. */
    List<Order.Share> refused(Order order, boolean lost) {
        return order.bytes() <= mostEventBytes
                ? List.of()
                : order.shares().stream().filter(share -> refuses(share, lost)).toList();
    }

    private boolean refuses(Order.Share share, boolean lost) {
        for (Order.Line line : share.lines()) {
            if (share.bytesOf(line, lost) > mostEventBytes) {
                noteTooLarge(share.kind(), line.tick());
                return true;
            }
        }
        return false;
    }

    void noteTooLarge(Order.Kind kind, long tick) {
        tooLargeAt.put(kind, tick);
        loop.after(REFUSED_FOR, () -> tooLargeAt.remove(kind, tick));
    }

    /** For any thread. */
    long mostEventBytes() {
        return mostEventBytes;
    }

    /** A feed that was too large long ago is no reason to refuse its present. */
    boolean isTooLarge(SubscriptionRequest subscription) {
        Long tick = tooLargeAt.get(Order.Kind.of(subscription));
        return tick != null && subscription.fromTick().orElse(book.fixedThrough() - RECENT_TICKS) <= tick;
    }

    /** Whether so many bytes can be reserved now, ahead of nobody. */
    boolean isFreeFor(long bytes) {
        return turns.isEmpty() && fits(bytes);
    }

    void reserve(long bytes) {
        reserved += bytes;
    }

    void release(long bytes) {
        reserved -= bytes;
    }

    /** Runs {@code start} once there is room, which it must reserve at once. */
    void await(long bytes, Runnable start) {
        turns.add(new Turn(bytes, start));
    }

    void review() {
        while (!turns.isEmpty() && fits(turns.element().bytes)) {
            turns.remove().start.run();
        }
    }

    /** An event that is over the bound by itself goes when it is nearly alone. */
    private boolean fits(long bytes) {
        return reserved + outbox.bytes() + bytes <= StreamOutbox.MAX_BYTES
                || (reserved == 0 && outbox.bytes() <= StreamOutbox.MAX_BYTES / 4);
    }
}
