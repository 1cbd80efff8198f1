package io.tailwatch.gateway.streams;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Where a stream's bytes go: an HTTP response, or a simulated client. No method may block. */
public interface Sink {
    /** In the order in which writes that compete should go. */
    enum Urgency {
        MANY_ON_TIME,
        ONE_ON_TIME,
        LATE
    }

    /** Whole frames or events. Its methods may be called from any thread. */
    interface Write {
        Urgency urgency();

        /**
         * The bytes, which must not be changed, or null if nothing may be sent. Lateness is judged now, so call it when
         * the first is about to be written. Call it exactly once, even if the subscriber has left.
         */
        byte @Nullable [] begin();

        /** The network has taken another slice of them, for which it needed so long. */
        void progressed(long nanos);

        /** How long {@link #lastSlice} must wait, as for an event that was marked late and has proved quick to write. Then ask again. */
        long millisUntilLastSlice();

        /**
         * The last {@link #SLICE_BYTES} of them, or null if they may not be sent. Lateness is judged again, so a sink that writes in
         * slices calls it when these are about to be written.
         */
        @Nullable
        ByteBuffer lastSlice();

        /** The network has taken the last. */
        void finished();
    }

    /** The most that a sink copies of a write's bytes at a time. The rest stay shared with other streams. */
    int SLICE_BYTES = 64 << 10;

    /** Whether its stream counts in the meters. One that the server opens for its own use does not. */
    default boolean isSubscriber() {
        return true;
    }

    /** Never called while an earlier write is unfinished. */
    void write(Write write);

    /** May be left out if earlier bytes are still waiting. Never called during a write. */
    void keepAlive(byte[] bytes);

    /** Ends the stream after what has been written. */
    void end();

    /** Breaks the stream off in the middle of a write. */
    void abort();
}
