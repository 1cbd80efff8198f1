package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ResultCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** One tick's results for some queries, as the stores' replies come in. A query is known by its place in the list. */
public final class TickResults {
    private final long tick;
    private final long[] queries;
    private final byte[][] records;
    private final BitSet answered = new BitSet();
    private final BitSet givenUp = new BitSet();
    private final Map<Long, BitSet> partsBySearch = new HashMap<>();
    private final Map<Part.Coverage, BitSet> completeRegions = new HashMap<>();
    private boolean everyRegionComplete;
    private boolean ended;

    /** @param queries rising ids */
    public TickResults(long tick, long[] queries) {
        this.tick = tick;
        this.queries = queries;
        records = new byte[queries.length][];
    }

    public long tick() {
        return tick;
    }

    public long[] queries() {
        return queries;
    }

    /** Takes records that are each behind their length, as far as a zero. */
    void accept(Part.Label part, ByteReader in) {
        for (byte[] record = in.block(); record.length > 0; record = in.block()) {
            add(record);
        }
        BitSet parts = partsBySearch.computeIfAbsent(part.search(), _ -> new BitSet());
        parts.set(part.index());
        if (parts.cardinality() == part.count()) {
            BitSet regions = completeRegions.computeIfAbsent(part.coverage(), _ -> new BitSet());
            regions.set(part.origin());
            everyRegionComplete |= regions.cardinality() == part.coverage().regions();
        }
    }

    /** Takes a {@link ResultCodec} record. One that a region gave up yields to any other. */
    public void add(byte[] record) {
        int place = Arrays.binarySearch(queries, ResultCodec.queryOf(record));
        if (place >= 0 && !answered.get(place)) {
            records[place] = record;
            givenUp.set(place, ResultCodec.statusOf(record) == Status.INCOMPLETE);
            answered.set(place, !givenUp.get(place));
        }
    }

    public void end() {
        ended = true;
    }

    boolean hasEnded() {
        return ended;
    }

    /** Whether every query has been answered or given up, or is known to have no rider. */
    boolean isFull() {
        return everyRegionComplete || answered.cardinality() + givenUp.cardinality() == queries.length;
    }

    boolean hasGivenUp() {
        return !givenUp.isEmpty();
    }

    long[] openQueries() {
        return IntStream.range(0, queries.length)
                .filter(place -> !answered.get(place))
                .mapToLong(place -> queries[place])
                .toArray();
    }

    /** Whether none of these queries' results can change any more. */
    public boolean areFinal(int[] places) {
        for (int place : places) {
            if (!ended && !answered.get(place)) {
                return false;
            }
        }
        return true;
    }

    /**
     * The query's record as it is now. Under one map and epoch every live path has exactly one owner. So if all of a
     * map's regions have answered for all of their riders, a query without a result has no live rider.
     */
    public byte[] record(int place) {
        if (records[place] != null) {
            return records[place];
        }
        long id = queries[place];
        return ResultCodec.record(everyRegionComplete ? Result.noPath(id, tick) : Result.incomplete(id, tick));
    }
}
