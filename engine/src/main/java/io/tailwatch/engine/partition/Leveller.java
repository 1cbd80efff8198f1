package io.tailwatch.engine.partition;

import io.tailwatch.engine.partition.MapBuilder.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves cost from servers with too much to servers with too little. Sliding a boundary keeps regions compact, but when
 * the two are not neighbours the cost must be passed along a chain, and each link moves paths. Cutting out a new range
 * moves them once, and can pick the few that cost most, but adds boundaries for queries to span. Each step takes whichever does more good for its price.
 */
final class Leveller {
    /** A server is left alone once its strain is down to this. */
    private static final double LEVEL_ENOUGH = 1.01;

    /** A server with this much room takes at least that from a giver, even one with less to spare. Many thin ranges would shred the map. */
    private static final double LEAST_GIFT = 0.1;

    /** Prices, as cost in each tick. The work of loading is spread over the ticks that a map usually lasts. */
    private static final double NEW_BOUNDARY_PRICE = 0.1;

    /** A strain under this may soon pass, while a new boundary and its probes would stay. */
    private static final double SLIGHT_STRAIN = 1.3;

    private static final double NEEDLESS_BOUNDARY_PRICE = 0.5;

    private static final double STEP_PRICE = 0.02;
    private static final double TICKS_PER_MAP = 8;
    private static final int MAX_LINKS = 3;

    /** A range that costs less than this is not worth its boundaries. */
    private static final double SCRAP = 0.03;

    private static final int MAX_MEAN_RANGES = 3;
    private static final int STEPS_PER_SERVER = 8;

    private record Gift(Run part, int taker, double price) {
        double worth() {
            return part.cost() / (price + STEP_PRICE);
        }
    }

    /** Each server of a chain gives about the same amount to the next. */
    private record Move(List<Gift> gifts) {
        double worth() {
            return gifts.getFirst().part.cost()
                    / (gifts.stream().mapToDouble(Gift::price).sum() + STEP_PRICE);
        }
    }

    private final MapBuilder builder;
    private final double boundaryPrice;

    Leveller(MapBuilder builder) {
        this.builder = builder;
        boolean slight = servers().allMatch(server -> builder.strain(server) < SLIGHT_STRAIN);
        boundaryPrice = slight ? NEEDLESS_BOUNDARY_PRICE : NEW_BOUNDARY_PRICE;
    }

    void level() {
        joinScraps();
        Set<Integer> stuck = new HashSet<>();
        for (int step = 0; step < STEPS_PER_SERVER * builder.serverCount(); step++) {
            boolean someAreIdle = servers().anyMatch(server -> builder.room(server) > LEAST_GIFT);
            Optional<Integer> busiest = servers()
                    .filter(server ->
                            !stuck.contains(server) && builder.strain(server) > (someAreIdle ? 1 : LEVEL_ENOUGH))
                    .max(Comparator.comparingDouble(builder::strain));
            if (busiest.isEmpty()) {
                return;
            }
            if (!relieve(busiest.get())) {
                stuck.add(busiest.get());
            }
        }
    }

    /** Gives the smallest ranges to a neighbour, so that years of moves do not leave the map in shreds. */
    private void joinScraps() {
        for (List<Run> runs = builder.runs(); runs.size() > 1; runs = builder.runs()) {
            Run smallest = Collections.min(runs, Comparator.comparingDouble(Run::cost));
            boolean few = runs.size() <= MAX_MEAN_RANGES * builder.serverCount();
            if (few && smallest.cost() >= SCRAP) {
                return;
            }
            int at = runs.indexOf(smallest);
            int before = runs.get(at == 0 ? 1 : at - 1).owner();
            int after = runs.get(at == runs.size() - 1 ? at - 1 : at + 1).owner();
            int taker = builder.strain(before) < builder.strain(after) ? before : after;
            if (few && !builder.canGain(smallest, taker)) {
                return;
            }
            builder.give(smallest, taker);
        }
    }

