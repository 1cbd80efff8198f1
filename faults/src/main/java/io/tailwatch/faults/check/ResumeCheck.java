package io.tailwatch.faults.check;

import io.tailwatch.faults.check.HistoryEvidence.Connection;
import io.tailwatch.faults.check.HistoryEvidence.Delivery;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Health;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.transport.ClusterConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Promise 3, for the past: a reconnect gets what was computed, and on the wall clock no stream waits for the rest. */
final class ResumeCheck {
    static final int RESUME_TICKS = 60;

    /** A lost server's results are on two servers again after this. */
    private static final long REPAIR_MS = 8000;

    /** A server that is cut off may deliver for so long, and one that returns may need as long to take part. */
    private static final long NOTICE_MS = 2000;

    /** After its deadline, or the opening of its stream, an event has so long. It covers finding one server lost. */
    private static final long PAST_MS = 1000 + CheckFindings.SLACK_MS;

    /** A resume may be put off for so long more, while both holders of a result may have stalled. */
    private static final long STALL_MS = 3000;

    /** Readiness is asked for, and a subscriber tries again, more often than this. */
    private static final long POLL_MS = 1000;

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

    private enum Wait {
        LATE("gave", "events held up"),
        SILENT("ended without", "streams silenced"),
        PUT_OFF("still put off", "resumes put off");

        final String verb;
        final String counted;

        Wait(String verb, String counted) {
            this.verb = verb;
            this.counted = counted;
        }
    }

    private record Wanted(Event.Topic topic, long tick) {}

    private final HistoryEvidence evidence;
    private final CheckFindings findings;
    private final Schedule schedule;
    private final List<Absence> absences = new ArrayList<>();
    private final List<Absence> fromControl;
    private final List<Absence> ofVoters;
    private final Map<Answer, Long> firstComputedMs = new HashMap<>();
    private final Map<Long, Long> firstGivenMs = new HashMap<>();
    private final Map<Integer, NavigableSet<Long>> readyMsByServer = new HashMap<>();
    private final NavigableMap<Long, Integer> replicasByMs = new TreeMap<>();

    ResumeCheck(HistoryEvidence evidence, CheckFindings findings) {
        this.evidence = evidence;
        this.findings = findings;
        schedule = evidence.schedule();
        for (Event.Outage outage : evidence.all(Event.Outage.class)) {
            outage.servers().forEach(server -> addAbsence(server, outage.fromMs(), outage.toMs()));
        }
        for (Event.Paused pause : evidence.all(Event.Paused.class)) {
            addAbsence(pause.server(), pause.fromMs(), pause.toMs());
        }
        evidence.all(Event.Ready.class)
                .forEach(ready -> readyMsOf(ready.server()).add(ready.atMs()));
        evidence.all(Event.Observed.class).stream()
                .map(Event.Observed::exchange)
                .filter(Event.Exchange::isOk)
                .forEach(status -> replicasByMs.put(
                        status.repliedMs(),
                        RecordedReplies.json(status).path("replicas").asInt()));
        fromControl = absences.stream().map(this::untilReady).toList();
        ofVoters = fromControl.stream().filter(this::mayBeOfAVoter).toList();
    }

