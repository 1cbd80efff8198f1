package io.tailwatch.faults.history;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.Json;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Locale;

/** Reads recorded replies as the contract describes them. */
public final class RecordedReplies {
    private RecordedReplies() {}

    public static JsonNode json(Exchange exchange) {
        return Json.read(exchange.reply().getBytes(StandardCharsets.UTF_8), JsonNode.class);
    }

    /** What the reply says of each position. A refused request counts as unavailable, and a lost reply as unknown. */
    public static Outcome[] outcomes(Exchange exchange, int positions) {
        Outcome[] outcomes = new Outcome[positions];
        if (!exchange.isOk()) {
            Arrays.fill(outcomes, exchange.isRefusal() ? Outcome.UNAVAILABLE : Outcome.UNKNOWN);
            return outcomes;
        }
        Arrays.fill(outcomes, Outcome.ACCEPTED);
        for (JsonNode rejected : json(exchange).required("rejected")) {
            outcomes[rejected.required("index").asInt()] =
                    Outcome.valueOf(rejected.required("reason").asText().toUpperCase(Locale.ROOT));
        }
        return outcomes;
    }
}
