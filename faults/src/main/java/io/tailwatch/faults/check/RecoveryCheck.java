package io.tailwatch.faults.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Fault;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Promise 4, second half: the cluster catches up by itself. Also measures what each fault cost. */
final class RecoveryCheck {
    private static final String ROW = "%-46s %10s %6s %6s %9s %8s %8s %5s %9s %6s";

    private final HistoryEvidence evidence;
    private final NavigableMap<Long, PositionCheck.Tick> positions;
    private final CheckFindings findings;
    private final Schedule schedule;
    private final NavigableMap<Long, Long> mapByTick = new TreeMap<>();
    private final NavigableMap<Long, Integer> teamsByMs = new TreeMap<>();
    /** By tick, then by server. */
    private final NavigableMap<Long, Map<Integer, Long>> migrated = new TreeMap<>();

    RecoveryCheck(HistoryEvidence evidence, NavigableMap<Long, PositionCheck.Tick> positions, CheckFindings findings) {
        this.evidence = evidence;
        this.positions = positions;
        this.findings = findings;
        schedule = evidence.schedule();
        evidence.all(Event.Observed.class).stream()
                .map(Event.Observed::exchange)
                .filter(Event.Exchange::isOk)
                .forEach(this::readStatus);
    }

    private void readStatus(Event.Exchange exchange) {
        JsonNode status = RecordedReplies.json(exchange);
        teamsByMs.put(exchange.repliedMs(), status.path("teams").path("servers").size());
        for (JsonNode tick : status.path("ticks")) {
            long number = tick.path("tick").asLong();
            mapByTick.merge(number, tick.path("map").asLong(), Math::max);
            migrated.computeIfAbsent(number, _ -> new HashMap<>())
                    .put(exchange.server(), tick.path("migrated").asLong());
        }
    }

    void run() {
        findings.addRow(ROW.formatted(
                "fault", "at tick", "for s", "stale", "well in s", "retried", "refused", "maps", "migrated", "teams"));
        List<Fault> faults = evidence.all(Fault.class);
        for (int i = 0; i < faults.size(); i++) {
            // A fault can still hit the two ticks before its own, whose deadlines have not passed.
            long end = i + 1 < faults.size() ? schedule.tickAt(faults.get(i + 1).fromMs()) - 2 : Long.MAX_VALUE;
            long first = schedule.tickAt(faults.get(i).fromMs()) - 2;
            addRow(faults.get(i), first, Math.max(first, end));
        }
        for (Event.Trouble trouble : evidence.all(Event.Trouble.class)) {
            findings.breach(Rule.UNEXPECTED, "at %d: %s", trouble.atMs(), trouble.what());
        }
    }

    private void addRow(Fault fault, long firstTick, long endTick) {
        long ended = schedule.tickAt(fault.toMs());
        long limit =
                evidence.health.recoveryLimit(fault, schedule, evidence.setup().window());
        OptionalLong well = evidence.health.firstWell(ended, limit, fault.servers());
        if (well.isEmpty()) {
            findings.breach(
                    Rule.NO_RECOVERY,
                    "%s ended at tick %d; at tick %d servers %s were not well",
                    fault.name(),
                    ended,
                    limit,
                    evidence.health.unwell(limit, fault.servers()));
        }
        int stale = worstStaleTicks(firstTick, endTick);
        if (fault.mostStaleTicks() != null && stale > fault.mostStaleTicks()) {
            findings.breach(
                    Rule.TOO_COSTLY,
                    "%s cost a query %d ticks, and may cost %d",
                    fault.name(),
                    stale,
                    fault.mostStaleTicks());
        }
        Collection<PositionCheck.Tick> ticks =
                positions.subMap(firstTick, endTick).values();
        findings.addRow(ROW.formatted(
                fault.name(),
                schedule.tickAt(fault.fromMs()),
                (fault.toMs() - fault.fromMs() + 500) / 1000,
                stale,
                well.isEmpty() ? "never" : (well.getAsLong() - ended) * schedule.tickMillis() / 1000,
                ticks.stream().mapToLong(PositionCheck.Tick::retried).sum(),
                ticks.stream().mapToLong(PositionCheck.Tick::refused).sum(),
                mapByTick.subMap(firstTick, endTick).values().stream()
                        .distinct()
                        .count(),
                migrated.subMap(firstTick, endTick).values().stream()
                        .flatMap(byServer -> byServer.values().stream())
                        .mapToLong(Long::longValue)
                        .sum(),
                Optional.ofNullable(teamsByMs.floorEntry(fault.fromMs()))
                        .map(Map.Entry::getValue)
                        .orElse(1)));
    }

    /** The most ticks that any one query had marked stale, or got after the deadline, at a measured subscriber. */
    private int worstStaleTicks(long firstTick, long endTick) {
        Map<Long, Integer> staleByQuery = new HashMap<>();
        evidence.connections.values().stream()
                .filter(connection -> connection.opened.measured())
                .flatMap(connection -> connection.deliveries.stream())
                .filter(delivery -> delivery.id() >= firstTick && delivery.id() < endTick)
                .forEach(delivery -> delivery.event().results().stream()
                        .filter(result ->
                                result.status().isStale() || delivery.event().isLateAt(delivery.atMs()))
                        .filter(result ->
                                result.status() != Status.INCOMPLETE || !evidence.health.awaitsWholeTrail(result))
                        .forEach(result -> staleByQuery.merge(result.query(), 1, Integer::sum)));
        return staleByQuery.values().stream().max(Integer::compare).orElse(0);
    }
}
