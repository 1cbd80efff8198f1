package io.tailwatch.gateway.streams;

import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import java.util.function.BooleanSupplier;

/**
 * A rate for work that can wait, so that any amount of it leaves the machine to the present tick. The longer that takes,
 * the less is allowed. What went unused in the last fifth of a second can be spent at once. One thread's.
 */
public final class Allowance {
    private static final double SAVED_SECONDS = 0.2;
    private static final int SLOWER_WHILE_BUSY = 10;

    private final Platform platform;
    private final double perSecond;
    private final BooleanSupplier busy;
    private double left;
    private long countedNanos;

    /** @param busy whether the present tick needs the cores just now */
    public Allowance(Platform platform, long perCoreSecond, BooleanSupplier busy) {
        this.platform = platform;
        perSecond = (double) perCoreSecond * platform.width(Priority.LIVE);
        this.busy = busy;
        left = SAVED_SECONDS * perSecond;
        countedNanos = platform.nanos();
    }

    /** Ask often while work waits, since all the time from the last call counts as being like the present. */
    public boolean hasLeft() {
        long nowNanos = platform.nanos();
        double seconds = (nowNanos - countedNanos) / 1e9 / (busy.getAsBoolean() ? SLOWER_WHILE_BUSY : 1);
        left = Math.min(left + seconds * perSecond, SAVED_SECONDS * perSecond);
        countedNanos = nowNanos;
        return left > 0;
    }

    /**
     * It may be more than is left. No piece of work costs more than can be saved, or a feed whose every tick costs a
     * second would never reach the present.
     */
    public void spend(long amount) {
        left -= Math.min((double) amount, SAVED_SECONDS * perSecond);
    }
}
