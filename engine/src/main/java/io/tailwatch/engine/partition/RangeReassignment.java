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
        double[] parts = parts(builder, heirs);
        double given = 0;
        double due = 0;
        for (int i = 0; i < heirs.size(); i++) {
            due = i == heirs.size() - 1 ? Double.POSITIVE_INFINITY : due + loading * parts[i];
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

    /**
     * Each heir's part of the work to load. The recovery ends when the last heir has its paths, so half goes by their speeds. The other half goes
     * by the time that they have to spare, for the searches after it.
     */
    private static double[] parts(MapBuilder builder, List<Integer> heirs) {
        double speed = heirs.stream().mapToDouble(builder::share).sum();
        double room = heirs.stream()
                .mapToDouble(heir -> Math.max(0, builder.room(heir)))
                .sum();
        return heirs.stream()
                .mapToDouble(heir -> {
                    double bySpeed = builder.share(heir) / speed;
                    double byRoom = room > 0 ? Math.max(0, builder.room(heir)) / room : bySpeed;
                    return (bySpeed + byRoom) / 2;
                })
                .toArray();
    }

    private static Stream<Run> lostRuns(MapBuilder builder) {
        return builder.runs().stream().filter(run -> run.owner() == MapBuilder.NOBODY);
    }
}
