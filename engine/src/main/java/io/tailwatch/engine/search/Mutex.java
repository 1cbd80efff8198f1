package io.tailwatch.engine.search;

import java.util.concurrent.locks.AbstractQueuedSynchronizer;

/** A lock that lies in the object which it guards, and so costs no cache miss of its own. It is not reentrant, and notes no owner. */
@SuppressWarnings("serial")
class Mutex extends AbstractQueuedSynchronizer {
    final void lock() {
        acquire(1);
    }

    final boolean tryLock() {
        return tryAcquire(1);
    }

    final void unlock() {
        release(1);
    }

    @Override
    protected final boolean tryAcquire(int unused) {
        return compareAndSetState(0, 1);
    }

    @Override
    protected final boolean tryRelease(int unused) {
        setState(0);
        return true;
    }
}
