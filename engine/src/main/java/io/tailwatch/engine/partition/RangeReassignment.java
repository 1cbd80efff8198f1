package io.tailwatch.engine.partition;

import io.tailwatch.engine.partition.MapBuilder.Run;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Shares the ranges of lost servers among the others, and moves nothing else. */
final class RangeReassignment {
    /** More heirs would each load less, but their scraps would be so small that most queries in them span regions. */
    private static final int HEIRS_PER_SERVER = 8;

    private RangeReassignment() {}

    static void share(MapBuilder builder, int lostServers) {
        double loading = lostRuns(builder)
                .mapToDouble(lostRun -> builder.loading(lostRun, MapBuilder.NOBODY))
                .sum();
        List<Integer> heirs = IntStream.range(0, builder.serverCount())
                .boxed()
                .sorted(Comparator.comparingDouble(builder::strain))
                .limit((long) HEIRS_PER_SERVER * lostServers)
                .toList();
        // Equal work to load, whatever the heirs hold now: the recovery ends when the slowest heir has its part.
        double given = 0;
        for (int i = 0; i < heirs.size(); i++) {
            double due = i == heirs.size() - 1 ? Double.POSITIVE_INFINITY : loading * (i + 1) / heirs.size();
            for (Run lostRun : lostRuns(builder).toList()) {
                Run part = builder.startByLoading(lostRun, due - given);
                given += builder.loading(part, MapBuilder.NOBODY);
                builder.give(part, heirs.get(i));
                if (part.to() < lostRun.to()) {
                    break;
                }
            }
        }
    }

    private static Stream<Run> lostRuns(MapBuilder builder) {
        return builder.runs().stream().filter(run -> run.owner() == MapBuilder.NOBODY);
    }
}
