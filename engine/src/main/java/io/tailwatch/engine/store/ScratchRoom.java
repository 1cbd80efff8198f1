package io.tailwatch.engine.store;

import java.util.concurrent.Semaphore;

/**
 * The heap that a region's threads work in, which grows with the paths that a search lists. They share so many bytes. A search
 * that needs more <em>overdraws</em>, which only one may do at a time. So any number of threads take no more than those bytes
 * and one search of every path. Thread-safe.
 */
public final class ScratchRoom {
    private final MemoryBudget shared;
    private final Semaphore overdraft = new Semaphore(1, true);
    private volatile boolean ranShort;

    public ScratchRoom(long sharedBytes) {
        shared = new MemoryBudget(sharedBytes);
    }

    boolean tryTake(long bytes) {
        return shared.resize(0, bytes, true);
    }

    void giveBack(long bytes) {
        shared.take(-bytes);
    }

    /** The one that it waits for has all that it needs. */
    void awaitOverdraft() {
        ranShort = true;
        overdraft.acquireUninterruptibly();
    }

    void endOverdraft() {
        overdraft.release();
    }

    /** Whether any search has overdrawn since the last call. Not while one runs. */
    public boolean takeShortage() {
        boolean was = ranShort;
        ranShort = false;
        return was;
    }
}
