package io.tailwatch.tools.bench;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.tools.Faults;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;

/** Checks that each query gets one result for each of its ticks, in order, and that each is ranked and named as it must be. */
final class ResultChecker {
    private static final long NONE = -1;

    private final QueryPlan plan;
    private final Faults faults;
    private final long aloneFromTick;
    private final long[] promisedFirst;
    private final long[] firstSeen;
    private final long[] lastSeen;
    private final int[] staleTicks;

    /** @param aloneFromTick from then on the cluster has no vehicles of earlier runs */
    ResultChecker(QueryPlan plan, Faults faults, long aloneFromTick) {
        this.aloneFromTick = aloneFromTick;
        this.plan = plan;
        this.faults = faults;
        promisedFirst = plan.queries().stream().mapToLong(Query::fromTick).toArray();
        firstSeen = new long[promisedFirst.length];
        Arrays.fill(firstSeen, NONE);
        lastSeen = firstSeen.clone();
        staleTicks = new int[promisedFirst.length];
    }

    synchronized void acknowledged(StandingQuery standing) {
        promisedFirst[plan.indexOf(standing.query().id())] = standing.firstTick();
    }

    synchronized long firstTickOf(Query query) {
        return promisedFirst[plan.indexOf(query.id())];
    }

    synchronized void received(FeedEvent event) {
        for (Result result : event.results()) {
            int index = plan.indexOf(result.query());
            if (index < 0 || result.tick() != event.tick()) {
                faults.add(() -> "the event of tick " + event.tick() + " should not hold " + result);
                continue;
            }
            long before = lastSeen[index];
            if (before == NONE) {
                firstSeen[index] = result.tick();
            } else if (result.tick() != before + 1) {
                faults.add(() -> "query %d got tick %d after tick %d".formatted(result.query(), result.tick(), before));
            }
            lastSeen[index] = result.tick();
            if (result.status().isStale() && result.tick() >= plan.firstMeasuredTick()) {
                staleTicks[index]++;
            }
            if (!isWellRanked(result, plan.queries().get(index))) {
                faults.add(() -> "out of order, too long or holding its own rider: " + result);
            }
            if (!isWellNamed(result, plan.queries().get(index).names())) {
                faults.add(() -> "with the wrong names %s, %s and %s: %s"
                        .formatted(
                                result.names().query(),
                                result.names().rider(),
                                Arrays.toString(result.names().vehicles()),
                                result));
            }
        }
    }

    /** A run names all or nothing. Only an incomplete result may lack a match's name, or one that may list an earlier run's vehicles. */
    private boolean isWellNamed(Result result, QueryNames asked) {
        ResultNames names = result.names();
        boolean needsAll = !asked.isEmpty() && result.status() != Status.INCOMPLETE && result.tick() >= aloneFromTick;
        for (int i = 0; i < result.vehicles().length; i++) {
            String name = names.vehicle(i);
            if (name == null ? needsAll : Names.hash(name).number() != result.vehicles()[i]) {
                return false;
            }
        }
        return Objects.equals(names.query(), asked.query()) && Objects.equals(names.rider(), asked.rider());
    }

    private static boolean isWellRanked(Result result, Query query) {
        long[] vehicles = result.vehicles();
        long[] scores = result.scoresDm();
        for (int i = 0; i < vehicles.length; i++) {
            boolean follows = i == 0
                    || scores[i - 1] < scores[i]
                    || (scores[i - 1] == scores[i] && vehicles[i - 1] < vehicles[i]);
            if (!follows || vehicles[i] == query.rider()) {
                return false;
            }
        }
        return vehicles.length <= query.k();
    }

    /** Ends the run: checks both ends of each query's results, and returns how many were due in each tick. */
    synchronized long[] close() {
        long[] due = new long[(int) (plan.lastTick() - plan.firstTick() + 2)];
        for (int i = 0; i < promisedFirst.length; i++) {
            Query query = plan.queries().get(i);
            // A query that started later than asked still counts from the tick asked for.
            due[(int) (query.fromTick() - plan.firstTick())]++;
            due[(int) (query.untilTick() + 1 - plan.firstTick())]--;
            long first = promisedFirst[i];
            long seenFrom = firstSeen[i];
            long seenTo = lastSeen[i];
            if (first > query.untilTick() ? seenFrom != NONE : seenFrom != first || seenTo != query.untilTick()) {
                faults.add(() -> "query %d was due ticks %d to %d, but got %s"
                        .formatted(
                                query.id(),
                                first,
                                query.untilTick(),
                                seenFrom == NONE ? "none" : seenFrom + " to " + seenTo));
            }
        }
        Arrays.parallelPrefix(due, Long::sum);
        return Arrays.copyOf(due, due.length - 1);
    }

    /** How many results the cluster promised, which is fewer than were asked for if it added queries late. */
    synchronized String describeDue() {
        long due = 0;
        long forgone = 0;
        int lateQueries = 0;
        for (int i = 0; i < promisedFirst.length; i++) {
            Query query = plan.queries().get(i);
            long first = Math.min(promisedFirst[i], query.untilTick() + 1);
            due += query.untilTick() + 1 - first;
            forgone += first - query.fromTick();
            lateQueries += first > query.fromTick() ? 1 : 0;
        }
        return String.format(
                Locale.ROOT,
                "%,d results; %,d queries began later than asked, by %,d ticks in all",
                due,
                lateQueries,
                forgone);
    }

    synchronized int mostStaleTicks() {
        return Arrays.stream(staleTicks).max().orElse(0);
    }
}
