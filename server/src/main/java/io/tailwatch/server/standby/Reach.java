package io.tailwatch.server.standby;

import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.List;
import java.util.Optional;

/**
 * One server's word on whether it reaches the other cluster. No server judges that cluster's silence alone.
 *
 * @param sinceMillis when it began the first of the calls that have all been answered, or have all failed
 * @param askedMillis when it began the last of them
 */
record Reach(String cluster, Reply reply, long sinceMillis, long askedMillis) {
    /** From the one that says most. */
    enum Reply {
        AS_OWNER,
        /** A standby of release 0.6.0 that is enlisted. */
        AS_FORCIBLE,
        AS_STANDBY,
        /** An error, a failed handshake or another cluster. */
        FAULT,
        SILENCE;

        boolean isAnswer() {
            return this != FAULT && this != SILENCE;
        }
    }

    private static final String SUBJECT = "reach";

    /** Servers notice a cut between the sites, and its end, at different moments. */
    private static final long DIFFERS_MILLIS = 1500;

    void tell(Liveness liveness) {
        liveness.gossip(SUBJECT, Json.write(this));
    }

    static Optional<Reach> of(Liveness liveness, int server, String cluster) {
        return liveness.announced(server, SUBJECT)
                .map(word -> Json.read(word, Reach.class))
                .filter(word -> word.cluster.equals(cluster));
    }

    static List<Integer> serversUp(Liveness liveness) {
        return liveness.members().stream()
                .map(Member::id)
                .filter(liveness::isUp)
                .toList();
    }

    /** Whether this server's calls went on failing while that one's were answered. */
    boolean failsBeside(Reach other) {
        return !reply.isAnswer()
                && other.reply.isAnswer()
                && Math.min(askedMillis, other.askedMillis) - Math.max(sinceMillis, other.sinceMillis)
                        >= DIFFERS_MILLIS;
    }
}
