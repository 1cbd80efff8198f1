package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Consecutive events in one format, encoded once however many streams write them, and again if one becomes late. */
final class EncodedEvents {
    /**
     * @param trueUntilMillis the first deadline among the events that are not marked late
     * @param results how many have each status
     * @param deadlines of the events that have results
     */
    record Encoding(byte[] bytes, long trueUntilMillis, int[] results, List<Long> deadlines) {}

    private final List<Supplier<FeedEvent>> events;
    final Format format;
    private @Nullable Encoding encoding;

    /** The streams that are to write it, and how many of them still hold it. On the loop only. */
    final List<Subscriber> streams = new ArrayList<>(1);

    int holders;

    /** Set with the first encoding. */
    int size;

    EncodedEvents(List<Supplier<FeedEvent>> events, Format format) {
        this.events = events;
        this.format = format;
    }

    int ticks() {
        return events.size();
    }

    /** On any thread. */
    synchronized Encoding at(long nowMillis) {
        if (encoding == null) {
            encoding = encode(nowMillis);
            size = encoding.bytes().length;
        } else if (nowMillis > encoding.trueUntilMillis()) {
            encoding = encode(nowMillis);
        }
        return encoding;
    }

    @SuppressWarnings("EnumOrdinal")
    private Encoding encode(long nowMillis) {
        List<byte[]> pieces = new ArrayList<>();
        List<Long> deadlines = new ArrayList<>(events.size());
        int[] results = new int[Status.values().length];
        long trueUntil = Long.MAX_VALUE;
        for (Supplier<FeedEvent> supplier : events) {
            FeedEvent onTime = supplier.get();
            FeedEvent event = onTime.isLateAt(nowMillis) ? onTime.late() : onTime;
            if (event.deadlineMillis() != FeedEvent.NO_DEADLINE
                    && !event.results().isEmpty()) {
                deadlines.add(event.deadlineMillis());
                trueUntil = event.isLateAt(nowMillis) ? trueUntil : Math.min(trueUntil, event.deadlineMillis());
            }
            event.results().forEach(result -> results[result.status().ordinal()]++);
            pieces.addAll(format.encode(event));
        }
        return new Encoding(joined(pieces), trueUntil, results, deadlines);
    }

    private static byte[] joined(List<byte[]> pieces) {
        if (pieces.size() == 1) {
            return pieces.getFirst();
        }
        int size = 0;
        for (byte[] piece : pieces) {
            size += piece.length;
        }
        ByteWriter whole = ByteWriter.ofSize(size);
        pieces.forEach(piece -> whole.raw(piece, 0, piece.length));
        return whole.toArray();
    }
}
