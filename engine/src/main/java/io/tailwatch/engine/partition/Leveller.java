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
 * the two are not neighbours the cost must be passed along a chain, and each link moves paths. Cutting off a new range
 * moves them once, but adds a boundary for queries to span. Each step takes whichever does more good for its price.
 */
final class Leveller {
    /** A server is left alone once its strain is down to this. */
    private static final double LEVEL_ENOUGH = 1.01;

    /** Prices, as the cost that could be moved instead. */
    private static final double NEW_RANGE_PRICE = 0.15;

    private static final double STEP_PRICE = 0.02;
    private static final int MAX_LINKS = 3;

    /** A range that costs less than this is not worth its boundaries. */
    private static final double SCRAP = 0.03;

    private static final int MAX_MEAN_RANGES = 3;
    private static final int STEPS_PER_SERVER = 8;

    /** Each server of the chain passes the amount to the next. */
    private record Move(List<Integer> chain, boolean newRange, double amount) {
        double worth() {
            return amount / ((chain.size() - 1) * amount + (newRange ? NEW_RANGE_PRICE : STEP_PRICE));
        }
    }

    private final MapBuilder draft;

    Leveller(MapBuilder draft) {
        this.draft = draft;
    }

    void level() {
        joinScraps();
        Set<Integer> stuck = new HashSet<>();
        for (int step = 0; step < STEPS_PER_SERVER * draft.serverCount(); step++) {
            Optional<Integer> busiest = servers()
                    .filter(server -> !stuck.contains(server) && draft.strain(server) > LEVEL_ENOUGH)
                    .max(Comparator.comparingDouble(draft::strain));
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
        for (List<Run> runs = draft.runs(); runs.size() > 1; runs = draft.runs()) {
            Run smallest = Collections.min(runs, Comparator.comparingDouble(Run::cost));
            if (smallest.cost() >= SCRAP && runs.size() <= MAX_MEAN_RANGES * draft.serverCount()) {
                return;
            }
            int at = runs.indexOf(smallest);
            int before = runs.get(at == 0 ? 1 : at - 1).owner();
            int after = runs.get(at == runs.size() - 1 ? at - 1 : at + 1).owner();
            draft.give(smallest, draft.strain(before) < draft.strain(after) ? before : after);
        }
    }

    private boolean relieve(int donor) {
        List<Move> moves = new ArrayList<>();
        chainsFrom(donor).forEach(chain -> moves.add(move(chain, false)));
        int idlest = servers()
                .max(Comparator.comparingDouble(server -> draft.roomUpTo(server, 1)))
                .orElseThrow();
        moves.add(move(List.of(donor, idlest), true));
        moves.removeIf(move -> move.amount <= 0);
        moves.sort(Comparator.comparingDouble(Move::worth).reversed());
        for (Move move : moves) {
            if (carryOut(move)) {
                return true;
            }
        }
        return false;
    }

    private Move move(List<Integer> chain, boolean newRange) {
        double excess = -draft.roomUpTo(chain.getFirst(), 1);
        return new Move(chain, newRange, Math.min(excess, draft.roomUpTo(chain.getLast(), 1)));
    }

    /** A shortest chain of neighbours to each server that is near enough. */
    private List<List<Integer>> chainsFrom(int donor) {
        List<Run> runs = draft.runs();
        Map<Integer, Set<Integer>> neighbours = new HashMap<>();
        for (int i = 1; i < runs.size(); i++) {
            neighbours
                    .computeIfAbsent(runs.get(i - 1).owner(), _ -> new TreeSet<>())
                    .add(runs.get(i).owner());
            neighbours
                    .computeIfAbsent(runs.get(i).owner(), _ -> new TreeSet<>())
                    .add(runs.get(i - 1).owner());
        }
        List<List<Integer>> chains = new ArrayList<>(List.of(List.of(donor)));
        Set<Integer> reached = new HashSet<>(Set.of(donor));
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

    /** Says whether the first server was relieved at all. */
    private boolean carryOut(Move move) {
        double amount = move.amount;
        for (int link = 1; link < move.chain.size(); link++) {
            int taker = move.chain.get(link);
            Optional<Run> part = partToGive(move.chain.get(link - 1), taker, move.newRange, amount);
            if (part.isEmpty()) {
                return link > 1;
            }
            draft.give(part.get(), taker);
            amount = part.get().cost();
        }
        return true;
    }

    /** Of the ends of the giver's ranges that the taker may have, the one that moves most cost for fewest paths. */
    private Optional<Run> partToGive(int giver, int taker, boolean anyEnd, double amount) {
        List<Run> runs = draft.runs();
        List<Run> parts = new ArrayList<>();
        for (int i = 0; i < runs.size(); i++) {
            if (runs.get(i).owner() != giver) {
                continue;
            }
            if (anyEnd || (i > 0 && runs.get(i - 1).owner() == taker)) {
                parts.add(draft.end(runs.get(i), true, amount));
            }
            if (anyEnd || (i + 1 < runs.size() && runs.get(i + 1).owner() == taker)) {
                parts.add(draft.end(runs.get(i), false, amount));
            }
        }
        double most = parts.stream().mapToDouble(Run::cost).max().orElse(0);
        return parts.stream()
                .filter(part -> part.cost() > most / 2)
                .max(Comparator.comparingDouble(part -> part.cost() / (draft.paths(part) + 1)));
    }

    private Stream<Integer> servers() {
        return IntStream.range(0, draft.serverCount()).boxed();
    }
}
