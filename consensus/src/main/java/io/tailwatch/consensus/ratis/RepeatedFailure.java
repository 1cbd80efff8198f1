package io.tailwatch.consensus.ratis;

import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The exceptions that one group goes on after. A single one is most likely one of {@link RatisRaces}, and the next step
 * works. When they keep coming the group is stuck, and an operator must hear of it. Thread-safe.
 */
final class RepeatedFailure {
    private static final Logger LOG = LoggerFactory.getLogger(RepeatedFailure.class);

    /** Every step is tried again sooner than this. */
    private static final int OVER_AFTER_MILLIS = 3_000;

    private static final int STUCK_AFTER_MILLIS = 5_000;

    private final String group;
    private final LongSupplier millis;
    private long firstAt;
    private long lastAt;
    private Optional<String> problem = Optional.empty();

    RepeatedFailure(String group, LongSupplier millis) {
        this.group = group;
        this.millis = millis;
        lastAt = millis.getAsLong() - OVER_AFTER_MILLIS;
    }

    /** Runs a step that calls Ratis, and notes what Ratis throws. */
    void watch(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException thrown) {
            RatisRaces.rethrowIfOurs(thrown);
            note(thrown);
        }
    }

    void note(Exception failure) {
        if (hasJustBecomeStuck(failure)) {
            LOG.warn("The replica of {} keeps failing", group, failure);
        } else {
            LOG.debug("A step of {} failed", group, failure);
        }
    }

    synchronized Optional<String> problem() {
        return problem.filter(_ -> millis.getAsLong() - lastAt < OVER_AFTER_MILLIS);
    }

    private synchronized boolean hasJustBecomeStuck(Exception failure) {
        long now = millis.getAsLong();
        if (now - lastAt >= OVER_AFTER_MILLIS) {
            firstAt = now;
            problem = Optional.empty();
        }
        lastAt = now;
        boolean stuck = problem.isEmpty() && now - firstAt >= STUCK_AFTER_MILLIS;
        if (stuck) {
            problem = Optional.of("the replica of " + group + " keeps failing: " + failure);
        }
        return stuck;
    }
}
