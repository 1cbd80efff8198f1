package io.tailwatch.faults.check;

import io.tailwatch.faults.check.Evidence.Connection;
import io.tailwatch.faults.check.Evidence.Delivery;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Health;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Promise 3, for the past: a reconnect gets what was computed, and on the wall clock no stream waits for the rest. */
final class ResumeCheck {
    static final int RESUME_TICKS = 60;

    /** A lost server's results are on two servers again after this. */
    private static final long REPAIR_MS = 8000;

    /** A server that is cut off may deliver for so long, and one that returns may need as long to take part. */
    private static final long NOTICE_MS = 2000;

    /** After its deadline, or the opening of its stream, an event has so long. It covers finding one server lost. */
    private static final long PAST_MS = 1000 + Findings.SLACK_MS;

    /** A change of voters may show this much later. */
    private static final long VOTERS_LAG_MS = 5000;

    /** @param toMs when it could be expected to take part again */
    private record Absence(int server, long fromMs, long toMs) {
        boolean coincidesWith(Absence later) {
            return later.server != server
                    && fromMs <= later.fromMs
                    && later.fromMs <= Math.max(fromMs + REPAIR_MS, toMs);
        }
    }

    private record Answer(long query, long tick) {}

    private final Evidence evidence;
    private final Findings findings;
    private final Schedule schedule;
    private final List<Absence> absences = new ArrayList<>();
    private final List<Absence> fromControl;
    private final List<Absence> ofVoters;
    private final Map<Answer, Long> firstComputedMs = new HashMap<>();

    ResumeCheck(Evidence evidence, Findings findings) {
        this.evidence = evidence;
        this.findings = findings;
        schedule = evidence.schedule();
        for (Event.Outage outage : evidence.all(Event.Outage.class)) {
            outage.servers().forEach(server -> addAbsence(server, outage.fromMs(), outage.toMs()));
        }
        for (Event.Paused pause : evidence.all(Event.Paused.class)) {
            addAbsence(pause.server(), pause.fromMs(), pause.toMs());
        }
        fromControl = absences.stream().map(this::untilReady).toList();
        ofVoters = fromControl.stream().filter(this::mayBeOfAVoter).toList();
    }

    private void addAbsence(int server, long fromMs, long toMs) {
        absences.add(new Absence(server, fromMs, toMs + NOTICE_MS));
    }

    /** A new process may take many seconds to follow control. Once it says that it is ready or takes a query, it has no excuse. */
    private Absence untilReady(Absence absence) {
        long backMs = absence.toMs - NOTICE_MS;
        long readyMs = evidence.all(Event.Ready.class).stream()
                .filter(ready -> ready.server() == absence.server && ready.atMs() >= backMs)
                .mapToLong(Event.Ready::atMs)
                .min()
                .orElse(backMs);
        long tookQueryMs = evidence.all(Event.Put.class).stream()
                .map(Event.Put::exchange)
                .filter(put -> put.server() == absence.server && put.sentMs() >= backMs && put.status() == 200)
                .mapToLong(Event.Exchange::repliedMs)
                .min()
                .orElse(readyMs);
        long limitMs = backMs + Health.RECOVERY_LIMIT.toMillis();
        return new Absence(
                absence.server, absence.fromMs, Math.clamp(Math.min(readyMs, tookQueryMs), absence.toMs, limitMs));
    }

    /** It is so, too, if no voters were seen near the absence. */
    private boolean mayBeOfAVoter(Absence absence) {
        List<Event.Voters> seen = evidence.all(Event.Voters.class).stream()
                .filter(voters -> !voters.servers().isEmpty())
                .filter(voters -> voters.atMs() >= absence.fromMs - VOTERS_LAG_MS
                        && voters.atMs() <= absence.toMs + VOTERS_LAG_MS)
                .toList();
        return seen.isEmpty()
                || seen.stream().anyMatch(voters -> voters.servers().contains(absence.server));
    }

