package io.tailwatch.transport.detector;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Decides which links are tried beside the neighbours'. The lease takes the neighbours' word for the other peers, so a server must soon
 * find out if it has lost its own links to those.
 */
final class LinkChecks {
    private static final long TURN = 8 * DetectorTimes.STEP;

    /** Overload breaks links for moments, and must not have every server ask every other all the time. */
    private static final long PAUSE = DetectorTimes.LEASE / 2;

    private final Random random;
    private final List<PeerWatch> due = new ArrayList<>();
    private long turnAwake;
    private long askedAllAwake = -PAUSE;
    private boolean wasMissed;
    private boolean inDoubt;

    LinkChecks(long seed) {
        random = new Random(seed);
    }

    /** A peer that nobody else misses has fallen silent. */
    void foundBroken() {
        inDoubt = true;
    }

    /** @param missed whether a peer that counts as up misses this server */
    void step(List<PeerWatch> peers, boolean missed, long awake) {
        inDoubt |= missed && !wasMissed;
        wasMissed = missed;
        if (inDoubt && awake - askedAllAwake >= PAUSE) {
            inDoubt = false;
            askedAllAwake = awake;
            peers.forEach(PeerWatch::doubt);
        }
        if (awake - turnAwake >= TURN && !peers.isEmpty()) {
            turnAwake = awake;
            nextInTurn(peers).doubt();
        }
    }

    /** Every link, and every clock, is tried now and then. In a random order, a cut of half of them is met within a few turns. */
    private PeerWatch nextInTurn(List<PeerWatch> peers) {
        if (due.isEmpty()) {
            due.addAll(peers);
            Collections.shuffle(due, random);
        }
        return due.removeLast();
    }
}
