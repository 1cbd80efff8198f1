package io.tailwatch.tools.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A run of consecutive ticks that something went wrong in. */
record Disturbance(long firstTick, List<Tally> ticks) {
    /** A fault is noticed after it began, and then reaches the results of the ticks that were still open. */
    private static final int TICKS_UNTIL_NOTICED = 2;

    /**
     * The runs in which no tick was both wholly on time and wholly saved.
     *
     * @param tallies one for each tick from the given one on
     */
    static List<Disturbance> among(long firstTick, List<Tally> tallies) {
        List<Disturbance> found = new ArrayList<>();
        for (int from = 0, to = 0; from < tallies.size(); from = ++to) {
            while (to < tallies.size() && tallies.get(to).lostShare() > 0) {
                to++;
            }
            if (to > from) {
                found.add(new Disturbance(firstTick + from, tallies.subList(from, to)));
            }
        }
        return found;
    }

    /** The ticks of a fault that was noticed in the given one, if the run has any of them. */
    static Optional<Disturbance> upTo(long noticedTick, long firstTick, List<Tally> tallies) {
        int from = Math.clamp(noticedTick - TICKS_UNTIL_NOTICED - firstTick, 0, tallies.size());
        int to = Math.clamp(noticedTick + 1 - firstTick, 0, tallies.size());
        return from < to ? Optional.of(new Disturbance(firstTick + from, tallies.subList(from, to))) : Optional.empty();
    }

    static List<Disturbance> worstFirst(List<Disturbance> disturbances) {
        return disturbances.stream()
                .sorted(Comparator.comparingDouble(Disturbance::lostTicks).reversed())
                .toList();
    }

    long lastTick() {
        return firstTick + ticks.size() - 1;
    }

    double lostTicks() {
        return ticks.stream().mapToDouble(Tally::lostShare).sum();
    }
}
