package io.tailwatch.tools.archive;

import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.WireQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a folder says of one id in some ticks. Each file speaks for its own ticks only, so a query whose end was missed, or
 * that a rollback took away, is not taken to stand.
 *
 * @param covered those of the ticks whose queries it has
 * @param listings oldest first
 */
record QueryRecord(TickRanges covered, List<Listing> listings) {
    /** A query as one file has it, and that file's ticks. */
    record Listing(StandingQuery standing, TickRanges.Run ticks) {}

    /** @param name if null, a query with any name will do */
    static QueryRecord read(ArchiveFolder folder, long id, @Nullable String name, long fromTick, long untilTick)
            throws IOException {
        TickRanges covered = new TickRanges();
        List<Listing> listings = new ArrayList<>();
        ArchiveFolder.Listing files = folder.list();
        for (String series : List.of(Series.WHOLE_TICKS, Series.QUERIES)) {
            for (Map.Entry<Long, Path> file :
                    files.get(series).filesOf(fromTick, untilTick).entrySet()) {
                Map<Long, StandingQuery> byFirstTick = new HashMap<>();
                long[] through = {-1};
                Series.read(file.getValue(), Long.MAX_VALUE, frame -> {
                    through[0] = frame.tick();
                    for (WireQuery listed : frame.hasPositions() ? List.<WireQuery>of() : frame.queries()) {
                        if (Objects.equals(listed.query(), id) && !NamingScorer.differ(listed.queryName(), name)) {
                            byFirstTick.put(listed.standing().firstTick(), listed.standing());
                        }
                    }
                });
                covered.add(file.getKey(), through[0]);
                byFirstTick
                        .values()
                        .forEach(standing ->
                                listings.add(new Listing(standing, new TickRanges.Run(file.getKey(), through[0]))));
            }
        }
        return new QueryRecord(covered.within(fromTick, untilTick), listings);
    }
}
