package io.tailwatch.control.steering;

import io.tailwatch.transport.Liveness;

/**
 * Whether a server is still compiling its search on made-up traffic. Costly riders probe many regions, so one cold
 * region makes them all late. See journal/cold-joiners.md.
 */
public enum WarmUpStatus {
    COLD,
    WARM;

    private static final String SUBJECT = "warmth";

    /** From any thread. */
    public void announce(Liveness liveness) {
        liveness.announce(SUBJECT, new byte[] {(byte) (this == COLD ? 0 : 1)});
    }

    /** A server that has announced nothing has no warm-up. */
    public static WarmUpStatus of(Liveness liveness, int server) {
        return liveness.announced(server, SUBJECT)
                .map(said -> said[0] == 0 ? COLD : WARM)
                .orElse(WARM);
    }
}
