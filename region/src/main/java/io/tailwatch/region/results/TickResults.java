package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ResultCodec;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One tick's results for some queries, as the regions' replies come in. A query is known by its place in the list. */
public final class TickResults {
    /** What may still be done about missing results once a gathering has ended. */
    public enum Prospect {
        NONE,
        /** Some region is still at work on the tick. */
        ASK_AGAIN,
        RECOMPUTE
    }

    private final long tick;
    private final long[] queries;
    private final byte[][] records;
    private final BitSet givenUp = new BitSet();
    private final Map<ResultReply.Coverage, Set<Integer>> completeRegions = new HashMap<>();
    private int missing;
    private boolean everyRegionComplete;
    private boolean ended;
    private Prospect prospect = Prospect.NONE;

    /** @param queries rising ids */
    public TickResults(long tick, long[] queries) {
        this.tick = tick;
        this.queries = queries;
        records = new byte[queries.length][];
        missing = queries.length;
    }

    public long tick() {
        return tick;
    }

    public long[] queries() {
        return queries;
    }

    ResultReply accept(int server, ByteReader in) {
        ResultReply reply = ResultReply.read(in);
        for (byte[] record = in.block(); record.length > 0; record = in.block()) {
            add(record);
        }
        for (ResultReply.Coverage coverage : reply.completeUnder()) {
            Set<Integer> regions = completeRegions.computeIfAbsent(coverage, _ -> new HashSet<>());
            regions.add(server);
            everyRegionComplete |= regions.size() == coverage.regions();
        }
        return reply;
    }

    /** Takes a {@link ResultCodec} record. One that a region gave up yields to any other. */
    public void add(byte[] record) {
        int place = Arrays.binarySearch(queries, ResultCodec.queryOf(record));
        if (records[place] == null || givenUp.get(place)) {
            missing -= records[place] == null ? 1 : 0;
            records[place] = record;
            givenUp.set(place, ResultCodec.isIncomplete(record));
        }
    }

    public void end(Prospect forMissing) {
        ended = true;
        prospect = forMissing;
    }

    public boolean hasEnded() {
        return ended;
    }

    boolean isSettled() {
        return missing == 0 || everyRegionComplete;
    }

    long[] missingQueries() {
        return missing == queries.length
                ? queries
                : IntStream.range(0, queries.length)
                        .filter(place -> records[place] == null)
                        .mapToLong(place -> queries[place])
                        .toArray();
    }

    /** Whether a region has answered for the query, if only to give it up, or none is going to. */
    public boolean isAnswered(int place) {
        return ended || records[place] != null;
    }

    public Prospect prospect(int place) {
        boolean open = records[place] == null ? !everyRegionComplete : givenUp.get(place);
        return open ? prospect : Prospect.NONE;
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
