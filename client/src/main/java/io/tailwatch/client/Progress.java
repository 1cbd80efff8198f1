package io.tailwatch.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.wire.Json;
import java.time.Duration;

/** How far a cluster's ticks have got. A server that is cut off or catching up gives an old tick in its status. */
record Progress(long fixedThrough, long closedThrough, long window) {
    private static final Call STATUS = Call.of("GET", "/v1/status");
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

    /** It needs no right, as a sender's token may have none to queries. */
    static Progress of(Router cluster, Backoff backoff) throws InterruptedException {
        do {
            JsonNode status = Json.read(cluster.lastReply(STATUS, backoff).bodyOfRead(), JsonNode.class);
            if (status.path("clock").asText().equals("manual")) {
                Reply ready = cluster.lastReply(Call.of("GET", "/readyz"), backoff);
                Reply reply = ready.isSuccess()
                        ? cluster.http.send(
                                ready.server(),
                                STATUS,
                                backoff.atMost(STATUS_TIMEOUT).left())
                        : ready;
                if (!reply.isWorthRepeating()) {
                    return onManualClock(Json.read(reply.bodyOfRead(), JsonNode.class));
                }
            } else if (status.path("majority").asBoolean(true)) {
                return onWallClock(status);
            }
        } while (backoff.pause());
        throw new ClientException(503, "no server that answered has a majority and has caught up");
    }

    private static Progress onManualClock(JsonNode status) {
        long fixed = status.path("fixed_through").asLong();
        return new Progress(fixed, fixed, status.path("window").asLong());
    }

    /** A tick is fixed as it starts, and closes some time after it ends. */
    private static Progress onWallClock(JsonNode status) {
        long tickMillis = status.path("tick_ms").asLong(1);
        long fixed = Math.max(
                status.path("fixed_through").asLong(), status.path("now_ms").asLong() / tickMillis - 1);
        long closed = fixed - 1 + Math.floorDiv(-status.path("close_delay_ms").asLong(), tickMillis);
        return new Progress(fixed, closed, status.path("window").asLong());
    }
}
