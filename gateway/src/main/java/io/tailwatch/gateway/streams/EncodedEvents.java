package io.tailwatch.gateway.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.FeedPieces;
import io.tailwatch.model.wire.FeedPieces.Kind;
import io.tailwatch.model.wire.PackedEvent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive events in one format, encoded once however many streams write them, and again if one becomes late. */
final class EncodedEvents {
    /** How many of an event's results have each status. */
    record Tally(long deadlineMillis, int exact, int noPath, int late, int incomplete) {
        static final Tally NONE = new Tally(FeedEvent.NO_DEADLINE, 0, 0, 0, 0);

        Tally plus(Tally other) {
            return new Tally(
                    deadlineMillis,
                    exact + other.exact,
                    noPath + other.noPath,
                    late + other.late,
                    incomplete + other.incomplete);
        }

        Tally madeLate() {
            return new Tally(deadlineMillis, 0, 0, exact + noPath + late, incomplete);
        }

        @SuppressWarnings("EnumOrdinal")
        static Tally of(PackedEvent event) {
            int[] counts = new int[STATUSES];
            for (int i = 0; i < event.results(); i++) {
                counts[event.status(i).ordinal()]++;
            }
            return new Tally(
                    event.deadlineMillis(),
                    counts[Status.EXACT.ordinal()],
                    counts[Status.NO_PATH.ordinal()],
                    counts[Status.LATE.ordinal()],
                    counts[Status.INCOMPLETE.ordinal()]);
        }
    }

    /**
     * @param trueAfterMillis the last deadline among the events that are marked late
     * @param trueUntilMillis the first deadline among the events that are not marked late
     * @param tallies of the events that have results
     * @param kindAt of a last piece that can still make its event late, or negative
     */
    record Encoding(byte[] bytes, long trueAfterMillis, long trueUntilMillis, List<Tally> tallies, int kindAt) {
        /** As they count if that last piece has been marked. */
        List<Tally> talliesIfLate() {
            return tallies.stream().map(Tally::madeLate).toList();
        }
    }

    private static final int STATUSES = Status.values().length;

    /** The size of JSON is not known beforehand, so it is written here and then copied. */
    private static final ThreadLocal<ByteWriter> BUFFERS = ThreadLocal.withInitial(() -> new ByteWriter(0));

    private static final int LARGEST_KEPT_BUFFER = 2 << 20;

    /** For what JSON has beside a match's name, a lag, and an id that has started. */
    private static final int FIELD_BYTES = 48;

    /** The encoder makes room for the worst result. */
    private static final int SLACK_BYTES = 1 << 20;

    private final List<PackedEvent> events;

    /** Those that are to write it. They all have the same subject and format. */
    final List<Subscriber> streams;

    /** How many of them still hold it. On the loop only. */
    int holders;

    /** Set with the first encoding. */
    int size;

    private long packedBytes;

    /** For a large buffer, which growing would copy. */
    private int bufferBytes;

    private @Nullable Encoding encoding;

    /** For readers so slow that an event which is still on time would be late when they had it. */
    private @Nullable Encoding later;

    /** Of the first event's earlier pieces. They count with its last, which may make them late. */
    private final Tally earlier;

    /** Whether it is only an early piece of one event. */
    final boolean isEarly;

    EncodedEvents(List<PackedEvent> events, List<Subscriber> streams, Tally earlier, boolean isEarly) {
        this.earlier = earlier;
        this.isEarly = isEarly;
        this.events = events;
        this.streams = streams;
    }

    /** For an early piece: with those before it. */
    Tally tally() {
        return earlier.plus(Tally.of(events.getFirst()));
    }

    int ticks() {
        return events.size();
    }

    Sink.Urgency urgencyAt(long nowMillis) {
        PackedEvent newest = events.getLast();
        return newest.isLateAt(nowMillis)
                ? Sink.Urgency.LATE
                : newest.results() > 1 || !earlier.equals(Tally.NONE)
                        ? Sink.Urgency.MANY_ON_TIME
                        : Sink.Urgency.ONE_ON_TIME;
    }

    /**
     * Says what encoding them takes of the heap.
     *
     * @param plainBytes about their size without names
     */
    long reserve(long plainBytes) {
        long nameBytes = 0;
        long started = 0;
        for (PackedEvent event : events) {
            packedBytes += event.records().length + event.names().vehicles().length;
            nameBytes += event.names().mostBytes(!format().isBinary());
            started += event.started().size();
        }
        long bytes = plainBytes + nameBytes + FIELD_BYTES * started;
        if (nameBytes > LARGEST_KEPT_BUFFER) {
            // The fields' names are a third more at most.
            bufferBytes = (int) Math.min(Integer.MAX_VALUE / 2, bytes + plainBytes / 3 + SLACK_BYTES);
        }
        return packedBytes + bytes + Math.max(bytes, bufferBytes);
    }

    /** Once they have been encoded. */
    long heldBytes() {
        return packedBytes + size;
    }

    private Format format() {
        return streams.getFirst().subscription.format();
    }

    /**
     * On any thread.
     *
     * @param writingMillis how long their write is expected to take
     */
    synchronized Encoding at(long nowMillis, long writingMillis) {
        if (encoding == null || nowMillis > encoding.trueUntilMillis()) {
            // The old one need not wait for the new.
            encoding = null;
            encoding = later != null && nowMillis <= later.trueUntilMillis() ? later : encode(nowMillis);
            later = null;
            size = size == 0 ? encoding.bytes().length : size;
        }
        if (isEarly || encoding.kindAt() >= 0 || nowMillis + writingMillis <= encoding.trueUntilMillis()) {
            return encoding;
        }
        later = later == null ? encode(encoding.trueUntilMillis() + 1) : later;
        return later;
    }

    private Encoding encode(long nowMillis) {
        ByteWriter out = BUFFERS.get();
        out.truncate(0);
        out.reserve(bufferBytes);
        int lastStart = 0;
        List<Tally> tallies = new ArrayList<>(events.size());
        long trueAfter = FeedEvent.NO_DEADLINE;
        long trueUntil = Long.MAX_VALUE;
        for (PackedEvent event : events) {
            boolean late = event.isLateAt(nowMillis);
            trueAfter = late ? event.deadlineMillis() : trueAfter;
            PackedEvent sent = late ? event.late() : event;
            if (event.results() > 0 || !earlier.equals(Tally.NONE)) {
                if (!isEarly) {
                    tallies.add(Tally.of(sent).plus(late ? earlier.madeLate() : earlier));
                }
                if (!late && event.deadlineMillis() != FeedEvent.NO_DEADLINE) {
                    trueUntil = Math.min(trueUntil, event.deadlineMillis());
                }
            }
            lastStart = out.size();
            streams.getFirst()
                    .subscription
                    .encode(sent, isEarly ? Kind.EARLY : late ? Kind.LAST_AND_LATE : Kind.LAST, out);
        }
        boolean endsApart = format() == Format.BINARY_IN_PIECES
                && !isEarly
                && out.size() > Sink.SLICE_BYTES
                && trueUntil == events.getLast().deadlineMillis();
        int kindAt = endsApart ? FeedPieces.endApart(events.getLast(), lastStart, out) : -1;
        if (out.array().length > LARGEST_KEPT_BUFFER) {
            BUFFERS.remove();
        }
        return new Encoding(Arrays.copyOf(out.array(), out.size()), trueAfter, trueUntil, tallies, kindAt);
    }
}
