package io.tailwatch.tools.bench;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.simulator.Ride.Hardship;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.StringJoiner;

/** Who pays while the plan's surge of costly queries stands. Thread-safe. */
final class Surge {
    private enum Payer {
        ORDINARY_RIDERS,
        COSTLY_RIDERS,
        THE_SURGE
    }

    private final QueryPlan plan;

    /** Each result counts as 1 if it was on time, and as 0 if not. */
    private final Map<Payer, LongSummaryStatistics> onTime = new EnumMap<>(Payer.class);

    Surge(QueryPlan plan) {
        this.plan = plan;
    }

    synchronized void received(FeedEvent event) {
        if (event.tick() < plan.firstSurgeTick() || event.tick() > plan.lastSurgeTick()) {
            return;
        }
        for (Result result : event.results()) {
            if (plan.indexOf(result.query()) >= 0) {
                onTime.computeIfAbsent(payerOf(result), _ -> new LongSummaryStatistics())
                        .accept(result.status().isStale() ? 0 : 1);
            }
        }
    }

    private Payer payerOf(Result result) {
        if (plan.isOfSurge(result.query())) {
            return Payer.THE_SURGE;
        }
        return plan.hardshipAt(result.query(), result.tick()) == Hardship.NONE
                ? Payer.ORDINARY_RIDERS
                : Payer.COSTLY_RIDERS;
    }

    synchronized String describe(List<Disturbance> disturbances) {
        StringJoiner shares = new StringJoiner(", ");
        onTime.forEach((payer, results) -> shares.add(BenchReport.nameOf(payer).replace('-', ' ') + " "
                + BenchReport.percent(results.getSum(), results.getCount())));
        long after = plan.lastSurgeTick() + 1;
        long aftermath = disturbances.stream()
                .filter(disturbance -> disturbance.firstTick() <= after && after <= disturbance.lastTick())
                .mapToLong(disturbance -> disturbance.lastTick() + 1 - after)
                .sum();
        return String.format(
                Locale.ROOT,
                "on time in ticks %d to %d: %s; then %d more disturbed",
                plan.firstSurgeTick() - plan.firstTick(),
                plan.lastSurgeTick() - plan.firstTick(),
                shares,
                aftermath);
    }
}
