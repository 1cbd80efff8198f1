package io.tailwatch.faults.check;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Health;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** No result is certain while it could need an earlier generation's ticks, and lost servers cost no more time than they may. */
final class RenewalCheck {
    private final HistoryEvidence evidence;
    private final CheckFindings findings;
    private final Schedule schedule;

    RenewalCheck(HistoryEvidence evidence, CheckFindings findings) {
        this.evidence = evidence;
        this.findings = findings;
        schedule = evidence.schedule();
    }

    void run() {
        evidence.all(Event.Renewed.class).forEach(this::checkUncertain);
        deliveries()
                .flatMap(delivery -> delivery.event().results().stream())
                .filter(result -> result.status() != Status.INCOMPLETE && result.riderSilentTicks() != Result.NOT_LIVE)
                .filter(evidence.health::awaitsWholeTrail)
                .forEach(result ->
                        findings.breach(Rule.CERTAIN_TOO_SOON, "a trail that a new generation cut: %s", result));
        evidence.all(Event.Goal.class).forEach(this::checkReached);
    }

    private Stream<HistoryEvidence.Delivery> deliveries() {
        return evidence.connections.values().stream().flatMap(connection -> connection.deliveries.stream());
    }

    private void checkUncertain(Event.Renewed renewed) {
        findings.count("new generations", 1);
        long whole = renewed.wholeFrom(evidence.setup().window());
        deliveries()
                .filter(delivery -> delivery.id() >= renewed.firstTick() && delivery.id() < whole)
                .flatMap(delivery -> delivery.event().results().stream())
                .filter(result -> result.status() != Status.INCOMPLETE)
                .forEach(result -> findings.breach(Rule.CERTAIN_TOO_SOON, "after %s: %s", renewed, result));
    }

    private void checkReached(Event.Goal goal) {
        Set<Long> withMatches = deliveries()
                .filter(delivery -> !delivery.event().isLateAt(delivery.atMs()))
                .filter(delivery ->
                        delivery.event().results().stream().anyMatch(result -> result.vehicles().length > 0))
                .map(HistoryEvidence.Delivery::id)
                .collect(Collectors.toSet());
        judge(goal, "matches", goal.limits().matchesSeconds(), withMatches::contains);
        judge(goal, "positions saved", goal.limits().savedSeconds(), this::savedAWholeBatch);
        judge(
                goal,
                "exact results",
                goal.limits().exactSeconds(),
                tick -> evidence.health.unwell(tick, goal.servers()).isEmpty());
    }

    private void judge(Event.Goal goal, String what, int limitSeconds, LongPredicate holdsAt) {
        long start = schedule.tickAt(goal.fromMs());
        OptionalLong first = LongStream.rangeClosed(start + 1, schedule.tickAt(goal.fromMs() + 1000L * limitSeconds))
                .filter(tick ->
                        LongStream.range(tick, tick + Health.TICKS_IN_A_ROW).allMatch(holdsAt))
                .findFirst();
        if (first.isPresent()) {
            findings.addRow("    from tick %d, %s again after %d s"
                    .formatted(start, what, (first.getAsLong() - start) * schedule.tickMillis() / 1000));
        } else {
            findings.breach(
                    Rule.NO_RECOVERY,
                    "servers %s had no %s within %d s of tick %d",
                    goal.servers(),
                    what,
                    limitSeconds,
                    start);
        }
    }

    /** Each batch of the traffic has vehicles of every shard, and some are sent to a server that is down. */
    private boolean savedAWholeBatch(long tick) {
        return evidence.sentByTick.getOrDefault(tick, List.of()).stream()
                .filter(sent -> sent.purpose() == Event.Purpose.TRAFFIC)
                .map(sent -> RecordedReplies.outcomes(
                        sent.exchange(), PositionBatchCodec.decode(sent.batch()).size()))
                .anyMatch(outcomes -> Arrays.stream(outcomes)
                        .allMatch(outcome -> outcome == Outcome.ACCEPTED || outcome == Outcome.CONFLICT));
    }
}
