package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * A path's chains end at about a dozen junctions, its <em>sources</em>. A way to any other point goes through one of those
 * and one end of that point's chain, unless the two share a chain. {@link SourceHubs} finds the distances between them.
 */
final class VectorField implements Field {
    /** The hubs' rows grow with the square of a path's length. */
    static final int MOST_TICKS = 256;

    /** The points whose rows are found together. */
    private static final int BATCH = 1024;

    // A memory's rows are dropped when they take more than 16 MB, or more than 4 MB between two paths.
    private static final int MOST_CELLS = 1 << 22;
    private static final int MOST_KEPT_CELLS = 1 << 20;

    private final ChainTable chains;
    private final SourceHubs hubs;
    private FieldMemory memory = new FieldMemory();

    // By tick: the path's chain, its ways to that chain's ends, and the ends' columns.
    private final long[] ends;
    private final int[] toFirst;
    private final int[] toLast;
    private final int[] firstColumn;
    private final int[] lastColumn;

    // By run of ticks on one chain: the tick after it, and the least, the most and the sum of their ways to its first
    // end.
    private final int[] runEnds;
    private final int[] leastToFirst;
    private final int[] mostToFirst;
    private final long[] sumToFirst;
    private int runs;

    // By other point: its chain, and the rows of that chain's ends.
    private final long[] otherEnds = new long[BATCH];
    private final long[] otherSpans = new long[BATCH];
    private final int[] firstRow = new int[BATCH];
    private final int[] lastRow = new int[BATCH];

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
        runEnds = new int[ticks];
        leastToFirst = new int[ticks];
        mostToFirst = new int[ticks];
        sumToFirst = new long[ticks];
    }

    @Override
    public void centreOn(long[] path, FieldMemory known) {
        memory = known;
        hubs.serve(known);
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
        if (known.size() > MOST_KEPT_CELLS || !findColumns(false)) {
            known.dropRows();
            known.sources.clear();
            findColumns(true);
        }
        touched += known.touch();
    }

    /** Says whether every source has one. */
    private boolean findColumns(boolean adding) {
        for (int i = 0; i < ends.length; i++) {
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
        IntArrayList sources = memory.sources;
        int column = sources.lastIndexOf(handle);
        return column < 0 && adding && sources.add(handle) ? sources.size() - 1 : column;
    }

    @Override
    public void fromEachTick(long[] others, int count, long[] sums) {
        int ticks = ends.length;
        for (int done = 0, size; done < count; done += size) {
            size = Math.min(BATCH / ticks, count - done);
            findRows(others, done * ticks, size * ticks);
            for (int i = 0; i < size; i++) {
                long sum = 0;
                for (int tick = 0, place = i * ticks; tick < ticks; tick++, place++) {
                    sum += distance(tick, others[done * ticks + place], place);
                }
                sums[done + i] = sum;
            }
        }
    }

    @Override
    public void fromTick(int tick, long[] points, int count, long[] distances) {
        for (int done = 0; done < count; done += BATCH) {
            int size = Math.min(BATCH, count - done);
            findRows(points, done, size);
            for (int i = 0; i < size; i++) {
                distances[done + i] = distance(tick, points[done + i], i);
            }
        }
    }

    /** For the point whose rows were found in this place. */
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
    public void fromAllTicks(long[] points, int count, long[] sums) {
        for (int done = 0; done < count; done += BATCH) {
            int size = Math.min(BATCH, count - done);
            findRows(points, done, size);
            for (int i = 0; i < size; i++) {
                sums[done + i] = sumTo(points[done + i], i);
            }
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

    /** Each loop takes one step towards the rows for all of the points, so that their cache misses overlap. */
    private void findRows(long[] points, int from, int count) {
        if (memory.size() > MOST_CELLS) {
            memory.dropRows();
        }
        for (int i = 0; i < count; i++) {
            otherEnds[i] = chains.ends(Point.edge(points[from + i]));
            otherSpans[i] = chains.span(Point.edge(points[from + i]));
        }
        for (int i = 0; i < count; i++) {
            boolean stays = i > 0 && otherEnds[i] == otherEnds[i - 1];
            firstRow[i] = stays ? firstRow[i - 1] : hubs.row(ChainTable.first(otherEnds[i]));
            lastRow[i] = stays ? lastRow[i - 1] : hubs.row(ChainTable.last(otherEnds[i]));
        }
        hubs.fill();
    }

    @Override
    public int labelsRead() {
        return hubs.labelsRead();
    }
}
