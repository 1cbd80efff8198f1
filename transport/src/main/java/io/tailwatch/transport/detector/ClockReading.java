package io.tailwatch.transport.detector;

/** A peer's wall clock, this server's, and the majority's time at one moment, each minus this server's monotonic clock. */
record ClockReading(Span peerWall, long ownWall, long agreed) {
    /** Whether all four clocks are shown to have run together between the two readings. */
    boolean keptPaceWith(ClockReading earlier) {
        long peerSlip = Math.max(peerWall.high() - earlier.peerWall.low(), earlier.peerWall.high() - peerWall.low());
        long ownSlip = Math.abs(ownWall - earlier.ownWall) + Math.abs(agreed - earlier.agreed);
        return peerSlip + ownSlip <= MajorityClock.TOLERANCE_NANOS;
    }
}
