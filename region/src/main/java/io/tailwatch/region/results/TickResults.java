package io.tailwatch.region.results;

import io.tailwatch.model.FeedEvent;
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
import java.util.concurrent.CopyOnWriteArrayList;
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

    static final long NO_LAST_MOMENT = Long.MAX_VALUE;

    private static final int LOOKED_UP_TOGETHER = 64;

    /** A record with the most matches, and every number at its longest, takes under 3,000 bytes. */
    private static final int LENGTH_BITS = 12;

    private final long tick;
    private final WantedQueries queries;

    /** By place, 0 or where its record is: 20 bits its array, from 1; 12 bits its length; 32 bits its start. */
    private final long[] records;

    /** It grows while workers pack final results. */
    private final List<byte[]> arrays = new CopyOnWriteArrayList<>();

    private final BitSet answered = new BitSet();
    private final Map<Long, Search> searches = new HashMap<>();
    private final Map<Part.Coverage, BitSet> completeRegions = new HashMap<>();
    private final Map<Part.Coverage, BitSet> wholeRegions = new HashMap<>();
    /** The servers that have answered or given up all of their queries, under a map whose other regions have too. */
    private final BitSet ofCompleteMaps = new BitSet();

    private List<List<Integer>> teams = List.of();
    private long lastMomentMillis = NO_LAST_MOMENT;

    private int answeredCount;
    private int recordCount;
    private int givenUpCount;
    private boolean everyRegionWhole;
    private boolean anyLeftOut;
    private boolean isFollowed;
    private boolean ended;
    private boolean putOff;
    private volatile long positions = FeedEvent.UNCOUNTED;
    private volatile boolean hasNames;

    public TickResults(long tick, WantedQueries queries) {
        this.tick = tick;
        this.queries = queries;
        records = new long[queries.size()];
    }

    public long tick() {
        return tick;
    }

    /** See {@link FeedEvent#positions}. For any thread. */
    public long positions() {
        return positions;
    }

    /** Whether any vehicle may have a name, by the regions whose results are here. For any thread. */
    public boolean hasNames() {
        return hasNames;
    }

    public void noteNames() {
        hasNames = true;
    }

    public long[] queries() {
        return IntStream.range(0, queries.size()).mapToLong(queries::idAt).toArray();
    }

    /**
     * Its events would be late if it were ended after this time. Only before collecting begins.
     *
     * @param followed whether all of its streams were open when it closed, so that none is a subscriber's return
     */
    public void wantBy(long millis, boolean followed) {
        lastMomentMillis = millis;
        isFollowed = followed;
    }

    boolean isFollowed() {
        return isFollowed;
    }

    long lastMomentMillis() {
        return lastMomentMillis;
    }

    /** Names the servers of each team that does the tick, as far as this server knows. */
    void expect(List<List<Integer>> itsTeams) {
        teams = itsTeams;
    }

    /** Takes records that are each behind their length, as far as a zero. */
    void accept(Part.Label part, ByteReader in) {
        if (part.positions() != FeedEvent.UNCOUNTED) {
            positions = part.positions();
        }
        if (part.hasNames()) {
            noteNames();
        }
        arrays.add(in.array());
        long[] ids = new long[LOOKED_UP_TOGETHER];
        long[] found = new long[LOOKED_UP_TOGETHER];
        int[] places = new int[LOOKED_UP_TOGETHER];
        for (int length = ResultRun.readLength(in); length > 0; ) {
            int count = 0;
            for (; length > 0 && count < ids.length; length = ResultRun.readLength(in)) {
                int start = in.skip(length);
                ids[count] = new ByteReader(in.array(), start).id();
                found[count++] = inLastArray(start, length);
            }
            queries.placesOf(ids, count, places);
            for (int i = 0; i < count; i++) {
                add(places[i], found[i]);
            }
        }
        Search search = searches.computeIfAbsent(part.search(), _ -> new Search(part.origin()));
        search.parts.set(part.index());
        search.last = part.last() ? part : search.last;
        if (search.isAllHere()) {
            Part.Label last = Objects.requireNonNull(search.last);
            if (isLastOf(completeRegions, last) || (last.search() == Part.SILENCE)) {
                ofCompleteMaps.or(Objects.requireNonNull(completeRegions.get(last.coverage())));
            }
            everyRegionWhole |= last.whole() && !last.leavesOut() && isLastOf(wholeRegions, last);
            anyLeftOut |= last.leavesOut();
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

    /** Takes a {@link ResultCodec} record. */
    public void add(byte[] array, int start, int length) {
        arrays.add(array);
        add(queries.placeOf(new ByteReader(array, start).id()), inLastArray(start, length));
    }

    private long inLastArray(int start, int length) {
        return ((long) arrays.size() << LENGTH_BITS | length) << Integer.SIZE | start;
    }

    private byte[] arrayOf(long record) {
        return arrays.get((int) (record >>> (Integer.SIZE + LENGTH_BITS)) - 1);
    }

    private static int lengthOf(long record) {
        return (int) (record >>> Integer.SIZE) & ((1 << LENGTH_BITS) - 1);
    }

    /** One that a region gave up yields to a best effort, and that to an exact one. */
    private void add(int place, long record) {
        if (place == WantedQueries.NO_PLACE || answered.get(place)) {
            return;
        }
        boolean certain = ResultCodec.statusOf(arrayOf(record), (int) record) != Status.INCOMPLETE;
        boolean givenUp = !certain && !ResultCodec.hasRider(arrayOf(record), (int) record);
        // In a healthy tick the counts say that it has none, which saves a cache miss.
        if (recordCount == answeredCount || records[place] == 0) {
            recordCount++;
        } else if (givenUp) {
            return;
        } else if (!ResultCodec.hasRider(arrayOf(records[place]), (int) records[place])) {
            givenUpCount--;
        }
        records[place] = record;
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

    /** Ends it without making the missing results final. They may be had in a moment, by asking again. */
    public void putOff() {
        putOff = true;
    }

    public boolean isPutOff() {
        return putOff;
    }

    boolean hasEnded() {
        return ended || putOff;
    }

    /** Whether the tick is known to have been searched, and some of what was found is not here. */
    boolean lacksParts() {
        return !searches.isEmpty() && !isFull();
    }

    /** Whether every query has been answered, or given up by every team, or has a rider that no region holds. */
    boolean isFull() {
        if (teams.size() <= 1) {
            return !ofCompleteMaps.isEmpty() || recordCount == queries.size();
        }
        return isCertain() || teams.stream().allMatch(team -> team.stream().anyMatch(ofCompleteMaps::get));
    }

    /** Whether no other search can have anything better for any query. */
    boolean isCertain() {
        return answeredCount == (everyRegionWhole ? recordCount : queries.size());
    }

    boolean hasGivenUp() {
        return givenUpCount > 0 || (anyLeftOut && !everyRegionWhole && recordCount < queries.size());
    }

    long[] openQueries() {
        long[] open = new long[queries.size() - answeredCount];
        for (int i = 0, place = -1; i < open.length; i++) {
            place = answered.nextClearBit(place + 1);
            open[i] = queries.idAt(place);
        }
        return open;
    }

    /** How many queries have results that nothing can improve on. */
    public int answeredCount() {
        return answeredCount;
    }

    public int openCount() {
        return queries.size() - answeredCount;
    }

    /** How many queries have nothing to show, though their riders may be live. */
    public int missingCount() {
        return givenUpCount + (everyRegionWhole ? 0 : queries.size() - recordCount);
    }

    public boolean isAnswered(int place) {
        return answered.get(place);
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
            size += records[place] == 0 ? ResultCodec.sizeOfEmpty(queries.idAt(place)) : lengthOf(records[place]);
        }
        ByteWriter out = ByteWriter.ofSize(size);
        int[] startsInEvent = new int[places.length];
        // Records lie in the order of their search. A short loop fetches each one's lines, so that their cache misses
        // overlap.
        for (int i = 0; i < places.length; i++) {
            startsInEvent[i] = touch(records[places[i]]);
        }
        for (int i = 0; i < places.length; i++) {
            int place = places[i];
            startsInEvent[i] = out.size();
            if (records[place] == 0) {
                ResultCodec.writeEmpty(queries.idAt(place), everyRegionWhole ? Status.NO_PATH : Status.INCOMPLETE, out);
            } else {
                out.raw(arrayOf(records[place]), (int) records[place], lengthOf(records[place]));
            }
        }
        return new PackedEvent(tick, deadlineMillis, out.toArray(), startsInEvent, started);
    }

    private int touch(long record) {
        if (record == 0) {
            return 0;
        }
        byte[] array = arrayOf(record);
        int start = (int) record;
        return array[start] + array[start + lengthOf(record) / 2] + array[start + lengthOf(record) - 1];
    }
}
