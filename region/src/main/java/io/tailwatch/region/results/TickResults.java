package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.PackedEvent;
import io.tailwatch.model.wire.ResultCodec;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One tick's results for some queries, as the stores' replies come in. Records stay in those replies until an event is packed. */
public final class TickResults {
    /** What has come of one search. */
    private static final class Search {
        final int origin;
        final BitSet parts = new BitSet();
        Part.@Nullable Label last;

        Search(int origin) {
            this.origin = origin;
        }

        boolean isAllHere() {
            return last != null && parts.cardinality() == last.index() + 1;
        }
    }

    private final long tick;
    private final WantedQueries queries;

    // Where each place's record is, if it has one.
    private final byte[][] arrays;
    private final int[] starts;
    private final char[] lengths;

    private final BitSet answered = new BitSet();
    private final Map<Long, Search> searches = new HashMap<>();
    private final Map<Part.Coverage, BitSet> completeRegions = new HashMap<>();
    private final Map<Part.Coverage, BitSet> wholeRegions = new HashMap<>();
    private int answeredCount;
    private int recordCount;
    private int givenUpCount;
    private boolean everyRegionComplete;
    private boolean everyRegionWhole;
    private boolean ended;

    public TickResults(long tick, WantedQueries queries) {
        this.tick = tick;
        this.queries = queries;
        arrays = new byte[queries.size()][];
        starts = new int[queries.size()];
        lengths = new char[queries.size()];
    }

    public long tick() {
        return tick;
    }

    public long[] queries() {
        return IntStream.range(0, queries.size()).mapToLong(queries::idAt).toArray();
    }

    /** Takes records that are each behind their length, as far as a zero. */
    void accept(Part.Label part, ByteReader in) {
        for (int length = ResultRun.readLength(in); length > 0; length = ResultRun.readLength(in)) {
            add(in.array(), in.skip(length), length);
        }
        Search search = searches.computeIfAbsent(part.search(), _ -> new Search(part.origin()));
        search.parts.set(part.index());
        search.last = part.last() ? part : search.last;
        if (search.isAllHere()) {
            Part.Label last = Objects.requireNonNull(search.last);
            everyRegionComplete |= isLastOf(completeRegions, last);
            everyRegionWhole |= last.whole() && isLastOf(wholeRegions, last);
        }
    }

    /** By search, the parts that it has had of those servers, or of all if none is named. */
    Map<Long, BitSet> seenOf(Set<Integer> origins) {
        Map<Long, BitSet> seen = new HashMap<>();
        searches.forEach((number, search) -> {
            if (number != Part.SILENCE && (origins.isEmpty() || origins.contains(search.origin))) {
                seen.put(number, search.parts);
            }
        });
        return seen;
    }

    /** Whether that server has searched, and no part is known to be missing. */
    boolean hasAllOf(int origin) {
        List<Search> own = searches.values().stream()
                .filter(search -> search.origin == origin)
                .toList();
        return !own.isEmpty() && own.stream().allMatch(Search::isAllHere);
    }

    private static boolean isLastOf(Map<Part.Coverage, BitSet> heard, Part.Label part) {
        BitSet regions = heard.computeIfAbsent(part.coverage(), _ -> new BitSet());
        regions.set(part.origin());
        return regions.cardinality() == part.coverage().regions();
    }

    /** Takes a {@link ResultCodec} record. One that a region gave up yields to a best effort, and that to an exact one. */
    public void add(byte[] array, int start, int length) {
        int place = queries.placeOf(new ByteReader(array, start).unsigned());
        if (place == WantedQueries.NO_PLACE || answered.get(place)) {
            return;
        }
        boolean certain = ResultCodec.statusOf(array, start) != Status.INCOMPLETE;
        boolean givenUp = !certain && !ResultCodec.hasRider(array, start);
        if (arrays[place] == null) {
            recordCount++;
        } else if (givenUp) {
            return;
        } else if (!ResultCodec.hasRider(arrays[place], starts[place])) {
            givenUpCount--;
        }
        arrays[place] = array;
        starts[place] = start;
        lengths[place] = (char) length;
        if (certain) {
            answered.set(place);
            answeredCount++;
        } else if (givenUp) {
            givenUpCount++;
        }
    }

    public void end() {
        ended = true;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Whether every query has been answered or given up, or has a rider that no region holds. */
    boolean isFull() {
        return everyRegionComplete || recordCount == queries.size();
    }

    /** Whether no other search can have anything better for any query. */
    boolean isCertain() {
        return answeredCount == (everyRegionWhole ? recordCount : queries.size());
    }

    boolean hasGivenUp() {
        return givenUpCount > 0;
    }

    long[] openQueries() {
        return IntStream.range(0, queries.size())
                .filter(place -> !answered.get(place))
                .mapToLong(queries::idAt)
                .toArray();
    }

    /** Whether none of these queries' results can change any more. */
    public boolean areFinal(int[] places) {
        for (int i = 0; i < places.length && !ended; i++) {
            if (!answered.get(places[i])) {
                return false;
            }
        }
        return true;
    }

    /**
     * Copies these queries' records as they are now. Once they are final, any thread may. Under one map and epoch every
     * live path has exactly one owner. So if all of a map's regions have answered for all of their riders, and lacked no
     * position, a query without a result has no live rider.
     */
    public PackedEvent pack(int[] places, long deadlineMillis, List<Long> started) {
        int size = 0;
        for (int place : places) {
            size += arrays[place] == null ? ResultCodec.sizeOf(missing(place)) : lengths[place];
        }
        ByteWriter out = ByteWriter.ofSize(size);
        int[] startsInEvent = new int[places.length];
        for (int i = 0; i < places.length; i++) {
            int place = places[i];
            startsInEvent[i] = out.size();
            if (arrays[place] == null) {
                ResultCodec.write(missing(place), out);
            } else {
                out.raw(arrays[place], starts[place], lengths[place]);
            }
        }
        return new PackedEvent(tick, deadlineMillis, out.toArray(), startsInEvent, started);
    }

    private Result missing(int place) {
        long id = queries.idAt(place);
        return everyRegionWhole ? Result.noPath(id, tick) : Result.incomplete(id, tick);
    }
}
