package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;
import java.util.Arrays;

/**
 * A path's chains end at about a dozen junctions, its <em>sources</em>. A way to any other point goes through one of those
 * and one end of that point's chain, unless the two share a chain. {@link SourceHubs} finds the distances between them.
 */
final class VectorField implements Field {
    /** The hubs' rows grow with the square of a path's length. */
    static final int MOST_TICKS = 256;

    // A memory's rows are dropped when they take more than 8 MB, or more than 4 MB between two paths.
    private static final int MOST_CELLS = 1 << 21;
    private static final int MOST_KEPT_CELLS = 1 << 20;

    private final ChainTable chains;
    private final SourceHubs hubs;
    private FieldMemory memory = new FieldMemory();

    private int ticks;

    // By tick: the path's chain, its ways to that chain's ends, and the ends' columns.
    private final long[] ends;
    private final int[] toFirst;
    private final int[] toLast;
    private final int[] firstColumn;
    private final int[] lastColumn;

    /** By tick, the tick after its run. */
    private final int[] runEndOf;

    // By run of ticks on one chain: the tick after it, and the least, most and sum of the ways to its first end.
    private final int[] runEnds;
    private final int[] leastToFirst;
    private final int[] mostToFirst;
    private final long[] sumToFirst;
    private int runs;

    // By found point: its chain and its span, and the rows of that chain's ends.
    private final long[] found = new long[BATCH];
    private final long[] otherEnds = new long[BATCH];
    private final long[] otherSpans = new long[BATCH];
    private final int[] firstRow = new int[BATCH];
    private final int[] lastRow = new int[BATCH];

    /** The found points that lack a row. */
    private final int[] lacking = new int[BATCH];

    /** For whole paths: where each stretch of points on one edge starts. Only that point is looked up. */
    private final int[] stretchStarts = new int[BATCH + 1];

    @SuppressWarnings("UnusedVariable") // Writing it keeps the compiler from dropping the reads that fetch rows.
    private int touched;

    VectorField(ChainTable chains, HubLabels labels, int ticks) {
        this.chains = chains;
        hubs = new SourceHubs(labels);
        ends = new long[ticks];
        toFirst = new int[ticks];
        toLast = new int[ticks];
        firstColumn = new int[ticks];
        lastColumn = new int[ticks];
        runEndOf = new int[ticks];
        runEnds = new int[ticks];
        leastToFirst = new int[ticks];
        mostToFirst = new int[ticks];
        sumToFirst = new long[ticks];
    }

    @Override
    public void centreOn(long[] path, FieldMemory known) {
        memory = known;
        ticks = path.length;
        runs = 0;
        for (int i = 0; i < path.length; i++) {
            ends[i] = chains.ends(Point.edge(path[i]));
            long span = chains.span(Point.edge(path[i]));
            toFirst[i] = (int) ChainTable.toFirst(span, path[i]);
            toLast[i] = (int) ChainTable.length(span) - toFirst[i];
            if (i == 0 || ends[i] != ends[i - 1]) {
                leastToFirst[runs] = toFirst[i];
                mostToFirst[runs] = toFirst[i];
                sumToFirst[runs++] = 0;
            }
            runEnds[runs - 1] = i + 1;
            leastToFirst[runs - 1] = Math.min(leastToFirst[runs - 1], toFirst[i]);
            mostToFirst[runs - 1] = Math.max(mostToFirst[runs - 1], toFirst[i]);
            sumToFirst[runs - 1] += toFirst[i];
        }
        for (int run = 0, tick = 0; run < runs; tick = runEnds[run++]) {
            Arrays.fill(runEndOf, tick, runEnds[run], runEnds[run]);
        }
        if (known.size() > MOST_KEPT_CELLS || !findColumns(false)) {
            known.dropRows();
            known.width = 0;
            findColumns(true);
        }
        touched += known.touch();
        hubs.serve(known);
    }

    /** Says whether every source has one. */
    private boolean findColumns(boolean adding) {
        for (int i = 0; i < ticks; i++) {
            boolean stays = i > 0 && ends[i] == ends[i - 1];
            firstColumn[i] = stays ? firstColumn[i - 1] : column(ChainTable.first(ends[i]), adding);
            lastColumn[i] = stays ? lastColumn[i - 1] : column(ChainTable.last(ends[i]), adding);
            if ((firstColumn[i] | lastColumn[i]) < 0) {
                return false;
            }
        }
        return true;
    }

