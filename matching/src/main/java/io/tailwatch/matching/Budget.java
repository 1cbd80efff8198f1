package io.tailwatch.matching;

import java.util.function.BooleanSupplier;

/**
 * How much work one search may do, and a way to stop it sooner. A unit is one distance read or one floor compared, so
 * the same search runs out at the same place on any machine.
 */
public final class Budget {
    /** Unwinds a search to {@link Search}, which leaves its forecast true. */
    static final class Exhausted extends RuntimeException {
        private static final long serialVersionUID = 1;

        private Exhausted() {
            super(null, null, false, false);
        }
    }

    /** A cold search reads about twice the distances that its result is made of, and a warm one far fewer. */
    private static final long TIMES_THE_RESULT = 25;

    private static final long LEAST_RESULT_TERMS = 600;

    private final long work;
    private final BooleanSupplier stop;
    private long spent;

    public Budget(long work, BooleanSupplier stop) {
        this.work = work;
        this.stop = stop;
    }

    public static Budget unlimited() {
        return new Budget(Long.MAX_VALUE, () -> false);
    }

    /** Work that is ample for a rider with neighbours, and takes a few milliseconds at most. */
    public static long ordinaryWork(int k, int window) {
        return TIMES_THE_RESULT * Math.max(LEAST_RESULT_TERMS, (long) k * window);
    }

    public long spent() {
        return spent;
    }

    /** Starts again. */
    Budget renewed() {
        spent = 0;
        return this;
    }

    long work() {
        return work;
    }

    boolean overspent() {
        return spent > work;
    }

    /** Counts work at a place where the search cannot stop. */
    void note(long units) {
        spent += units;
    }

    /** Counts work that is about to be done, and throws {@link Exhausted} if it must not be. */
    void spend(long units) {
        spent += units;
        if (overspent() || stop.getAsBoolean()) {
            throw new Exhausted();
        }
    }
}
