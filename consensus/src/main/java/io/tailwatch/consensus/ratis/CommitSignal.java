package io.tailwatch.consensus.ratis;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.AwaitForSignal;

/**
 * Wakes the thread that applies a replica's entries. Ratis's own forgets a signal that comes just before the wait, so that
 * thread looks ten times a second, and a commit can wait 100 ms. This one keeps it.
 */
final class CommitSignal extends AwaitForSignal {
    /** In case a later Ratis commits somewhere without a signal. */
    private static final int LONGEST_WAIT_SECONDS = 2;

    private final Semaphore signals = new Semaphore(0);

    CommitSignal() {
        super("commits");
    }

    @Override
    public boolean await(long time, TimeUnit unit) throws InterruptedException {
        boolean signalled = signals.tryAcquire(LONGEST_WAIT_SECONDS, TimeUnit.SECONDS);
        signals.drainPermits();
        return signalled;
    }

    @Override
    public void signal() {
        signals.release();
    }
}
