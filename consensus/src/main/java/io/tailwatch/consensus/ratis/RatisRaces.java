package io.tailwatch.consensus.ratis;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ratis changes a replica's role, or closes its log, on threads of its own and at any moment. It then throws at whoever
 * is still using the old one. That is no bug of ours, and the next tending finds the replica as it has become.
 */
final class RatisRaces {
    private static final Logger LOG = LoggerFactory.getLogger(RatisRaces.class);

    private RatisRaces() {}

    static void tolerate(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException thrown) {
            rethrowIfOurs(thrown);
        }
    }

    /** It is ours unless Ratis's code ran later than any of ours. */
    static void rethrowIfOurs(RuntimeException thrown) {
        for (StackTraceElement frame : thrown.getStackTrace()) {
            if (frame.getClassName().startsWith("org.apache.ratis.")) {
                LOG.debug("Ratis has moved on", thrown);
                return;
            } else if (frame.getClassName().startsWith("io.tailwatch.")) {
                break;
            }
        }
        throw thrown;
    }
}
