package io.tailwatch.consensus;

import java.nio.ByteBuffer;
import java.util.Optional;

/** One replica's deterministic state. Calls come from one thread at a time. */
public interface Machine {
    /** Restoring {@code state} and applying every entry after {@code index} gives a machine equal to this one. */
    record Checkpoint(long index, byte[] state) {}

    /** Applies a committed entry, and returns the reply for its proposer. Indexes rise but may skip. */
    byte[] apply(long index, ByteBuffer entry);

    /** The log up to the checkpoint's index may then be deleted. The index may be well behind the last applied. */
    Optional<Checkpoint> checkpoint();

    /** Called at most once, on a new machine, before any entry. */
    void restore(Checkpoint checkpoint);

    /** Why this machine can no longer be trusted. Any thread may ask. The replica is then rebuilt from its log. */
    default Optional<? extends Throwable> damage() {
        return Optional.empty();
    }

    /** This replica is gone or will be rebuilt in a new machine; nothing more may be served from this one. */
    void close();
}
