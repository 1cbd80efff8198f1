package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.wire.Json;
import java.time.Duration;

/** Finds a cluster's newest fixed tick. A server that is cut off or catching up gives an old tick in its status. */
final class FixedTick {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    private FixedTick() {}

    /** It needs no right, as a sender's token may have none to queries. */
    static long of(Router cluster) throws InterruptedException {
        Backoff backoff = cluster.newBackoff();
        do {
            JsonNode status = Json.read(cluster.lastReply(Call.STATUS, backoff).bodyOfRead(), JsonNode.class);
            if (status.path("clock").asText().equals("manual")) {
                Reply ready = cluster.lastReply(Call.of("GET", "/readyz"), backoff);
                Reply reply = ready.isSuccess()
                        ? cluster.http.send(
                                ready.server(),
                                Call.STATUS,
                                backoff.atMost(STATUS_TIMEOUT).left())
                        : ready;
                if (!reply.isWorthRepeating()) {
                    return Json.read(reply.bodyOfRead(), JsonNode.class)
                            .path("fixed_through")
                            .asLong();
                }
            } else if (status.path("majority").asBoolean(true)) {
                return onWallClock(status);
            }
        } while (backoff.pause());
        throw new ClientException(503, "no server that answered has a majority and has caught up");
    }

    /** A tick is fixed as it starts. */
    private static long onWallClock(JsonNode status) {
        long current = status.path("now_ms").asLong() / status.path("tick_ms").asLong(1);
        return Math.max(status.path("fixed_through").asLong(), current - 1);
    }
}
