package io.tailwatch.gateway.streams;

import io.tailwatch.gateway.streams.StreamMeters.Ending;
import io.tailwatch.model.wire.FeedPieces;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The writes that the network has not taken yet, and the memory that they hold. On the loop. */
final class StreamOutbox {
    /** Above this, streams that are slow to read are closed, and those that are behind get nothing new. */
    static final long MAX_BYTES = 64L << 20;

    /** A write over this is one large event, which has had its turn in the {@link EventRoom} or is the present's. */
    private static final long LARGE_BYTES = MAX_BYTES / 4;

    /** The ends of writes are picked up together, rather than each waking the loop. */
    private static final Duration PICK_UP = Duration.ofMillis(1);

    private static final Duration ASK_AGAIN = Duration.ofMillis(10);

    /** How long a subscriber may take nothing. */
    private static final long STALL_MILLIS = 30_000;

    final LastWrites lastWrites;
    final EncodingRoom room;

    private final Streams.Parts parts;
    private final Streams streams;

    /** Oldest first. */
    private final Map<Subscriber, Write> writes = new LinkedHashMap<>();

    private final Queue<Write> finished = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean pickUpDue = new AtomicBoolean();
    private volatile long bytes;
    private long largeBytes;

    StreamOutbox(Streams.Parts parts, Streams streams) {
        this.parts = parts;
        this.streams = streams;
        lastWrites = new LastWrites(parts.schedule());
        room = new EncodingRoom(parts.platform().heapBytes());
    }

    /** Hands the events to their streams' sinks, and says when all of those have begun to write. */
    void write(List<EncodedEvents> group, Runnable onBegun) {
        long now = parts.liveness().nowMillis();
        AtomicInteger unbegun = new AtomicInteger(1);
        Runnable begun = () -> {
            if (unbegun.decrementAndGet() == 0) {
                parts.loop().execute(onBegun);
            }
        };
        for (EncodedEvents events : group) {
            for (Subscriber stream : events.streams) {
                if (events.ticks() == 0) {
                    streams.end(stream, Ending.FINISHED);
                } else if (!stream.ended) {
                    count(events, 1, events.holders++ == 0);
                    Write before = writes.get(stream);
                    if (before == null) {
                        unbegun.incrementAndGet();
                        start(new Write(stream, events, begun, now));
                    } else {
                        // No batch waits for a slow reader.
                        before.last().next = new Write(stream, events, () -> {}, now);
                    }
                }
            }
        }
        begun.run();
    }

    private void start(Write write) {
        writes.put(write.stream, write);
        handOver(write);
    }

    /** A result is neither exact nor late until the time is certain again, which takes a round trip. */
    private boolean awaitsTheTime() {
        return parts.liveness().mayBeBehind() && parts.liveness().hasMajority();
    }

    private void handOver(Write write) {
        if (write.stream.ended) {
            write.begun.run();
        } else if (!awaitsTheTime()) {
            write.stream.sink.write(write);
        } else {
            parts.loop().after(ASK_AGAIN, () -> handOver(write));
        }
    }

    /** Its next event cannot be had just now, so its subscriber must resume. */
    void putOff(Subscriber stream) {
        streams.end(stream, Ending.NO_TICKS);
    }

    void refuseAsTooLarge(Subscriber stream) {
        streams.end(stream, Ending.TOO_LARGE);
    }

    boolean isWriting(Subscriber stream) {
        return writes.containsKey(stream);
    }

    /** Says whether it was writing. */
    boolean forget(Subscriber stream) {
        Write first = writes.remove(stream);
        for (Write write = first; write != null; write = write.next) {
            uncount(write);
        }
        room.review();
        return first != null;
    }

    private void uncount(Write write) {
        count(write.events, -1, --write.events.holders == 0);
    }

    /** The events' bytes count once, and each sink's copy of a slice besides. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
    private void count(EncodedEvents events, long sign, boolean onlyHolder) {
        bytes += sign * (Math.min(events.size, Sink.SLICE_BYTES) + (onlyHolder ? events.size : 0L));
        largeBytes += onlyHolder && events.size > LARGE_BYTES ? sign * events.size : 0;
        if (onlyHolder) {
            room.count(events.heldBytes(), sign);
        }
    }

    long bytes() {
        return bytes;
    }

    /** Large events are left out, so that a large feed's readers keep no rider from catching up. */
    boolean isFullOfUsualWrites() {
        return bytes - largeBytes > MAX_BYTES;
    }

    /**
     * When memory is short, a write keeps it for half a tick without progress, and ten times as long in all.
     * Each tick brings another large event, so beyond two of those, or while another waits for room, they keep it for only two ticks.
     */
    void closeStalled(long nowMillis) {
        boolean pressed = bytes > MAX_BYTES || room.isAwaited();
        long patience = parts.schedule().tickMillis() / 2;
        List<Subscriber> stalled = new ArrayList<>();
        for (Write write : writes.values()) {
            long idle = write.hasBegun ? nowMillis - write.progressMillis : 0;
            boolean piledUp =
                    write.events.size > LARGE_BYTES && (room.isAwaited() || largeBytes > 5L * write.events.size / 2);
            if (idle > STALL_MILLIS
                    || (pressed
                            && (idle > patience || nowMillis - write.startMillis > (piledUp ? 4 : 10) * patience))) {
                stalled.add(write.stream);
            }
        }
        stalled.forEach(stream -> streams.end(stream, Ending.TOO_SLOW));
    }

