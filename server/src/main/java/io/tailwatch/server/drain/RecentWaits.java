package io.tailwatch.server.drain;

/** This server's recent waits for one {@link Symptom}, in milliseconds. */
final class RecentWaits {
    /** The mean gets here when one wait has lasted 250 ms, or when every wait has been 150 ms for about as long. */
    static final double SLOW_MILLIS = 64;

    private static final double FADE_MILLIS = 400;

    /** The worst mean is usually remembered for one or two of these. */
    static final double PERIOD_MILLIS = 4_000;

    /** Below this the mean is not worth telling. */
    static final int LEAST_TOLD_MILLIS = 16;

    private double latest;
    private double mean;
    private double slowForMillis;
    private int slowSamples;
    private double slowLatelyMillis;
    private double worst;
    private double worstBefore;
    private double periodMillis;

    /** What a sample that covers so much time counts for, in a mean whose older samples fade. */
    static double weight(double elapsedMillis, double fadeMillis) {
        return 1 - StrictMath.exp(-elapsedMillis / fadeMillis);
    }

    void add(double wait, double elapsedMillis, double rememberedMillis) {
        latest = wait;
        mean += weight(elapsedMillis, FADE_MILLIS) * (wait - mean);
        slowForMillis = wait >= SLOW_MILLIS ? slowForMillis + elapsedMillis : 0;
        slowSamples = wait >= SLOW_MILLIS ? slowSamples + 1 : 0;
        slowLatelyMillis = Math.clamp(
                slowLatelyMillis + (mean >= SLOW_MILLIS ? elapsedMillis : -elapsedMillis / 4), 0, PERIOD_MILLIS);
        periodMillis += elapsedMillis;
        if (periodMillis > rememberedMillis) {
            worstBefore = worst;
            worst = 0;
            periodMillis = 0;
        }
        worst = Math.max(worst, mean);
    }

    double latest() {
        return latest;
    }

    double mean() {
        return mean;
    }

    /** For how long every wait has been slow. */
    double slowForMillis() {
        return slowForMillis;
    }

    /** How many waits in a row have been. */
    int slowSamples() {
        return slowSamples;
    }

    /** For how long the mean has been slow, less a quarter of the time since in which it was not. */
    double slowLatelyMillis() {
        return slowLatelyMillis;
    }

    /** The worst recent mean is below two to this power, or it is 0. It is coarse, so that it is seldom announced. */
    byte level() {
        long millis = (long) Math.max(worst, worstBefore);
        return (byte) (millis < LEAST_TOLD_MILLIS ? 0 : Long.SIZE - Long.numberOfLeadingZeros(millis));
    }
}
