package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one server says of itself.
 *
 * @param status missing if it gave none
 * @param fault null only if it says that it is ready, or is part of a standby that is copying
 */
record OwnWord(JsonNode status, @Nullable Fault fault) {
    /** A standby that is further behind than this, and two ticks, has stopped copying. */
    private static final Duration LONGEST_LAG = Duration.ofSeconds(10);

    record Fault(String state, String cause) {}

    /** @param listed the server as the cluster's status lists it */
    static OwnWord ask(TailwatchClient client, JsonNode cluster, JsonNode listed) throws InterruptedException {
        URI url = URI.create(listed.path("url").asText());
        try {
            JsonNode status = client.status(url);
            if (!status.path("cluster_id").equals(cluster.path("cluster_id"))
                    || !status.path("server").equals(listed.path("id"))) {
                return new OwnWord(
                        Json.MAPPER.missingNode(), new Fault("UNREACHED", "another server answers at " + url));
            }
            return new OwnWord(
                    status,
                    unreadiness(client, url, status)
                            .map(cause -> new Fault("UNREADY", cause))
                            .orElse(null));
        } catch (ClientException e) {
            String cause = String.valueOf(e.getMessage());
            boolean refuses = e.status() != ClientException.NO_REPLY || cause.contains("has expired");
            return new OwnWord(Json.MAPPER.missingNode(), new Fault(refuses ? "REFUSES" : "UNREACHED", cause));
        }
    }

    private static Optional<String> unreadiness(TailwatchClient client, URI url, JsonNode status) {
        if (!status.hasNonNull("control_leader")) {
            return Optional.of("the control group has no leader");
        }
        if (status.hasNonNull("standby") && status.at("/tenure/role").asText().equals("following")) {
            return isCopying(status) ? Optional.empty() : Optional.of("the standby has copied no recent tick");
        }
        try {
            client.open(url, "/readyz", "application/json").close();
            return Optional.empty();
        } catch (IOException | ClientException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    private static boolean isCopying(JsonNode status) {
        long due = (status.at("/standby/copied_through").asLong(-1) + 2)
                        * status.path("tick_ms").asLong()
                + status.path("close_delay_ms").asLong();
        return status.path("majority").asBoolean()
                && (status.at("/standby/whole").asBoolean()
                        || status.path("now_ms").asLong() - due < LONGEST_LAG.toMillis());
    }

    Stream<String> problems() {
        return Stream.concat(
                Stream.ofNullable(fault).map(Fault::cause),
                status.path("problems").valueStream().map(JsonNode::asText));
    }
}
