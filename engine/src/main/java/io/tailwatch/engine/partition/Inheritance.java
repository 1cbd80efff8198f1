package io.tailwatch.engine.partition;

import io.tailwatch.engine.partition.MapBuilder.Run;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Shares the ranges of lost servers among the others, and moves nothing else. */
final class Inheritance {
    /** More heirs would each load less, but their scraps would be so small that most queries in them span regions. */
    private static final int HEIRS_PER_SERVER = 8;

    private Inheritance() {}

    static void share(MapBuilder draft, int lostServers) {
        double estate = orphans(draft).mapToDouble(Run::cost).sum();
        List<Integer> heirs = IntStream.range(0, draft.serverCount())
                .boxed()
                .sorted(Comparator.comparingDouble(draft::strain))
                .limit((long) HEIRS_PER_SERVER * lostServers)
                .toList();
        // Equal parts whatever the heirs hold now: the load is urgent, and ends when the slowest heir has its part.
        double given = 0;
        for (int i = 0; i < heirs.size(); i++) {
            double due = i == heirs.size() - 1 ? Double.POSITIVE_INFINITY : estate * (i + 1) / heirs.size();
            for (Run orphan : orphans(draft).toList()) {
                Run part = draft.end(orphan, true, due - given);
                draft.give(part, heirs.get(i));
                given += part.cost();
                if (part.to() < orphan.to()) {
                    break;
                }
            }
        }
    }

    private static Stream<Run> orphans(MapBuilder draft) {
        return draft.runs().stream().filter(run -> run.owner() == MapBuilder.NOBODY);
    }
}