    void run() {
        for (Connection connection : evidence.connections.values()) {
            for (Delivery delivery : connection.deliveries) {
                delivery.event().results().stream()
                        .filter(result -> result.status() != Status.INCOMPLETE)
                        .forEach(result -> firstComputedMs.merge(answer(result), delivery.atMs(), Math::min));
            }
        }
        for (Connection connection : evidence.connections.values()) {
            for (Delivery delivery : connection.deliveries) {
                checkKept(connection, delivery);
                if (!schedule.manual()) {
                    checkPrompt(connection, delivery);
                }
            }
        }
    }

    private static Answer answer(Result result) {
        return new Answer(result.query(), result.tick());
    }

    private void checkKept(Connection connection, Delivery delivery) {
        long openedMs = connection.head().sentMs();
        long age = schedule.tickAt(connection.head().repliedMs()) - delivery.id();
        if (age > RESUME_TICKS || (!schedule.manual() && schedule.deadlineMillis(delivery.id()) >= openedMs)) {
            return;
        }
        findings.count("events read on a reconnect, up to 60 ticks back", 1);
        for (Result result : delivery.event().results()) {
            if (result.status() != Status.INCOMPLETE) {
                continue;
            }
            long computedMs = firstComputedMs.getOrDefault(answer(result), Long.MAX_VALUE);
            if (!schedule.manual() && computedMs > openedMs) {
                findings.count("results incomplete on a reconnect, that nobody had had", 1);
            } else if (!schedule.manual() && twoAway(computedMs, delivery.atMs())) {
                findings.count("results incomplete on a reconnect, after faults that may have cost both copies", 1);
            } else {
                findings.breach(
                        Rule.INCOMPLETE_RESUME,
                        "%s: query %d was incomplete at tick %d, %d back, %d ms after opening",
                        connection,
                        result.query(),
                        delivery.id(),
                        age,
                        delivery.atMs() - openedMs);
            }
        }
    }

    private boolean twoAway(long fromMs, long toMs) {
        List<Absence> near = absences.stream()
                .filter(absence -> absence.fromMs <= toMs && fromMs <= absence.toMs)
                .toList();
        return !evidence.setup().faultsKnown()
                || near.stream().anyMatch(first -> near.stream().anyMatch(first::coincidesWith));
    }

    private void checkPrompt(Connection connection, Delivery delivery) {
        long dueMs = Math.max(
                schedule.deadlineMillis(delivery.id()), connection.head().repliedMs());
        long stalledMs = evidence.stalledMs(dueMs, delivery.atMs());
        if (delivery.atMs() - stalledMs <= dueMs + PAST_MS) {
            return;
        }
        long freeFromMs = Math.max(dueMs, lastWithoutControlMs(connection.head().server(), delivery.atMs()));
        if (!evidence.setup().faultsKnown() || delivery.atMs() - stalledMs <= freeFromMs + PAST_MS) {
            findings.count("events held up by a fault of their own server, or of several", 1);
        } else {
            findings.breach(
                    Rule.HELD_UP, "%s gave tick %d %d ms late", connection, delivery.id(), delivery.atMs() - dueMs);
        }
    }

    /** Streams pause while their server cannot follow control: while it is away itself, or two voters are away at once. */
    private long lastWithoutControlMs(int gateway, long byMs) {
        Stream<Absence> own = fromControl.stream().filter(absence -> absence.server == gateway);
        Stream<Absence> shared = ofVoters.stream()
                .filter(one -> ofVoters.stream()
                        .anyMatch(other -> other.server != one.server
                                && other.fromMs <= Math.min(byMs, one.toMs)
                                && one.toMs <= other.toMs));
        return Stream.concat(own, shared)
                .filter(absence -> absence.fromMs <= byMs)
                .mapToLong(Absence::toMs)
                .max()
                .orElse(Long.MIN_VALUE);
    }
}
