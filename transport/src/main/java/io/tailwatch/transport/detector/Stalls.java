package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MEMORY;
import static io.tailwatch.transport.detector.DetectorTimes.PATIENCE;
import static io.tailwatch.transport.detector.DetectorTimes.SILENCE;
import static io.tailwatch.transport.detector.DetectorTimes.STEP;

/** How late the failure detector's own steps come. A late step means that it was not listening, and may soon be as slow to speak. */
final class Stalls {
    private static final long LATE_STEP = 3 * STEP;

    private long lastStep;
    private long listeningSince;
    private long awake;
    private long count;
    private long longest;
    private long longestAwake;

    Stalls(long now) {
        lastStep = now;
        listeningSince = now;
    }

    /** Returns the time since the step before. */
    long step(long now) {
        long sinceLastStep = now - lastStep;
        listeningSince = listeningSince(now);
        count += sinceLastStep > LATE_STEP ? 1 : 0;
        lastStep = now;
        awake += Math.min(sinceLastStep, 2 * STEP);
        expect(sinceLastStep);
        return sinceLastStep;
    }

    /** A clock that leaves out this server's stalls. */
    long awake() {
        return awake;
    }

    long count() {
        return count;
    }

    /** When the latest stall ended. */
    long listeningSince(long now) {
        return now - lastStep > LATE_STEP ? now : listeningSince;
    }

    void expect(long stall) {
        if (stall >= longest || awake - longestAwake > MEMORY) {
            longest = stall;
            longestAwake = awake;
        }
    }

    /** The silence that this server asks the others to excuse. */
    long allowedSilence() {
        return Math.clamp(3 * longest, SILENCE, PATIENCE);
    }
}
