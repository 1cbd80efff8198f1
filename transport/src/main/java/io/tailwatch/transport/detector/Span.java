package io.tailwatch.transport.detector;

/** Bounds on a difference between clocks, in nanoseconds. Drift can leave {@code low} a little above {@code high}. */
record Span(long low, long high) {
    static final Span ANY = new Span(Long.MIN_VALUE, Long.MAX_VALUE);

    Span intersect(Span other) {
        return new Span(Math.max(low, other.low), Math.min(high, other.high));
    }

    Span hull(Span other) {
        return new Span(Math.min(low, other.low), Math.max(high, other.high));
    }

    Span plus(long nanos) {
        return new Span(low + nanos, high + nanos);
    }

    boolean isWithin(long width) {
        return high - low <= width;
    }

    long middle() {
        return low + (high - low) / 2;
    }

    long distanceTo(long value) {
        return Math.abs(nearestTo(value) - value);
    }

    long nearestTo(long value) {
        return Math.min(Math.max(value, low), high);
    }
}