    private void pickUp() {
        pickUpDue.set(false);
        for (Write write = finished.poll(); write != null; write = finished.poll()) {
            if (writes.remove(write.stream) != null) {
                uncount(write);
                write.stream.lastWriteMillis = write.progressMillis;
                if (write.next != null) {
                    start(write.next);
                } else if (!write.events.isEarly) {
                    write.stream.nextTick += write.events.ticks();
                    streams.written(write.stream);
                }
            }
        }
        room.review();
    }

    private final class Write implements Sink.Write {
        final Subscriber stream;
        final EncodedEvents events;
        final Runnable begun;
        final long startMillis;
        volatile long progressMillis;
        volatile boolean hasBegun;

        // On the sink's thread.
        private EncodedEvents.@Nullable Encoding encoding;
        private long writingNanos;
        private boolean isMetered;

        /** The next piece of its event, if that came before this had finished. */
        @Nullable
        Write next;

        Write(Subscriber stream, EncodedEvents events, Runnable begun, long startMillis) {
            this.stream = stream;
            this.events = events;
            this.begun = begun;
            this.startMillis = startMillis;
        }

        Write last() {
            return next == null ? this : next.last();
        }

        @Override
        public Sink.Urgency urgency() {
            return events.urgencyAt(startMillis);
        }

        /** The clock is read again after any encoding, and is trusted only with a majority. */
        @Override
        public byte @Nullable [] begin() {
            begun.run();
            long writingMillis = stream.pace.millisFor(Math.max(0, events.size - Sink.SLICE_BYTES));
            EncodedEvents.Encoding chosen;
            long now = parts.liveness().latestMillis();
            do {
                chosen = events.at(now, writingMillis);
                now = parts.liveness().latestMillis();
            } while (now > chosen.trueUntilMillis());
            if (!parts.liveness().hasMajority()) {
                breakOff(Ending.NO_MAJORITY);
                return null;
            }
            progressMillis = parts.liveness().nowMillis();
            hasBegun = true;
            encoding = chosen;
            if (chosen.bytes().length <= Sink.SLICE_BYTES) {
                meter(chosen.tallies(), now);
            }
            return chosen.bytes();
        }

        @Override
        public void progressed(long nanos) {
            progressMillis = parts.liveness().nowMillis();
            writingNanos += nanos;
        }

        @Override
        public long millisUntilLastSlice() {
            boolean isUnsure = encoding().trueUntilMillis() != Long.MAX_VALUE && awaitsTheTime();
            long millis = isUnsure
                    ? ASK_AGAIN.toMillis()
                    : encoding().trueAfterMillis() + 1 - parts.liveness().latestMillis();
            progressMillis = parts.liveness().nowMillis() + Math.max(0, millis);
            return millis;
        }

        /** An event whose marks have become false is never completed, and its subscriber gets it as late when it resumes. */
        @Override
        public @Nullable ByteBuffer lastSlice() {
            byte[] all = encoding().bytes();
            int from = all.length - Sink.SLICE_BYTES;
            stream.pace.note(writingNanos / 1e6, Math.max(from, Sink.SLICE_BYTES));
            if (!parts.liveness().hasMajority()) {
                breakOff(Ending.NO_MAJORITY);
                return null;
            }
            long now = parts.liveness().latestMillis();
            if (events.isEarly || now <= encoding().trueUntilMillis()) {
                meter(encoding().tallies(), now);
                return ByteBuffer.wrap(all, from, Sink.SLICE_BYTES);
            }
            if (encoding().kindAt() < from) {
                breakOff(Ending.PAST_DEADLINE);
                return null;
            }
            byte[] marked = Arrays.copyOfRange(all, from, all.length);
            FeedPieces.markLate(marked, encoding().kindAt() - from);
            meter(encoding().talliesIfLate(), now);
            return ByteBuffer.wrap(marked);
        }

        private EncodedEvents.Encoding encoding() {
            return Objects.requireNonNull(encoding);
        }

        private void meter(List<EncodedEvents.Tally> tallies, long nowMillis) {
            if (!isMetered) {
                isMetered = true;
                parts.meters().delivered(stream, tallies, nowMillis);
            }
        }

        private void breakOff(Ending ending) {
            parts.loop().execute(() -> streams.end(stream, ending));
        }

        @Override
        public void finished() {
            meter(encoding().tallies(), progressMillis);
            finished.add(this);
            if (!pickUpDue.getAndSet(true)) {
                parts.loop().after(PICK_UP, StreamOutbox.this::pickUp);
            }
        }
    }
}
