package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ResultCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One tick's results for some queries, as the stores' replies come in. A query is known by its place in the list. */
public final class TickResults {
    private final long tick;
    private final long[] queries;
    private final byte[][] records;
    private final BitSet answered = new BitSet();
    private final BitSet givenUp = new BitSet();
    private final Map<Coverage, BitSet> completeRegions = new HashMap<>();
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

    void acceptPart(ByteReader in) {
        int origin = in.unsignedInt();
        for (byte[] record = in.block(); record.length > 0; record = in.block()) {
            add(record);
        }
        Coverage coverage = Coverage.read(in);
        BitSet regions = completeRegions.computeIfAbsent(coverage, _ -> new BitSet());
        regions.set(origin);
        everyRegionComplete |= regions.cardinality() == coverage.regions();
    }

    /** Takes a {@link ResultCodec} record. One that a region gave up yields to any other. */
    public void add(byte[] record) {
        int place = Arrays.binarySearch(queries, ResultCodec.queryOf(record));
        if (!answered.get(place)) {
            records[place] = record;
            givenUp.set(place, ResultCodec.isIncomplete(record));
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

    /** Whether the query's result can no longer change. */
    public boolean isFinal(int place) {
        return ended || answered.get(place);
    }

    /**
     * These queries' results as they are now, to be decoded on any thread. Under one map and epoch every live path has exactly
     * one owner. So if all of a map's regions have answered for all of their riders, a query without a result has no
     * live rider.
     */
    public Supplier<List<Result>> results(int[] places) {
        byte[][] chosen = new byte[places.length][];
        long[] ids = new long[places.length];
        for (int i = 0; i < places.length; i++) {
            chosen[i] = records[places[i]];
            ids[i] = queries[places[i]];
        }
        return new Snapshot(tick, ids, chosen, everyRegionComplete);
    }

    private record Snapshot(long tick, long[] ids, byte[][] records, boolean ridersAbsent)
            implements Supplier<List<Result>> {
        @Override
        public List<Result> get() {
            Result[] results = new Result[ids.length];
            for (int i = 0; i < ids.length; i++) {
                results[i] = records[i] != null
                        ? ResultCodec.read(tick, new ByteReader(records[i]))
                        : ridersAbsent ? Result.noPath(ids[i], tick) : Result.incomplete(ids[i], tick);
            }
            return Arrays.asList(results);
        }
    }
}