    private NavigableSet<Long> readyMsOf(int server) {
        return readyMsByServer.computeIfAbsent(server, _ -> new TreeSet<>());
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
                firstGivenMs.merge(delivery.id(), delivery.atMs(), Math::min);
                delivery.event().results().stream()
                        .filter(result -> result.status() != Status.INCOMPLETE)
                        .forEach(result -> firstComputedMs.merge(answer(result), delivery.atMs(), Math::min));
            }
        }
        for (Connection connection : evidence.connections.values()) {
            for (Delivery delivery : connection.deliveries) {
                checkKept(connection, delivery);
                if (!schedule.manual()) {
                    checkPrompt(
                            connection,
                            Wait.LATE,
                            delivery.id(),
                            connection.head().repliedMs(),
                            delivery.atMs());
                }
            }
        }
        if (!schedule.manual()) {
            evidence.connections.values().forEach(this::checkLastSilence);
            evidence.connections.values().stream()
                    .filter(connection -> connection.deliveries.isEmpty())
                    .collect(Collectors.groupingBy(
                            connection -> new Wanted(connection.opened.topic(), connection.opened.fromTick())))
                    .values()
                    .forEach(this::checkPutOff);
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
            } else if (!schedule.manual() && tooManyAway(computedMs, delivery.atMs())) {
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

    private boolean tooManyAway(long fromMs, long toMs) {
        List<Absence> near = absences.stream()
                .filter(absence -> absence.fromMs <= toMs && fromMs <= absence.toMs)
                .toList();
        boolean two = near.stream().anyMatch(first -> near.stream().anyMatch(first::coincidesWith));
        boolean three = near.stream().map(Absence::server).distinct().count() > 2;
        return !evidence.setup().faultsKnown() || (two && (three || !hadFiveReplicas(fromMs, toMs)));
    }

    /** By every status from just before that time until just after it. */
    private boolean hadFiveReplicas(long fromMs, long toMs) {
        Long before = replicasByMs.floorKey(fromMs - NOTICE_MS);
        return before != null
                && replicasByMs.subMap(before, toMs + NOTICE_MS).values().stream()
                        .allMatch(count -> count == ClusterConfig.MOST_REPLICAS);
    }

    /** An event that never came was at least as late as its stream's end. Its tick is past once any stream has had it. */
    private void checkLastSilence(Connection connection) {
        if (connection.closedMs != Long.MAX_VALUE) {
            List<Delivery> given = connection.deliveries;
            long heardMs = given.isEmpty()
                    ? connection.head().repliedMs()
                    : given.getLast().atMs();
            long tick = connection.opened.fromTick() + given.size();
            long sinceMs = Math.max(heardMs, firstGivenMs.getOrDefault(tick, connection.closedMs));
            checkPrompt(connection, Wait.SILENT, tick, sinceMs, connection.closedMs);
        }
    }

    /** Tries for one event that follow each other are one wait, from the first that a ready server turned away. */
    private void checkPutOff(List<Connection> tries) {
        long sinceMs = Long.MAX_VALUE;
        long triedUntilMs = 0;
        for (Connection each : tries) {
            Event.Exchange head = each.head();
            long endMs = each.closedMs == Long.MAX_VALUE ? head.repliedMs() : each.closedMs;
            if (head.sentMs() > triedUntilMs + POLL_MS) {
                sinceMs = Long.MAX_VALUE;
            }
            triedUntilMs = Math.max(triedUntilMs, endMs);
            boolean isRefused = head.status() == 503 && !head.reply().contains("not_owner");
            if ((head.isOk() || isRefused) && wasReadyAround(head.server(), endMs)) {
                sinceMs = Math.min(sinceMs, head.repliedMs());
                long freeFromMs = Math.max(sinceMs, stallOutwaitedMs(endMs));
                checkPrompt(each, Wait.PUT_OFF, each.opened.fromTick(), freeFromMs, endMs);
            }
        }
    }

    /** One that is not ready may refuse, and {@link RecoveryCheck} limits for how long. */
    private boolean wasReadyAround(int server, long ms) {
        NavigableSet<Long> readyMs = readyMsOf(server);
        return !readyMs.subSet(ms - POLL_MS, ms).isEmpty()
                && !readyMs.subSet(ms, ms + POLL_MS).isEmpty();
    }

    private long stallOutwaitedMs(long byMs) {
        return absences.stream()
                .filter(second ->
                        second.fromMs <= byMs && absences.stream().anyMatch(first -> first.coincidesWith(second)))
                .mapToLong(second -> second.fromMs + STALL_MS)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private void checkPrompt(Connection connection, Wait wait, long tick, long sinceMs, long atMs) {
        long dueMs = Math.max(schedule.deadlineMillis(tick), sinceMs);
        long stalledMs = evidence.stalledMs(dueMs, atMs);
        if (atMs - stalledMs <= dueMs + PAST_MS) {
            return;
        }
        long freeFromMs = Math.max(dueMs, lastWithoutControlMs(connection.head().server(), atMs));
        if (!evidence.setup().faultsKnown() || atMs - stalledMs <= freeFromMs + PAST_MS) {
            findings.count(wait.counted + " by a fault of their own server, or of several", 1);
        } else {
            findings.breach(Rule.HELD_UP, "%s %s tick %d %d ms late", connection, wait.verb, tick, atMs - dueMs);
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
