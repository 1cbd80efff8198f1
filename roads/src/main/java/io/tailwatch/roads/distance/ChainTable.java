package io.tailwatch.roads.distance;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.tailwatch.roads.Point;
import java.lang.foreign.MemorySegment;

/**
 * Two longs an edge. Its <em>ends</em> are the {@link Tiles#handle}s of its chain's first and last junctions, and
 * name the chain. Its <em>span</em> is {@link Chains#startOf} and the chain's length.
 */
final class ChainTable implements ChainBounds {
    private static final long RECORD = 2 * Long.BYTES;

    private final MemorySegment records;

    ChainTable(MemorySegment records) {
        this.records = records;
    }

    static void write(Chains chains, Tiles tiles, Store store) {
        MemorySegment records = store.allocate(Section.CHAINS, chains.edgeCount() * RECORD);
        for (int edge = 0; edge < chains.edgeCount(); edge++) {
            int chain = chains.chainOf(edge);
            long ends = pack(tiles.handle(chains.first(chain)), tiles.handle(chains.last(chain)));
            records.set(JAVA_LONG_UNALIGNED, edge * RECORD, ends);
            records.set(
                    JAVA_LONG_UNALIGNED, edge * RECORD + Long.BYTES, pack(chains.startOf(edge), chains.length(chain)));
        }
    }

    static long pack(int high, int low) {
        return (long) high << 32 | Integer.toUnsignedLong(low);
    }

    long ends(int edge) {
        return records.get(JAVA_LONG_UNALIGNED, edge * RECORD);
    }

    long span(int edge) {
        return records.get(JAVA_LONG_UNALIGNED, edge * RECORD + Long.BYTES);
    }

    @Override
    public long atMost(long point, long other) {
        long ends = ends(Point.edge(point));
        long span = span(Point.edge(point));
        long otherEnds = ends(Point.edge(other));
        long otherSpan = span(Point.edge(other));
        long x = toFirst(span, point);
        long y = toFirst(otherSpan, other);
        long restX = length(span) - x;
        long restY = length(otherSpan) - y;
        long firsts = unlessSame(first(ends), first(otherEnds));
        long lasts = unlessSame(last(ends), last(otherEnds));
        long straight = Math.min(firsts + x + y, lasts + restX + restY);
        long across = Math.min(
                unlessSame(first(ends), last(otherEnds)) + x + restY,
                unlessSame(last(ends), first(otherEnds)) + restX + y);
        return Math.min(Math.min(straight, across), (firsts | lasts) + Math.abs(x - y));
    }

    /** Zero for one junction twice, and otherwise more than any distance. A branch would often be mispredicted. */
    private static long unlessSame(int junction, int other) {
        return -(long) (junction ^ other) >> 63 & Envelopes.UNREACHED;
    }

    @Override
    public long chainOf(long point) {
        return ends(Point.edge(point));
    }

    @Override
    public long depth(long point) {
        long span = span(Point.edge(point));
        long along = toFirst(span, point);
        return Math.min(along, length(span) - along);
    }

    static int first(long ends) {
        return (int) (ends >> 32);
    }

    static int last(long ends) {
        return (int) ends;
    }

    /** How far along its chain a point lies. */
    static long toFirst(long span, long point) {
        return Math.abs((int) (span >> 32) + Point.offset(point));
    }

    static long length(long span) {
        return (int) span;
    }
}
