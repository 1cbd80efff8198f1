package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Shuns a cluster that was replaced by force. Until it hears of that it goes on accepting positions, which the successor's
 * results would lack. A server's status tells which of two owners is the later. Thread-safe.
 */
final class Takeovers {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final long NONE = -1;

    private final Router router;
    private final List<Endpoint> endpoints;
    private final Set<Endpoint> beingAsked = ConcurrentHashMap.newKeySet();
    private final Map<Endpoint, String> tenures = new ConcurrentHashMap<>();

    /** The first tick of the newest takeover by force. */
    private long forcedAt = NONE;

    Takeovers(Router router, List<Endpoint> endpoints) {
        this.router = router;
        this.endpoints = endpoints;
    }

    void hear(Endpoint endpoint, String tenure) {
        if (!tenure.isEmpty() && !tenure.equals(tenures.put(endpoint, tenure))) {
            inquire(endpoint);
        }
    }

    /** For a server that names a new tenure, or takes what its cluster had refused. One that is shunned is asked for as long as it is. */
    void inquire(Endpoint endpoint) {
        if (beingAsked.add(endpoint) && !router.start(() -> ask(endpoint))) {
            beingAsked.remove(endpoint);
        }
    }

    private void ask(Endpoint endpoint) throws InterruptedException {
        while (!settles(endpoint, router.http.send(endpoint.url, Call.STATUS, TIMEOUT))) {
            Thread.sleep(PAUSE.toMillis());
        }
    }

    private synchronized boolean settles(Endpoint endpoint, Reply reply) {
        try {
            if (reply.isSuccess()) {
                learn(endpoint, Json.MAPPER.readTree(reply.body()));
            }
        } catch (IOException noStatus) {
            // A proxy's page says nothing of the cluster.
        }
        return !reply.isWorthRepeating() && !endpoint.shunned && beingAsked.remove(endpoint);
    }

    private void learn(Endpoint endpoint, JsonNode status) {
        long firstTick = status.at("/tenure/first_tick").asLong(NONE);
        if (firstTick > forcedAt && status.at("/tenure/known_from").asLong(NONE) > firstTick) {
            forcedAt = firstTick;
            endpoint.shunned = false;
            for (Endpoint other : endpoints) {
                if (!other.cluster.equals(endpoint.cluster)) {
                    other.shunned = true;
                    inquire(other);
                }
            }
        } else if (Math.max(firstTick, status.at("/standby/copied_through").asLong(NONE)) >= forcedAt) {
            // Of the successor, or of a later cluster. That may be a new standby at an old address.
            endpoint.shunned = false;
        }
    }
}
