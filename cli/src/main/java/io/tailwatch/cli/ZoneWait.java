package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.transport.Zones;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The wait of {@code set-zones}, which no move of replicas can end while too many servers are down. */
final class ZoneWait {
    /** Enough for a server to restart. */
    static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Zones zones;
    private final LongSupplier nanos;
    private final Consumer<String> out;
    private long possibleNanos;
    private List<Integer> named = List.of();

    ZoneWait(Zones zones, LongSupplier nanos, Consumer<String> out) {
        this.zones = zones;
        this.nanos = nanos;
        this.out = out;
        possibleNanos = nanos.getAsLong();
    }

    /** Fails once servers that are needed have been down for too long. */
    boolean isOver(JsonNode status) {
        if (isSpread(status)) {
            return true;
        }
        List<Integer> up = servers(status, true);
        List<Integer> down = servers(status, false);
        if (!down.isEmpty() && !down.equals(named)) {
            out.accept("Servers " + down + " are down, which holds this up.");
            named = down;
        }
        int left = up.size() - zones.sizes(up).getFirst();
        if (down.isEmpty() || left > (up.size() + down.size()) / 2) {
            possibleNanos = nanos.getAsLong();
        } else if (nanos.getAsLong() - possibleNanos >= PATIENCE.toNanos()) {
            throw new ClientException(
                    HttpURLConnection.HTTP_UNAVAILABLE,
                    "the zones are set, but the cluster cannot survive the loss of one while servers " + down
                            + " are down: start, replace or retire them, and run this again");
        }
        return false;
    }

    private static List<Integer> servers(JsonNode status, boolean up) {
        return status.path("servers")
                .valueStream()
                .filter(server -> server.path("up").asBoolean() == up)
                .map(server -> server.path("id").asInt())
                .toList();
    }

    private boolean isSpread(JsonNode status) {
        return status.path("survives_zone_loss").asBoolean()
                && status.path("servers")
                        .valueStream()
                        .allMatch(server -> server.path("zone")
                                .asText()
                                .equals(zones.nameOf(server.path("id").asInt())));
    }
}
