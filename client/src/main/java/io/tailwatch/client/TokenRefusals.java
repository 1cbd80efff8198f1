package io.tailwatch.client;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a token that the cluster refuses from one that a server with an old file of tokens does not know. Thread-safe. */
final class TokenRefusals {

    /** The servers that took the token may be silent for an election or a restart. */
    private static final Duration LONGEST_DOUBT = Duration.ofSeconds(10);

    // One address may be a balancer's, so it takes this many refusals in a row, over this long, to speak for all its
    // servers.
    private static final int LEAST_REFUSALS = 10;
    private static final Duration LEAST_DOUBT = Duration.ofSeconds(1);

    private final Set<Endpoint> refusers = new HashSet<>();
    private boolean wasTaken;
    private @Nullable Backoff doubt;
    private long refusals;

    /** The last refusal, while more are needed to make it final. */
    private volatile @Nullable Reply unconfirmed;

    /** A refusal is its server's fault while another may take the token. */
    synchronized Reply judge(Endpoint endpoint, Reply reply, List<Endpoint> all) {
        if (reply.isSuccess()) {
            forget();
            wasTaken = true;
        }
        if (reply.status() != Reply.UNKNOWN_TOKEN) {
            return reply;
        }
        refusers.add(endpoint);
        refusals++;
        if (mayBeTakenBy(all.stream().filter(other -> !refusers.contains(other)).toList())) {
            return reply.blamingServer();
        }
        boolean isFinal =
                refusals >= LEAST_REFUSALS && doubt != null && doubt.spent().compareTo(LEAST_DOUBT) >= 0;
        unconfirmed = isFinal ? null : reply;
        return isFinal ? reply : reply.doubtingRefusal();
    }

    @Nullable
    Reply unconfirmed() {
        return unconfirmed;
    }

    synchronized void forget() {
        refusers.clear();
        refusals = 0;
        doubt = null;
        unconfirmed = null;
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
