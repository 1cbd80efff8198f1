package io.tailwatch.simulation.standby;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.model.wire.Json;
import io.tailwatch.simulation.clients.Crew;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes out of a history just what a takeover by force may lose: the queries that the old cluster changed after the last copy,
 * and did not acknowledge.
 */
final class Forfeit {
    private final long copiedMillis;
    private final Set<Long> changed = new HashSet<>();
    private final Set<Long> lostStreams = new HashSet<>();

    private Forfeit(long copiedMillis) {
        this.copiedMillis = copiedMillis;
    }

    /** @param copiedMillis the start of the last tick that was copied */
    static List<Event> from(List<Event> history, long copiedMillis) {
        var forfeit = new Forfeit(copiedMillis);
        forfeit.findChanged(history);
        return history.stream().flatMap(forfeit::kept).toList();
    }

    private void findChanged(List<Event> history) {
        Set<Long> copied = new HashSet<>();
        for (Event event : history) {
            switch (event) {
                case Event.Put put
                when put.exchange().isOk() -> copied.add(put.query().id());
                case Event.Put put
                when mayBeLost(put.exchange()) && !copied.contains(put.query().id()) ->
                    changed.add(put.query().id());
                case Event.Deleted deleted when mayBeLost(deleted.exchange()) -> changed.add(deleted.query());
                // Its versions are void as well.
                case Event.Reused reused -> changed.add(reused.query().id());
                default -> {}
            }
        }
    }

    private boolean mayBeLost(Exchange change) {
        return isOld(change) && !change.isOk() && !change.isRefusal() && change.repliedMs() >= copiedMillis;
    }

    private static boolean isOld(Exchange exchange) {
        return Crew.clusterOf(exchange) == 0;
    }

    private Stream<Event> kept(Event event) {
        if (event instanceof Event.Opened opened) {
            if (changed.contains(opened.topic().query())) {
                lostStreams.add(opened.stream());
            }
        }
        boolean lost = switch (event) {
            case Event.Put put -> changed.contains(put.query().id());
            case Event.Deleted deleted -> changed.contains(deleted.query());
            case Event.Reused _ -> true;
            case Event.Opened opened -> lostStreams.contains(opened.stream());
            case Event.Closed closed -> lostStreams.contains(closed.stream());
            case Event.Received received -> lostStreams.contains(received.stream());
            default -> false;
        };
        return lost ? Stream.empty() : Stream.of(event instanceof Event.Received received ? without(received) : event);
    }

    private Event without(Event.Received received) {
        JsonNode data = Json.read(received.data().getBytes(StandardCharsets.UTF_8), JsonNode.class);
        for (var results = data.path("results").iterator(); results.hasNext(); ) {
            if (changed.contains(results.next().required("query").asLong())) {
                results.remove();
            }
        }
        return new Event.Received(received.stream(), received.atMs(), received.id(), data.toString());
    }
}
