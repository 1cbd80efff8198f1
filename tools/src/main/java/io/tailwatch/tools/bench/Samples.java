package io.tailwatch.tools.bench;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.simulator.Ride.Hardship;
import io.tailwatch.simulator.Traffic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Keeps a few answers of every tick for each kind of rider, so that the ones to check can be chosen once the run's faults are known.
 * Which ones depends on the seed and not on their order of arrival, so the parts of a run keep the same. Thread-safe.
 */
final class Samples {
    /** Ticks after a disturbance in which a bad recovery would still be fresh. */
    private static final int AFTERMATH_TICKS = 2;

    private final QueryPlan plan;
    private final int wanted;
    private final int keptOfAKind;
    private final Comparator<Result> byLot;
    private final NavigableMap<Long, Map<Hardship, NavigableSet<Result>>> kept = new TreeMap<>();

    /** By tick, how many results have been chosen. */
    private final Map<Long, Integer> drawn = new HashMap<>();

    Samples(QueryPlan plan, int wanted, long seed) {
        this.plan = plan;
        this.wanted = wanted;
        // Enough if only a quarter of the ticks turn out to have answers.
        keptOfAKind = 16 + Math.ceilDiv(4 * wanted, (int) (plan.lastTick() - plan.firstTick() + 1));
        byLot = Comparator.comparingLong(
                result -> Traffic.sparse(result.query() + Traffic.sparse(result.tick() + seed)));
    }

    synchronized void received(FeedEvent event) {
        for (Result result : event.results()) {
            if (result.status() != Status.INCOMPLETE && plan.isCheckable(result.query())) {
                NavigableSet<Result> ofKind = kept.computeIfAbsent(event.tick(), _ -> new EnumMap<>(Hardship.class))
                        .computeIfAbsent(plan.hardshipAt(result.query(), event.tick()), _ -> new TreeSet<>(byLot));
                if (ofKind.size() < keptOfAKind || byLot.compare(result, ofKind.last()) < 0) {
                    ofKind.add(result);
                }
                if (ofKind.size() > keptOfAKind) {
                    ofKind.removeLast();
                }
            }
        }
    }

    /**
     * Takes out the wanted number. Half are spread over the run whatever happened, so all parts of it check those. The others
     * are from the ticks in and just after the disturbances, the worst first, or else from the ticks between.
     */
    synchronized List<Result> choose(LongPredicate isKnowable, List<Disturbance> disturbances) {
        kept.keySet().removeIf(tick -> !isKnowable.test(tick));
        Set<Long> troubled = new LinkedHashSet<>();
        for (Disturbance disturbance : Disturbance.worstFirst(disturbances)) {
            long last = disturbance.lastTick();
            troubled.addAll(spread(kept.subMap(disturbance.firstTick(), true, last, true), 4));
            troubled.addAll(
                    kept.subMap(last, false, last + AFTERMATH_TICKS, true).keySet());
        }
        List<Result> chosen = new ArrayList<>();
        List<Long> even = spread(kept, wanted - wanted / 2);
        draw(even, wanted - wanted / 2, chosen);
        draw(List.copyOf(troubled), wanted, chosen);
        NavigableMap<Long, ?> between = new TreeMap<>(kept);
        between.keySet().removeAll(drawn.keySet());
        draw(
                Stream.concat(spread(between, wanted - chosen.size()).stream(), even.stream())
                        .toList(),
                wanted,
                chosen);
        return chosen;
    }

    /** Such as "31 in or just after a disturbance; 20 ordinary, 22 lonely, 22 flicker". */
    static String describe(List<Result> chosen, QueryPlan plan, List<Disturbance> disturbances) {
        long troubled = chosen.stream()
                .filter(result -> disturbances.stream()
                        .anyMatch(near -> near.firstTick() <= result.tick()
                                && result.tick() <= near.lastTick() + AFTERMATH_TICKS))
                .count();
        Map<Hardship, Integer> kinds = new EnumMap<>(Hardship.class);
        chosen.forEach(result -> kinds.merge(plan.hardshipAt(result.query(), result.tick()), 1, Integer::sum));
        StringJoiner text = new StringJoiner(", ", troubled + " in or just after a disturbance; ", "");
        kinds.forEach((kind, count) ->
                text.add(count + " " + (kind == Hardship.NONE ? "ordinary" : BenchReport.nameOf(kind))));
        return text.toString();
    }

    /** At most so many ticks, evenly apart, with the first and the last among them. */
    private static List<Long> spread(NavigableMap<Long, ?> byTick, int most) {
        List<Long> ticks = List.copyOf(byTick.keySet());
        int count = Math.min(most, ticks.size());
        List<Long> spread = new ArrayList<>();
        for (long i = 0; i < count; i++) {
            spread.add(ticks.get((int) (i * (ticks.size() - 1) / Math.max(1, count - 1))));
        }
        return spread;
    }

    /** A tick gives up its results in one order, so parts that turn to the same tick check the same. */
    private void draw(List<Long> ticks, int upTo, List<Result> chosen) {
        for (int before = -1; before < chosen.size(); ) {
            before = chosen.size();
            for (long tick : ticks) {
                List<NavigableSet<Result>> kinds = kept.getOrDefault(tick, Map.of()).values().stream()
                        .filter(ofKind -> !ofKind.isEmpty())
                        .toList();
                if (chosen.size() < upTo && !kinds.isEmpty()) {
                    // The first kind is the ordinary one, which gets two in three.
                    long turn = Traffic.sparse(tick) % Integer.MAX_VALUE + drawn.merge(tick, 1, Integer::sum);
                    int kind = turn % 3 > 0 || kinds.size() == 1 ? 0 : 1 + Math.floorMod(turn / 3, kinds.size() - 1);
                    chosen.add(kinds.get(kind).removeFirst());
                }
            }
        }
    }
}
