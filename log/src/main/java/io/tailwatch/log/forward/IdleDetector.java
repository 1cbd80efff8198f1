package io.tailwatch.log.forward;

/**
 * Says when a gateway has so little to save that a small request need not wait for its round. A sender that posts one
 * position after another would otherwise save ten a second. Thread-safe. See journal/one-request-a-position.md.
 */
final class IdleDetector {
    /** Each costs an entry of its own. */
    static final int MOST_A_SECOND = 100;

    private static final int SMALL_REQUEST = 4;
    private static final int BUSY_POSITIONS_A_SECOND = 1000;

    private long second;
    private long requests;
    private long positions;
    private boolean wasBusy;

    /** To be called for every request. */
    synchronized boolean letsThrough(int count, long nowMillis) {
        if (nowMillis / 1000 != second) {
            wasBusy = nowMillis / 1000 == second + 1 && isBusy();
            second = nowMillis / 1000;
            requests = 0;
            positions = 0;
        }
        requests++;
        positions += count;
        return count <= SMALL_REQUEST && !wasBusy && !isBusy();
    }

    private boolean isBusy() {
        return requests > MOST_A_SECOND || positions > BUSY_POSITIONS_A_SECOND;
    }
}
