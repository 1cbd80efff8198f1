package io.tailwatch.log.batch;

import io.tailwatch.model.wire.ByteWriter;

/**
 * The arrays in which a thread packs and unpacks positions. They stay in its cache, and new ones for each batch were a
 * third of all that a server allocated.
 */
final class Workspace {
    /** The largest batch takes 7 MB, and only a few threads for each replica see any. */
    private static final ThreadLocal<Workspace> KEPT = ThreadLocal.withInitial(() -> new Workspace(0));

    final long[] vehicles;
    final long[] numbers;
    final long[] points;
    final long[] values;
    final byte[] bytes;
    private final ByteWriter packed = new ByteWriter(0);
    private long[] flags = {};

    private Workspace(int positions) {
        vehicles = new long[positions];
        numbers = new long[positions];
        points = new long[positions];
        values = new long[positions];
        bytes = new byte[Long.BYTES * (positions + 1)];
    }

    /** Only batches with names need it. */
    long[] flags() {
        flags = flags.length > 0 ? flags : new long[values.length];
        return flags;
    }

    /** Empty. What is written lasts until the next call. */
    ByteWriter writer() {
        packed.truncate(0);
        return packed;
    }

    static Workspace ofThisThread(int positions) {
        if (KEPT.get().values.length < positions) {
            KEPT.set(new Workspace(positions + positions / 8));
        }
        return KEPT.get();
    }
}
