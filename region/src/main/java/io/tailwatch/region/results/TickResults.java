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
import java.util.stream.IntStream;

/** One tick's results for some queries, as the stores' replies come in. Records stay in those replies until an event is packed. */
public final class TickResults {
    private final long tick;
    private final WantedQueries queries;

    // Where each place's record is, if it has one.
    private final byte[][] arrays;
    private final int[] starts;
    private final char[] lengths;

    private final BitSet answered = new BitSet();
    private final Map<Long, BitSet> partsBySearch = new HashMap<>();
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
        for (int length = in.unsignedInt(); length > 0; length = in.unsignedInt()) {
            add(in.array(), in.skip(length), length);
        }
        BitSet parts = partsBySearch.computeIfAbsent(part.search(), _ -> new BitSet());
        parts.set(part.index());
        if (parts.cardinality() == part.count()) {
            everyRegionComplete |= isLastOf(completeRegions, part);
            everyRegionWhole |= part.whole() && isLastOf(wholeRegions, part);
        }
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
