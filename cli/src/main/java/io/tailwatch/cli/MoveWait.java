package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A command's wait for replicas to move, which cannot end while too many servers are down. */
abstract class MoveWait {
    /** Enough for a server to restart. */
    static final Duration PATIENCE = Duration.ofSeconds(30);

    static final String NOTICE = "Waiting for replicas to move. It is safe to interrupt this and run it again.";

    private final String shortfall;
    private final LongSupplier nanos;
    private final Consumer<String> out;
    private long possibleNanos;
    private List<Integer> named = List.of();

    /** @param shortfall what is done and what is not, if it fails */
    MoveWait(String shortfall, LongSupplier nanos, Consumer<String> out) {
        this.shortfall = shortfall;
        this.nanos = nanos;
        this.out = out;
        possibleNanos = nanos.getAsLong();
    }

    abstract boolean isDone(JsonNode status);

    abstract boolean isPossible(List<Integer> up, List<Integer> down);

    /** Fails once servers that are needed have been down for too long. */
    final boolean isOver(JsonNode status) {
        if (isDone(status)) {
            return true;
        }
        List<Integer> down = servers(status, false);
        if (!down.isEmpty() && !down.equals(named)) {
            out.accept("Servers " + down + " are down, which holds this up.");
            named = down;
        }
        if (down.isEmpty() || isPossible(servers(status, true), down)) {
            possibleNanos = nanos.getAsLong();
        } else if (nanos.getAsLong() - possibleNanos >= PATIENCE.toNanos()) {
            throw new ClientException(
                    HttpURLConnection.HTTP_UNAVAILABLE,
                    shortfall + " while servers " + down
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
}
