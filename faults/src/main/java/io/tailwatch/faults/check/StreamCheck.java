package io.tailwatch.faults.check;

import io.tailwatch.faults.check.HistoryEvidence.Connection;
import io.tailwatch.faults.check.HistoryEvidence.Delivery;
import io.tailwatch.faults.check.QueryCheck.Life;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Promises 3 and 4, for streams: one event a tick, with the right queries in it, and honest about its time. */
final class StreamCheck {
    private final HistoryEvidence evidence;
    private final Lives lives;
    private final CheckFindings findings;
    private final Schedule schedule;
    private final List<Event.Paused> pauses;
    private final Map<Long, List<Life>> standingByTick = new HashMap<>();

    StreamCheck(HistoryEvidence evidence, Lives lives, CheckFindings findings) {
        this.evidence = evidence;
        this.lives = lives;
        this.findings = findings;
        schedule = evidence.schedule();
        pauses = evidence.all(Event.Paused.class);
    }

    void run() {
        for (Connection connection : evidence.connections.values()) {
            checkHead(connection);
            // A subscriber resumes after its last event, so order within connections gives order across them.
            long expected = connection.opened.fromTick();
            for (Delivery delivery : connection.deliveries) {
                if (delivery.id() != expected) {
                    Rule rule = delivery.id() > expected ? Rule.SKIPPED_TICK : Rule.REPEATED_TICK;
                    findings.breach(rule, "%s gave tick %d instead of %d", connection, delivery.id(), expected);
                }
                expected = delivery.id() + 1;
                checkQueries(connection, delivery);
                checkTime(connection, delivery);
            }
        }
        for (Event.Starved starved : evidence.all(Event.Starved.class)) {
            findings.breach(Rule.STARVED, "%s never gave tick %d", starved.topic(), starved.missingTick());
        }
    }

    private void checkHead(Connection connection) {
        Exchange head = connection.head();
        Life life = lives.of(connection.opened.topic());
        if (head.isOk()) {
            findings.count("streams opened", 1);
        } else if (head.status() == 404 && life != null) {
            if (life.sureUntil >= schedule.tickAt(head.repliedMs()) - ResumeCheck.RESUME_TICKS) {
                findings.breach(Rule.LOST_QUERY, "no stream for query %d: %s", life.query.id(), head);
            } else {
                findings.count("streams refused for a query that ended over 60 ticks ago", 1);
            }
        } else if (head.status() == 204 && life != null && connection.opened.fromTick() > life.sureUntil) {
            findings.count("streams asked for after their last tick", 1);
        } else if (head.status() > 0 && head.status() != 429 && head.status() != 503) {
            findings.breach(Rule.UNEXPECTED, "%s: %s", connection, head);
        }
    }

    private void checkQueries(Connection connection, Delivery delivery) {
        long tick = delivery.id();
        Event.Topic topic = connection.opened.topic();
        Set<Long> seen = new HashSet<>();
        for (Result result : delivery.event().results()) {
            Life life = lives.at(result.query(), tick);
            boolean belongs = life != null && covers(topic, life);
            if (!seen.add(result.query()) || !belongs || result.tick() != tick) {
                findings.breach(Rule.WRONG_QUERIES, "%s has at tick %d: %s", connection, tick, result);
            }
        }
        for (Life life : standingByTick.computeIfAbsent(tick, this::standing)) {
            if (covers(topic, life) && !seen.contains(life.query.id())) {
                findings.breach(
                        Rule.WRONG_QUERIES,
                        "%s lacks query %d (ticks %d to %d) at tick %d, received %d",
                        connection,
                        life.query.id(),
                        life.firstTick,
                        life.lastTick,
                        tick,
                        delivery.atMs());
            }
        }
    }

    private List<Life> standing(long tick) {
        return lives.all().filter(life -> life.mustStand(tick)).toList();
    }

    private boolean covers(Event.Topic topic, Life life) {
        return topic.wholeFeed()
                ? topic.feed().equals(life.query.feed())
                : topic.query() == life.query.id() && life.equals(lives.of(topic));
    }

    private void checkTime(Connection connection, Delivery delivery) {
        long tick = delivery.id();
        long deadlineMs = schedule.manual() ? FeedEvent.NO_DEADLINE : schedule.deadlineMillis(tick);
        if (delivery.event().tick() != tick
                || delivery.event().deadlineMillis() != deadlineMs
                || delivery.atMs() + CheckFindings.SLACK_MS < schedule.closeMillis(tick)) {
            findings.breach(
                    Rule.WRONG_TIME,
                    "%s gave tick %d at %d, with deadline %d",
                    connection,
                    tick,
                    delivery.atMs(),
                    delivery.event().deadlineMillis());
        }
        long lateMs = schedule.manual() ? 0 : delivery.atMs() - deadlineMs;
        if (lateMs <= CheckFindings.SLACK_MS
                || delivery.event().results().stream().allMatch(r -> r.status().isStale())) {
            return;
        }
        if (mayHaveBeenWrittenInTime(connection, delivery)) {
            findings.count("exact events held up on their way, perhaps after being written in time", 1);
        } else {
            findings.breach(Rule.LATE_AS_EXACT, "%s gave tick %d %d ms after its deadline", connection, tick, lateMs);
        }
    }

    /** Lateness is judged when the server writes, and something may have stopped between that and the receipt. */
    private boolean mayHaveBeenWrittenInTime(Connection connection, Delivery delivery) {
        long closeMs = schedule.closeMillis(delivery.id());
        long limitMs = schedule.deadlineMillis(delivery.id()) + CheckFindings.SLACK_MS;
        if (connection.head().sentMs() > limitMs) {
            return false;
        }
        long stalledMs = evidence.stalledMs(closeMs, delivery.atMs());
        boolean paused = pauses.stream()
                .anyMatch(pause -> pause.server() == connection.head().server()
                        && pause.fromMs() >= closeMs - CheckFindings.SLACK_MS
                        && pause.fromMs() <= limitMs);
        // With unknown faults, the network may have held up any event since the last one that was in time.
        boolean heldUp = !evidence.setup().faultsKnown()
                && connection.deliveries.stream()
                        .noneMatch(other -> other.id() < delivery.id()
                                && other.atMs() > limitMs
                                && other.atMs() < delivery.atMs() - CheckFindings.SLACK_MS);
        return paused || heldUp || delivery.atMs() - stalledMs <= limitMs;
    }
}
