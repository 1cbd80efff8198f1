package io.tailwatch.tools.bench;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.simulator.Ride.Hardship;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.tools.Faults;
import io.tailwatch.tools.Progress;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps a seeded sample of a run's results, about half of it from every kind of costly rider, and afterwards compares them with the oracle. */
final class SampleCheck {
    private record Match(long scoreDm, long vehicle, int silentTicks) {}

    /** Samples share ticks so that the oracle can answer them in parallel. */
    private static final int MIN_SAMPLES_PER_TICK = 8;

    private final QueryPlan plan;
    private final Map<Long, Set<Long>> wanted = new HashMap<>();
    private final NavigableMap<Long, Collection<Result>> kept = new ConcurrentSkipListMap<>();

    /** Draws from the ticks that begin at {@code fromTick}. */
    SampleCheck(QueryPlan plan, long fromTick, int samples, long seed) {
        this.plan = plan;
        SplittableRandom random = new SplittableRandom(seed);
        long span = plan.lastTick() - fromTick + 1;
        int groups = Math.clamp(span, 0, Math.ceilDiv(samples, MIN_SAMPLES_PER_TICK));
        for (int group = 0; group < groups; group++) {
            long tick = plan.lastTick() - span * group / groups;
            List<Query> standing = plan.checkable().stream()
                    .filter(query -> query.fromTick() <= tick && tick <= query.untilTick())
                    .toList();
            int size = Math.min(standing.size(), Math.ceilDiv(samples, groups));
            Set<Long> ids = new HashSet<>();
            Map<Hardship, List<Query>> costly = standing.stream()
                    .collect(Collectors.groupingBy(
                            query -> plan.hardshipAt(query, tick), TreeMap::new, Collectors.toList()));
            costly.remove(Hardship.NONE);
            List<List<Query>> kinds = List.copyOf(costly.values());
            // Each kind has its turn, in every tick if that leaves room for an ordinary rider.
            for (int i = Math.min(size - 1, Math.max(kinds.size(), size / 2)); i > 0 && !kinds.isEmpty(); i--) {
                List<Query> kind = kinds.get((group + i) % kinds.size());
                ids.add(kind.get(random.nextInt(kind.size())).id());
            }
            while (ids.size() < size) {
                ids.add(standing.get(random.nextInt(standing.size())).id());
            }
            wanted.put(tick, ids);
        }
    }

    void received(FeedEvent event) {
        Set<Long> ids = wanted.get(event.tick());
        if (ids == null) {
            return;
        }
        for (Result result : event.results()) {
            if (ids.contains(result.query()) && result.status() != Status.INCOMPLETE) {
                kept.computeIfAbsent(event.tick(), _ -> new ConcurrentLinkedQueue<>())
                        .add(result);
            }
        }
    }

    /** Returns how many results were compared. {@code traffic} must be new, and seeded as the run's was. */
    int run(Oracle oracle, int window, PartTraffic traffic, SentPositions sent, Faults faults) {
        kept.keySet().removeIf(tick -> sent.isInDoubt(tick - 2L * window, tick));
        int total = kept.values().stream().mapToInt(Collection::size).sum();
        AtomicInteger compared = new AtomicInteger();
        try (Progress progress = new Progress("Checking against the oracle", total)) {
            for (long tick = plan.firstTick(); compared.get() < total; tick++) {
                PositionBatch positions = traffic.next(tick);
                if (Objects.requireNonNull(kept.ceilingKey(tick)) - tick <= 2L * window) {
                    oracle.add(sent.accepted(positions));
                }
                oracle.forgetBefore(tick - 2L * window);
                List.copyOf(kept.getOrDefault(tick, List.of())).parallelStream().forEach(result -> {
                    compare(result, oracle, faults);
                    progress.at(compared.incrementAndGet());
                });
            }
        }
        return total;
    }

    private void compare(Result result, Oracle oracle, Faults faults) {
        Query query = plan.queries().get(plan.indexOf(result.query()));
        Result expected = oracle.answer(query, result.tick());
        boolean rightStatus = result.status() == expected.status() || result.status() == Status.LATE;
        if (!rightStatus || !result.sameAnswer(withOtherParts(expected, result, query.k()))) {
            faults.add(() -> "got " + result + ", but the oracle has " + expected);
        }
    }

    /**
     * The best k of the oracle's matches and of those that the result claims among other parts' vehicles. If that is the
     * result in every part, then each match has been scored by its own part, and no part has a better one left out.
     */
    private Result withOtherParts(Result own, Result claimed, int k) {
        List<Match> best = Stream.concat(
                        matches(own),
                        matches(claimed).filter(match -> !plan.part().sends(match.vehicle())))
                .sorted(Comparator.comparingLong(Match::scoreDm).thenComparingLong(Match::vehicle))
                .limit(k)
                .toList();
        return new Result(
                own.query(),
                own.tick(),
                own.status(),
                own.riderSilentTicks(),
                best.stream().mapToLong(Match::vehicle).toArray(),
                best.stream().mapToLong(Match::scoreDm).toArray(),
                best.stream().mapToInt(Match::silentTicks).toArray());
    }

    private static Stream<Match> matches(Result result) {
        return IntStream.range(0, result.vehicles().length)
                .mapToObj(i -> new Match(result.scoresDm()[i], result.vehicles()[i], result.silentTicks()[i]));
    }
}
