package io.tailwatch.faults.check;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Health;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.model.wire.ResultJson;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A history, sorted into what the checks look up. */
public final class HistoryEvidence implements Consumer<Event> {
    /** One event of a stream, as it was read. */
    record Delivery(long atMs, long id, FeedEvent event) {}

    /** One connection of a subscriber. */
    static final class Connection {
        final Event.Opened opened;
        final List<Delivery> deliveries = new ArrayList<>();
        long closedMs = Long.MAX_VALUE;

        Connection(Event.Opened opened) {
            this.opened = opened;
        }

        Exchange head() {
            return opened.exchange();
        }

        @Override
        public String toString() {
            return "stream %d from tick %d (server %d, opened %d)"
                    .formatted(opened.stream(), opened.fromTick(), head().server(), head().repliedMs());
        }
    }

    final NavigableMap<Long, List<Event.Sent>> sentByTick = new TreeMap<>();
    final Map<Long, Connection> connections = new TreeMap<>();
    final Health health = new Health();

    private final List<Event.Stalled> stalls = new ArrayList<>();
    private final List<Event> others = new ArrayList<>();

    @Override
    public void accept(Event event) {
        health.accept(event);
        switch (event) {
            case Event.Sent sent ->
                sentByTick
                        .computeIfAbsent(PositionBatchCodec.decode(sent.batch()).tick(), _ -> new ArrayList<>())
                        .add(sent);
            case Event.Opened opened -> connections.put(opened.stream(), new Connection(opened));
            case Event.Received received -> {
                FeedEvent read = ResultJson.readEvent(received.data().getBytes(StandardCharsets.UTF_8));
                connection(received.stream()).deliveries.add(new Delivery(received.atMs(), received.id(), read));
            }
            case Event.Closed closed -> connection(closed.stream()).closedMs = closed.atMs();
            case Event.Stalled stall -> stalls.add(stall);
            default -> others.add(event);
        }
    }

    private Connection connection(long stream) {
        return Objects.requireNonNull(connections.get(stream), "a stream's events follow its opening");
    }

    /** The events of a kind that has no field of its own here. */
    <T extends Event> List<T> all(Class<T> kind) {
        return others.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** A tick whose queries could no longer change at that time. On the manual clock only its results show that. */
    long surelyBegunBy(long ms) {
        if (!schedule().manual()) {
            return schedule().tickAt(ms - CheckFindings.SLACK_MS);
        }
        return connections.values().stream()
                .flatMap(connection -> connection.deliveries.stream())
                .filter(delivery -> delivery.atMs() < ms)
                .mapToLong(Delivery::id)
                .max()
                .orElse(-1);
    }

    /** For how much of this period the tester itself did not run. */
    long stalledMs(long fromMs, long toMs) {
        return stalls.stream()
                .mapToLong(stall -> Math.max(0, Math.min(stall.toMs(), toMs) - Math.max(stall.fromMs(), fromMs)))
                .sum();
    }

    Event.Setup setup() {
        return (Event.Setup) others.getFirst();
    }

    Schedule schedule() {
        return setup().schedule();
    }
}
