package io.tailwatch.log;

/** What the log needs to know when a client closes the ticks. */
public interface ManualTicks {
    /** The newest closed tick, or -1. Shard leaders seal up to it. */
    long closed();

    /** The newest tick whose results are computed, or -1. The log keeps what later and resumable results need. */
    long published();

    /** Calls the listener, which must not block, whenever these may have changed. */
    void onChange(Runnable listener);
}
