package io.tailwatch.gateway.streams;

import io.tailwatch.gateway.streams.StreamMeters.Ending;
import io.tailwatch.gateway.streams.Subscriber.State;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The writes that the network has not taken yet, and the memory that they hold. On the loop. */
final class Outbox {
    /** Above this, streams that are slow to read are closed, and those that are behind get nothing new. */
    static final long MAX_BYTES = 64L << 20;

    /** With more writes than this under way, their ends are picked up together rather than each waking the loop. */
    private static final int FEW_WRITES = 64;

    private final Delivery delivery;
    private final Delivery.Parts parts;

    /** Oldest first. */
    private final Map<Subscriber, Write> writes = new LinkedHashMap<>();

    private final Queue<Write> finished = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean pickUpDue = new AtomicBoolean();
    private volatile long bytes;

    Outbox(Delivery delivery, Delivery.Parts parts) {
        this.delivery = delivery;
        this.parts = parts;
    }

    /** Hands the parcels to their streams' sinks, and says when all of those have begun to write. */
    void write(List<EncodedEvents> parcels, Runnable onBegun) {
        long now = parts.liveness().nowMillis();
        AtomicInteger unbegun = new AtomicInteger(1);
        Runnable begun = () -> {
            if (unbegun.decrementAndGet() == 0) {
                parts.loop().execute(onBegun);
            }
        };
        for (EncodedEvents parcel : parcels) {
            for (Subscriber stream : parcel.streams) {
                if (stream.is(State.COLLECTING)) {
                    stream.become(State.WRITING);
                    Write write = new Write(stream, parcel, begun, now, writes.size() > FEW_WRITES);
                    writes.put(stream, write);
                    count(parcel, 1, parcel.holders++ == 0);
                    unbegun.incrementAndGet();
                    stream.sink.write(write);
                }
            }
        }
        begun.run();
    }

    void forget(Subscriber stream) {
        Write write = writes.remove(stream);
        if (write != null) {
            count(write.parcel, -1, --write.parcel.holders == 0);
        }
    }

    /** A parcel's bytes count once, and each sink's copy of a slice besides. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes.
    private void count(EncodedEvents parcel, long sign, boolean onlyHolder) {
        bytes += sign * (Math.min(parcel.size, Sink.SLICE_BYTES) + (onlyHolder ? parcel.size : 0L));
    }

    long bytes() {
        return bytes;
    }

    boolean isFull() {
        return bytes > MAX_BYTES;
    }

    void closeStalled(long nowMillis) {
        boolean pressed = isFull();
        long patience = parts.durations().stallUnderPressureMillis();
        List<Subscriber> stalled = new ArrayList<>();
        for (Write write : writes.values()) {
            long idle = write.hasBegun ? nowMillis - write.progressMillis : 0;
            if (idle > Durations.STALL_MILLIS
                    || (pressed && (idle > patience || nowMillis - write.startMillis > 10 * patience))) {
                stalled.add(write.stream);
            }
        }
        stalled.forEach(stream -> delivery.end(stream, Ending.TOO_SLOW));
    }

    private void pickUp() {
        pickUpDue.set(false);
        for (Write write = finished.poll(); write != null; write = finished.poll()) {
            if (write.stream.is(State.WRITING)) {
                forget(write.stream);
                delivery.written(write.stream, write.parcel.ticks(), write.progressMillis);
            }
        }
    }

    private final class Write implements Sink.Write {
        final Subscriber stream;
        final EncodedEvents parcel;
        final Runnable begun;
        final long startMillis;
        final boolean amongMany;
        volatile long progressMillis;
        volatile boolean hasBegun;

        Write(Subscriber stream, EncodedEvents parcel, Runnable begun, long startMillis, boolean amongMany) {
            this.stream = stream;
            this.parcel = parcel;
            this.begun = begun;
            this.startMillis = startMillis;
            this.amongMany = amongMany;
        }

        /** The clock is read again after any encoding, and is trusted only with a majority. */
        @Override
        public byte @Nullable [] begin() {
            begun.run();
            EncodedEvents.Encoding encoding;
            long now = parts.liveness().nowMillis();
            do {
                encoding = parcel.at(now);
                now = parts.liveness().nowMillis();
            } while (now > encoding.trueUntilMillis());
            if (!parts.liveness().hasMajority()) {
                parts.loop().execute(() -> delivery.end(stream, Ending.NO_MAJORITY));
                return null;
            }
            progressMillis = now;
            hasBegun = true;
            parts.meters().delivered(encoding, now);
            return encoding.bytes();
        }

        @Override
        public void progressed() {
            progressMillis = parts.liveness().nowMillis();
        }

        @Override
        public void finished() {
            finished.add(this);
            if (!pickUpDue.getAndSet(true)) {
                parts.loop().after(Duration.ofMillis(amongMany ? 1 : 0), Outbox.this::pickUp);
            }
        }
    }
}
