package io.tailwatch.tools.bench;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A run of consecutive ticks, none of which was both wholly on time and wholly saved. */
record Disturbance(long firstTick, List<Tally> ticks) {
    /** @param tallies one for each tick from the given one on */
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
