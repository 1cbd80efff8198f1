package io.tailwatch.transport;

import java.util.function.BooleanSupplier;

/** The time that a majority of the servers agree on, and the doubts about it. Thread-safe. */
public interface MajorityTime {
    /**
     * The majority's Unix time. To be trusted only while {@link Reachability#hasMajority}. It never follows a leap of this server's clocks of a
     * second or more, so after a pause of that length it is behind until the majority is back.
     */
    long nowMillis();

    /** True for a round trip after any sign that this server's clock has leapt or run fast. No tick is closed meanwhile. */
    default boolean mayBeAhead() {
        return false;
    }

    /** The same for a clock that has been suspended or run slow. No event is begun meanwhile, and no change is dated. */
    default boolean mayBeBehind() {
        return false;
    }

    /**
     * Gives a test that passes once a round trip which began after this call has shown that the time is right. Nothing else can tell a
     * machine that was frozen with all its clocks. It takes a few heartbeats.
     */
    default BooleanSupplier checkTime() {
        return () -> true;
    }

    /** {@link #nowMillis()}, or a later time if the machine may just have been suspended or paused. Lateness is judged by this. */
    default long latestMillis() {
        return nowMillis();
    }
}
