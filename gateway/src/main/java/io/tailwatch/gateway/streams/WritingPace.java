package io.tailwatch.gateway.streams;

/** What a stream's network has needed for writes of several slices, and how steadily. See journal/judging-the-last-slice.md. Thread-safe. */
final class WritingPace {
    /** Of a reader that has been timed once, and of the steadiest. */
    private static final double FIRST_MARGIN = 0.25;

    private static final double LEAST_MARGIN = 0.05;

    private double millisPerByte;
    private double margin = FIRST_MARGIN;

    /** The margin is twice the recent changes from one write to the next. It rises at once, and falls by halves. */
    synchronized void note(double millis, int bytes) {
        double pace = millis / bytes;
        if (millisPerByte > 0) {
            double change = Math.abs(pace - millisPerByte) / millisPerByte;
            margin = Math.clamp(Math.max(2 * change, margin / 2), LEAST_MARGIN, FIRST_MARGIN);
        }
        millisPerByte = pace;
    }

    /** The most that so many bytes are likely to take. */
    synchronized long millisFor(int bytes) {
        return (long) ((1 + margin) * millisPerByte * bytes);
    }
}
