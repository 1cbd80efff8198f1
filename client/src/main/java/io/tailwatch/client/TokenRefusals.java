package io.tailwatch.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a token that the cluster refuses from one that a server with an old file of tokens does not know. Thread-safe. */
final class TokenRefusals {
    private static final int UNKNOWN_TOKEN = 401;

    /** The servers that took the token may be silent for an election or a restart. */
    private static final Duration LONGEST_DOUBT = Duration.ofSeconds(10);

    private final Set<Endpoint> refusers = new HashSet<>();
    private boolean wasTaken;
    private @Nullable Backoff doubt;

    /** A refusal is its server's fault while another may take the token. */
    synchronized Reply judge(Endpoint endpoint, Reply reply, List<Endpoint> all) {
        if (reply.isSuccess()) {
            refusers.clear();
            wasTaken = true;
            doubt = null;
        }
        if (reply.status() != UNKNOWN_TOKEN) {
            return reply;
        }
        refusers.add(endpoint);
        return mayBeTakenBy(
                        all.stream().filter(other -> !refusers.contains(other)).toList())
                ? reply.blamingServer()
                : reply;
    }

    private boolean mayBeTakenBy(List<Endpoint> others) {
        if (others.stream().anyMatch(other -> !other.isSuspect())) {
            return true;
        }
        if (doubt == null) {
            doubt = new Backoff(LONGEST_DOUBT);
        }
        return wasTaken && !others.isEmpty() && !doubt.left().isNegative();
    }
}