    private int column(int handle, boolean adding) {
        int column = memory.columnOf(handle);
        return column < 0 && adding ? memory.addSource(handle) : column;
    }

    @Override
    public void fromEachTick(long[] others, int count, long[] sums) {
        for (int done = 0, size; done < count; done += size) {
            size = Math.min(BATCH / ticks, count - done);
            int stretches = findStretches(others, done * ticks, size);
            findRows(stretches);
            for (int i = done, stretch = 0; i < done + size; i++) {
                long sum = 0;
                for (; stretchStarts[stretch] < (i + 1) * ticks; stretch++) {
                    sum += sumOver(stretch, others, i * ticks);
                }
                sums[i] = sum;
            }
        }
    }

    private int findStretches(long[] points, int from, int paths) {
        int count = 0;
        for (int start = from; start < from + paths * ticks; start += ticks) {
            long edge = -1;
            for (int i = start; i < start + ticks; i++) {
                stretchStarts[count] = i;
                long next = points[i] >>> Integer.SIZE;
                // One if they differ. A branch here would often be mispredicted.
                count += (int) (((next - edge) | (edge - next)) >>> 63);
                edge = next;
            }
        }
        stretchStarts[count] = from + paths * ticks;
        for (int i = 0; i < count; i++) {
            found[i] = points[stretchStarts[i]];
        }
        return count;
    }

    /** While the path stays on one chain too, the four distances between the chains' ends stay the same. */
    private long sumOver(int stretch, long[] points, int pathStart) {
        int[] cells = memory.cells;
        int start = (int) (otherSpans[stretch] >> Integer.SIZE);
        int length = (int) ChainTable.length(otherSpans[stretch]);
        int first = firstRow[stretch];
        int last = lastRow[stretch];
        long sum = 0;
        for (int tick = stretchStarts[stretch] - pathStart, end = stretchStarts[stretch + 1] - pathStart;
                tick < end; ) {
            int until = Math.min(end, runEndOf[tick]);
            int firstToFirst = cells[first + firstColumn[tick]];
            int firstToLast = cells[last + firstColumn[tick]] + length;
            int lastToFirst = cells[first + lastColumn[tick]];
            int lastToLast = cells[last + lastColumn[tick]] + length;
            int ownLength = toFirst[tick] + toLast[tick];
            int apart = ends[tick] == otherEnds[stretch] ? 0 : Integer.MAX_VALUE;
            do {
                int own = toFirst[tick];
                int along = Math.abs(start + Point.offset(points[pathStart + tick]));
                int viaFirst = own + Math.min(firstToFirst + along, firstToLast - along);
                int viaLast = ownLength - own + Math.min(lastToFirst + along, lastToLast - along);
                sum += Math.min(Math.min(viaFirst, viaLast), Math.abs(along - own) | apart);
            } while (++tick < until);
        }
        return sum;
    }

    @Override
    public void find(long[] points, int count) {
        System.arraycopy(points, 0, found, 0, count);
        findRows(count);
    }

    @Override
    public void fromTick(int tick, int first, int count, long[] distances) {
        for (int i = 0; i < count; i++) {
            distances[i] = distance(tick, found[first + i], first + i);
        }
    }

    /** To a point on the same edge as the one that was found in this place. */
    private int distance(int tick, long point, int place) {
        int[] cells = memory.cells;
        int along = (int) ChainTable.toFirst(otherSpans[place], point);
        int rest = (int) ChainTable.length(otherSpans[place]) - along;
        int first = firstRow[place];
        int last = lastRow[place];
        int viaFirst = Math.min(cells[first + firstColumn[tick]] + along, cells[last + firstColumn[tick]] + rest);
        int viaLast = Math.min(cells[first + lastColumn[tick]] + along, cells[last + lastColumn[tick]] + rest);
        return shortest(tick, viaFirst, viaLast, otherEnds[place], along);
    }

    private int shortest(int tick, int fromFirst, int fromLast, long chain, int along) {
        int round = Math.min(toFirst[tick] + fromFirst, toLast[tick] + fromLast);
        return ends[tick] == chain ? Math.min(round, Math.abs(along - toFirst[tick])) : round;
    }

