package io.tailwatch.engine.store;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that all of a region's queries may keep between ticks. What they keep only saves time, so a query for which
 * there is no room keeps nothing and is searched from the start. Thread-safe.
 */
public final class MemoryBudget {
    private final AtomicLong used = new AtomicLong();
    private volatile long limit;

    public MemoryBudget(long limit) {
        this.limit = limit;
    }

    /** If more is in use, queries give it up as they are next searched. */
    public void setLimit(long bytes) {
        limit = bytes;
    }

    /**
     * Changes what one query holds, and says whether it may keep that. If not, it now holds nothing. The last quarter is
     * for queries of the usual size, so a crowd of large ones gives way to them.
     */
    public boolean resize(long held, long wanted, boolean usual) {
        long total = wanted == held ? used.get() : used.addAndGet(wanted - held);
        long most = limit;
        if (wanted == 0 || total <= (usual ? most : most - most / 4)) {
            return true;
        }
        used.addAndGet(-wanted);
        return false;
    }

    /** Counts what no search can do without, room or not, or gives it back if negative. Queries make way for it. */
    public void take(long bytes) {
        used.addAndGet(bytes);
    }

    public long limit() {
        return limit;
    }

    public long used() {
        return used.get();
    }
}
