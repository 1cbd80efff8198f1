package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.CaseRequest;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.model.WholeNumbers;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The first and last tick of a request. A time stands for the tick that it lies in. */
public record AskedTicks(long from, long until) {
    private static final long MAX_TICK = 1L << 62;

    public static AskedTicks of(Archive archive, CaseRequest request) throws IOException {
        long from = tick(archive, request, request.from());
        long until = tick(archive, request, request.until());
        if (from < 0 || until < from || until > MAX_TICK) {
            throw new BadInputException("from and until must be ticks or times, with from first, not %s and %s"
                    .formatted(BadInputException.quote(request.from()), BadInputException.quote(request.until())));
        }
        return new AskedTicks(from, until);
    }

    public long count() {
        return until - from + 1;
    }

    private static long tick(Archive archive, CaseRequest request, String text) throws IOException {
        Optional<Instant> time = IsoTimes.parse(text);
        if (time.isPresent()) {
            return Math.floorDiv(time.get().toEpochMilli(), tickMillis(archive, request));
        }
        try {
            return WholeNumbers.parse(text);
        } catch (NumberFormatException _) {
            throw new BadInputException(BadInputException.quote(text)
                    + " is neither a tick nor a time with a zone, such as 2026-09-21T22:15+02:00");
        }
    }

    private static long tickMillis(Archive archive, CaseRequest request) throws IOException {
        var _ = archive.first().origin();
        Set<Long> lengths = new HashSet<>();
        for (Map.Entry<Integer, ArchiveFolder> history : archive.folders().entrySet()) {
            ArchiveOrigin origin = history.getValue().origin();
            if (origin.wallClock()
                    && (request.history() == null || history.getKey().equals(request.history()))) {
                lengths.add(origin.tickMs());
            }
        }
        if (lengths.size() != 1) {
            throw new BadInputException(
                    lengths.isEmpty()
                            ? "the archive's ticks are not known to be times, as on the manual clock; give ticks"
                            : "the archive's histories have ticks of different lengths; give ticks, or name a history");
        }
        return lengths.iterator().next();
    }
}
