package io.tailwatch.simulation;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.faults.history.TrailQueries;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.simulation.faults.Disturbance;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A tick is calm if it ends its deadline before the next fault, and is at least the third after the one in which the last
 * ended. In a calm tick every server takes every timely position and every query, and gives every open feed its event on
 * time, with nothing stale. The manual clock has no deadlines, so there only the first two are demanded.
 */
final class Availability {
    private static final int RECOVERY_TICKS = 3;

    /** One connection of a feed's subscriber. */
    private static final class Feed {
        final Event.Opened opened;
        final Map<Long, Event.Received> events = new HashMap<>();
        Event.Closed closed;

        Feed(Event.Opened opened) {
            this.opened = opened;
        }
    }

    private final Schedule schedule;
    private final List<Disturbance> disturbances;
    private final long lastTick;
    private final TrailQueries trails = new TrailQueries();
    private final List<String> lapses = new ArrayList<>();

    private Availability(Schedule schedule, List<Disturbance> disturbances, long lastTick) {
        this.schedule = schedule;
        this.disturbances = disturbances;
        this.lastTick = lastTick;
    }

    /** Describes each lapse up to that tick. */
    static List<String> check(Schedule schedule, List<Event> history, List<Disturbance> disturbances, long lastTick) {
        var check = new Availability(schedule, disturbances, lastTick);
        Map<Long, Feed> feeds = new TreeMap<>();
        for (Event event : history) {
            check.trails.accept(event);
            switch (event) {
                case Event.Sent sent -> check.checkPositions(sent);
                case Event.Put put -> check.checkAnswered("a query", put.exchange());
                case Event.Opened opened -> {
                    check.checkAnswered("a stream", opened.exchange());
                    if (opened.topic().wholeFeed() && opened.exchange().isOk()) {
                        feeds.put(opened.stream(), new Feed(opened));
                    }
                }
                case Event.Received received
                when feeds.containsKey(received.stream()) ->
                    feeds.get(received.stream()).events.put(received.id(), received);
                case Event.Closed closed
                when feeds.containsKey(closed.stream()) -> feeds.get(closed.stream()).closed = closed;
                default -> {}
            }
        }
        if (!schedule.manual()) {
            feeds.values().forEach(check::checkEvents);
        }
        return check.lapses;
    }

    private void checkPositions(Event.Sent sent) {
        var batch = PositionBatchCodec.decode(sent.batch());
        boolean timely = sent.purpose() == Event.Purpose.TRAFFIC || sent.purpose() == Event.Purpose.PROBE;
        if (timely && isCalm(batch.tick(), sent.exchange().server())) {
            for (Outcome outcome : RecordedReplies.outcomes(sent.exchange(), batch.size())) {
                if (outcome != Outcome.ACCEPTED && outcome != Outcome.CONFLICT) {
                    lapse(batch.tick(), "positions were not accepted: " + sent.exchange());
                    return;
                }
            }
        }
    }

    private void checkAnswered(String what, Exchange exchange) {
        long tick = schedule.tickAt(exchange.sentMs());
        if ((exchange.status() <= 0 || exchange.status() >= 429) && isCalm(tick, exchange.server())) {
            lapse(tick, what + " was refused: " + exchange);
        }
    }

    private void checkEvents(Feed feed) {
        Exchange head = feed.opened.exchange();
        long first = Math.max(feed.opened.fromTick(), schedule.lastClosedAt(head.repliedMs()) + 1);
        for (long tick = first; tick <= lastTick; tick++) {
            Event.Received event = feed.events.get(tick);
            long deadline = schedule.deadlineMillis(tick);
            boolean over = feed.closed != null && feed.closed.atMs() <= deadline && event == null;
            if (over && feed.closed.byServer() && isCalm(schedule.tickAt(feed.closed.atMs()), head.server())) {
                lapse(tick, "server %d ended stream %d".formatted(head.server(), feed.opened.stream()));
            }
            if (over || (event == null && hasStopped(head, deadline))) {
                return;
            }
            if ((event == null || event.atMs() > deadline || isStale(event)) && isCalm(tick, head.server())) {
                lapse(tick, "stream %d at server %d had %s".formatted(feed.opened.stream(), head.server(), event));
            }
        }
    }

    private boolean isStale(Event.Received event) {
        List<Disturbance> lacking = disturbances.stream()
                .filter(period -> period.isOfResultsOnly
                        && schedule.tickAt(period.fromMs) <= event.id()
                        && event.id() < schedule.tickAt(period.toMs))
                .toList();
        if (!lacking.isEmpty() && lacking.stream().allMatch(period -> period.isOfTrailsOnly)) {
            return event.data().contains("\"stale\"") && !trails.areAllThatIsStaleIn(event);
        }
        return event.data().contains(!lacking.isEmpty() ? "\"late\"" : "\"stale\"");
    }

    /** A connection to a server that has lost power stays open, and silent. */
    private boolean hasStopped(Exchange head, long byMs) {
        return disturbances.stream()
                .anyMatch(disturbance -> disturbance.stopped.contains(head.server())
                        && head.sentMs() <= disturbance.fromMs
                        && disturbance.fromMs <= byMs);
    }

    private boolean isCalm(long tick, int server) {
        return tick <= lastTick
                && disturbances.stream()
                        .noneMatch(disturbance -> !disturbance.isOfResultsOnly
                                && disturbance.concerns(server)
                                && disturbance.fromMs <= schedule.deadlineMillis(tick)
                                && tick < schedule.tickAt(disturbance.toMs) + RECOVERY_TICKS);
    }

    private void lapse(long tick, String what) {
        String last = disturbances.stream()
                .filter(disturbance -> schedule.tickAt(disturbance.toMs) <= tick)
                .reduce((one, other) -> other.toMs > one.toMs ? other : one)
                .map(disturbance -> (tick - schedule.tickAt(disturbance.toMs)) + " after " + disturbance.name)
                .orElseThrow();
        lapses.add("at tick %d, %s, %.300s".formatted(tick, last, what));
    }
}