    /** Says whether there was a move that relieves the server at all. */
    private boolean relieve(int giver) {
        List<Run> runs = builder.runs();
        Stream<Optional<Move>> slides = chainsFrom(giver, runs).stream().map(chain -> slide(chain, runs));
        Stream<Optional<Move>> cuts = servers().map(taker -> cutOut(giver, taker, runs));
        Optional<Move> best =
                Stream.concat(slides, cuts).flatMap(Optional::stream).max(Comparator.comparingDouble(Move::worth));
        best.ifPresent(move -> move.gifts.forEach(gift -> builder.give(gift.part, gift.taker)));
        return best.isPresent();
    }

    private double amount(int giver, int taker) {
        double room = builder.room(taker);
        return giver == taker ? 0 : Math.min(room, Math.max(builder.excess(giver), room > LEAST_GIFT ? LEAST_GIFT : 0));
    }

    private Optional<Move> slide(List<Integer> chain, List<Run> runs) {
        double amount = amount(chain.getFirst(), chain.getLast());
        List<Gift> gifts = new ArrayList<>();
        for (int link = 1; link < chain.size() && amount > 0; link++) {
            Optional<Gift> gift = bestEnd(chain.get(link - 1), chain.get(link), amount, runs);
            // A link that passed on much less than it got would only move the strain.
            if (gift.isEmpty() || (link > 1 && gift.get().part.cost() < amount / 2)) {
                return Optional.empty();
            }
            gifts.add(gift.get());
            amount = gift.get().part.cost();
        }
        return gifts.isEmpty() ? Optional.empty() : Optional.of(new Move(gifts));
    }

    /** Of the ends of the giver's ranges that touch the taker's. */
    private Optional<Gift> bestEnd(int giver, int taker, double amount, List<Run> runs) {
        List<Run> parts = new ArrayList<>();
        for (int i = 0; i < runs.size(); i++) {
            if (runs.get(i).owner() == giver && i > 0 && runs.get(i - 1).owner() == taker) {
                parts.add(builder.end(runs.get(i), true, amount, taker));
            }
            if (runs.get(i).owner() == giver
                    && i + 1 < runs.size()
                    && runs.get(i + 1).owner() == taker) {
                parts.add(builder.end(runs.get(i), false, amount, taker));
            }
        }
        return best(parts.stream().map(part -> gift(part, taker, 0)));
    }

    private Optional<Move> cutOut(int giver, int taker, List<Run> runs) {
        double amount = amount(giver, taker);
        return best(runs.stream()
                        .filter(run -> run.owner() == giver && amount > 0)
                        .flatMap(run -> Stream.of(
                                gift(builder.end(run, true, amount, taker), taker, 1),
                                gift(builder.end(run, false, amount, taker), taker, 1),
                                gift(builder.lightestPart(run, amount, taker), taker, 2))))
                .map(gift -> new Move(List.of(gift)));
    }

    private Gift gift(Run part, int taker, int newBoundaries) {
        return new Gift(part, taker, builder.loading(part, taker) / TICKS_PER_MAP + newBoundaries * boundaryPrice);
    }

    private static Optional<Gift> best(Stream<Gift> gifts) {
        return gifts.filter(gift -> gift.part.cost() > 0).max(Comparator.comparingDouble(Gift::worth));
    }

    /** A shortest chain of neighbours to each server that is near enough. */
    private static List<List<Integer>> chainsFrom(int giver, List<Run> runs) {
        Map<Integer, Set<Integer>> neighbours = new HashMap<>();
        for (int i = 1; i < runs.size(); i++) {
            neighbours
                    .computeIfAbsent(runs.get(i - 1).owner(), _ -> new TreeSet<>())
                    .add(runs.get(i).owner());
            neighbours
                    .computeIfAbsent(runs.get(i).owner(), _ -> new TreeSet<>())
                    .add(runs.get(i - 1).owner());
        }
        List<List<Integer>> chains = new ArrayList<>(List.of(List.of(giver)));
        Set<Integer> reached = new HashSet<>(Set.of(giver));
        for (int i = 0; i < chains.size() && chains.get(i).size() <= MAX_LINKS; i++) {
            List<Integer> chain = chains.get(i);
            for (int next : neighbours.getOrDefault(chain.getLast(), Set.of())) {
                if (reached.add(next)) {
                    chains.add(Stream.concat(chain.stream(), Stream.of(next)).toList());
                }
            }
        }
        return chains.subList(1, chains.size());
    }

    private Stream<Integer> servers() {
        return IntStream.range(0, builder.serverCount()).boxed();
    }
}