    @Override
    public void fromAllTicks(int count, long[] sums) {
        for (int i = 0; i < count; i++) {
            sums[i] = sumTo(found[i], i);
        }
    }

    /** Mostly all of a run's ticks go through the same end of their chain. */
    private long sumTo(long point, int place) {
        int[] cells = memory.cells;
        int along = (int) ChainTable.toFirst(otherSpans[place], point);
        int rest = (int) ChainTable.length(otherSpans[place]) - along;
        int first = firstRow[place];
        int last = lastRow[place];
        long sum = 0;
        for (int run = 0, tick = 0; run < runs; tick = runEnds[run++]) {
            int viaFirst = Math.min(cells[first + firstColumn[tick]] + along, cells[last + firstColumn[tick]] + rest);
            int viaLast = Math.min(cells[first + lastColumn[tick]] + along, cells[last + lastColumn[tick]] + rest);
            int round = toFirst[tick] + toLast[tick] + viaLast;
            boolean apart = ends[tick] != otherEnds[place];
            if (apart && viaFirst + mostToFirst[run] <= round - mostToFirst[run]) {
                sum += (long) (runEnds[run] - tick) * viaFirst + sumToFirst[run];
            } else if (apart && viaFirst + leastToFirst[run] >= round - leastToFirst[run]) {
                sum += (long) (runEnds[run] - tick) * round - sumToFirst[run];
            } else {
                for (; tick < runEnds[run]; tick++) {
                    sum += shortest(tick, viaFirst, viaLast, otherEnds[place], along);
                }
            }
        }
        return sum;
    }

    /** Each loop takes one step towards the rows for all of the found points, so that their cache misses overlap. */
    private void findRows(int count) {
        if (memory.size() > MOST_CELLS) {
            memory.dropRows();
            hubs.serve(memory);
        }
        for (int i = 0; i < count; i++) {
            otherEnds[i] = chains.ends(Point.edge(found[i]));
            otherSpans[i] = chains.span(Point.edge(found[i]));
        }
        int missing = 0;
        for (int i = 0; i < count; i++) {
            firstRow[i] = hubs.knownRow(ChainTable.first(otherEnds[i]));
            lastRow[i] = hubs.knownRow(ChainTable.last(otherEnds[i]));
            lacking[missing] = i;
            missing += (firstRow[i] | lastRow[i]) >>> 31;
        }
        for (int n = 0; n < missing; n++) {
            int i = lacking[n];
            firstRow[i] = hubs.row(ChainTable.first(otherEnds[i]));
            lastRow[i] = hubs.row(ChainTable.last(otherEnds[i]));
        }
        hubs.fill();
    }

    /** A hint is the two chains, and the distances from each end of the first to both ends of the second. */
    @Override
    public void hint(int tick, int place, long[] hints, int at) {
        int[] cells = memory.cells;
        hints[at] = ends[tick];
        hints[at + 1] = otherEnds[place];
        hints[at + 2] =
                ChainTable.pack(cells[firstRow[place] + firstColumn[tick]], cells[lastRow[place] + firstColumn[tick]]);
        hints[at + 3] =
                ChainTable.pack(cells[firstRow[place] + lastColumn[tick]], cells[lastRow[place] + lastColumn[tick]]);
    }

    @Override
    public long byHint(long point, long other, long[] hints, int at) {
        if (chains.chainOf(point) != hints[at] || chains.chainOf(other) != hints[at + 1]) {
            return -1;
        }
        long span = chains.span(Point.edge(point));
        long otherSpan = chains.span(Point.edge(other));
        long x = ChainTable.toFirst(span, point);
        long y = ChainTable.toFirst(otherSpan, other);
        long restY = ChainTable.length(otherSpan) - y;
        long viaFirst = Math.min(ChainTable.first(hints[at + 2]) + y, ChainTable.last(hints[at + 2]) + restY);
        long viaLast = Math.min(ChainTable.first(hints[at + 3]) + y, ChainTable.last(hints[at + 3]) + restY);
        long round = Math.min(x + viaFirst, ChainTable.length(span) - x + viaLast);
        return hints[at] == hints[at + 1] ? Math.min(round, Math.abs(x - y)) : round;
    }

    @Override
    public long labelsRead() {
        return hubs.labelsRead();
    }
}
