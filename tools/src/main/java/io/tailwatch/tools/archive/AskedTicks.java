package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.CaseRequest;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.model.WholeNumbers;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The first and last tick of a request. A time stands for the tick that it lies in. */
public record AskedTicks(long from, long until, Wording wording) {
    private static final long MAX_TICK = 1L << 62;

    public static AskedTicks of(Archive archive, CaseRequest request) throws IOException {
        List<OffsetDateTime> times = Stream.of(request.from(), request.until())
                .flatMap(text -> IsoTimes.parseWithOffset(text).stream())
                .toList();
        long tickMs = times.isEmpty() ? 0 : tickMillis(archive, request, times);
        long from = tick(request.from(), tickMs);
        long until = tick(request.until(), tickMs);
        if (from < 0 || until < from || until > MAX_TICK) {
            throw new BadInputException("from and until must be ticks or times, with from first, not %s and %s"
                    .formatted(BadInputException.quote(request.from()), BadInputException.quote(request.until())));
        }
        return new AskedTicks(
                from,
                until,
                times.size() == 2 ? new Wording(tickMs, times.getFirst().getOffset(), false) : Wording.PLAIN);
    }

    /** For a question that came over HTTP. */
    public static AskedTicks ofRemote(Archive archive, CaseRequest request) throws IOException {
        try {
            AskedTicks ticks = of(archive, request);
            return new AskedTicks(ticks.from, ticks.until, ticks.wording.remote());
        } catch (CaseRefusal refusal) {
            throw refusal.in(Wording.PLAIN.remote());
        }
    }

    public long count() {
        return until - from + 1;
    }

    private static long tick(String text, long tickMs) {
        Optional<Instant> time = IsoTimes.parse(text);
        if (time.isPresent()) {
            return Math.floorDiv(time.get().toEpochMilli(), tickMs);
        }
        try {
            return WholeNumbers.parse(text);
        } catch (NumberFormatException _) {
            throw new BadInputException(BadInputException.quote(text)
                    + " is neither a tick nor a time with a zone, such as 2026-09-21T22:15+02:00");
        }
    }

    /** That of the history which served these times. A restore may have changed it. */
    private static long tickMillis(Archive archive, CaseRequest request, List<OffsetDateTime> times)
            throws IOException {
        var _ = archive.first().origin();
        NavigableMap<Instant, Long> lengthsSince = new TreeMap<>();
        for (Map.Entry<Integer, ArchiveFolder> history : archive.folders().entrySet()) {
            ArchiveOrigin origin = history.getValue().origin();
            if (origin.wallClock()
                    && (request.history() == null || history.getKey().equals(request.history()))) {
                long first =
                        Math.max(origin.servedFrom(), history.getValue().list().firstTick());
                lengthsSince.put(Instant.ofEpochMilli(first * origin.tickMs()), origin.tickMs());
            }
        }
        if (lengthsSince.isEmpty()) {
            throw new BadInputException(
                    "the archive's ticks are not known to be times, as on the manual clock; give ticks");
        }
        Instant from = times.getFirst().toInstant();
        long length = Objects.requireNonNullElse(lengthsSince.floorEntry(from), lengthsSince.firstEntry())
                .getValue();
        for (Map.Entry<Instant, Long> later : lengthsSince.tailMap(from).entrySet()) {
            if (later.getValue() != length
                    && !later.getKey().isAfter(times.getLast().toInstant())) {
                throw new BadInputException(
                        "the cluster was restored with ticks of another length at %s; ask for a time before or after that"
                                .formatted(
                                        later.getKey().atOffset(times.getFirst().getOffset())));
            }
        }
        return length;
    }
}
