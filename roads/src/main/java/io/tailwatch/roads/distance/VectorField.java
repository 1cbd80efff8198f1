package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * A path's chains end at about a dozen junctions, its <em>sources</em>. Each source gets a column, and each of their
 * hubs a row of its distances to all of them. One pass over another junction's label then gives that junction's row,
 * which is kept for the next path that comes near it.
 */
final class VectorField implements Field {
    /** Above every distance on the map. Two such add up within an int. */
    static final int FAR = 1 << 28;

    /** The hubs' rows grow with the square of a path's length. */
    static final int MOST_TICKS = 256;

    /** The junctions' rows are dropped when they take more than this: 16 MB. */
    private static final int MOST_CELLS = 1 << 22;

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final int USUAL_JUNCTIONS = 512;

    /** The row of a hub that no source has. Rows are named by their first cell. */
    private static final int BLANK = 0;

    private final ChainTable chains;
    private final HubLabels labels;
    private final int[] rowOfHub;
    private final IntArrayList hubs = new IntArrayList();
    private final IntArrayList sources = new IntArrayList();

    /** By handle, or by the complement of the rank for a hub that stands for its full label. */
    private final Int2IntOpenHashMap rowOfJunction = new Int2IntOpenHashMap(USUAL_JUNCTIONS, 0.5f);

    /** The label and then the row of each junction whose row is still empty. */
    private final LongArrayList unfilled = new LongArrayList();

    private int[] cells = {};
    private int used;
    private int usedByHubs;
    private int width;
    private int labelsRead;

    // By tick: the path's chain, its ways to that chain's ends, and the ends' columns; then the other path's rows.
    private final long[] ends;
    private final int[] toFirst;
    private final int[] toLast;
    private final int[] firstColumn;
    private final int[] lastColumn;
    private final int[] firstRow;
    private final int[] lastRow;

    @SuppressWarnings("UnusedVariable") // Writing it keeps the compiler from dropping the reads that fetch labels.
    private long touched;

    VectorField(ChainTable chains, HubLabels labels, int ticks) {
        this.chains = chains;
        this.labels = labels;
        rowOfHub = new int[labels.rankLimit()];
        ends = new long[ticks];
        toFirst = new int[ticks];
        toLast = new int[ticks];
        firstColumn = new int[ticks];
        lastColumn = new int[ticks];
        firstRow = new int[ticks];
        lastRow = new int[ticks];
    }

    @Override
    public void centreOn(long[] path) {
        forget();
        for (int i = 0; i < path.length; i++) {
            ends[i] = chains.ends(Point.edge(path[i]));
            long span = chains.span(Point.edge(path[i]));
            toFirst[i] = (int) ChainTable.toFirst(span, path[i]);
            toLast[i] = (int) ChainTable.length(span) - toFirst[i];
            boolean stays = i > 0 && ends[i] == ends[i - 1];
            firstColumn[i] = stays ? firstColumn[i - 1] : column(ChainTable.first(ends[i]));
            lastColumn[i] = stays ? lastColumn[i - 1] : column(ChainTable.last(ends[i]));
        }
        width = INTS.loopBound(sources.size() + INTS.length() - 1);
        newRow();
        for (int column = 0; column < sources.size(); column++) {
            touched += labels.touch(labels.ofHandle(sources.getInt(column)));
        }
        for (int column = 0; column < sources.size(); column++) {
            long label = labels.ofHandle(sources.getInt(column));
            for (int i = 0; standsForMore(label, i); i++) {
                spread(labels.ofRank(labels.hub(label, i)), labels.distance(label, i), column);
            }
            spread(label, 0, column);
        }
        usedByHubs = used;
        labelsRead = sources.size();
    }

    private void forget() {
        for (int i = 0; i < hubs.size(); i++) {
            rowOfHub[hubs.getInt(i)] = BLANK;
        }
        hubs.clear();
        sources.clear();
        rowOfJunction.clear();
        rowOfJunction.trim(2 * USUAL_JUNCTIONS);
        used = 0;
    }

    private int column(int handle) {
        int column = sources.lastIndexOf(handle);
        if (column < 0) {
            sources.add(handle);
        }
        return column < 0 ? sources.size() - 1 : column;
    }

    /** A label that is not full starts with hubs that have full ones, and ends with its own junction. */
    private boolean standsForMore(long label, int index) {
        return !HubLabels.isFull(label) && labels.hub(label, index) < labels.fullCount();
    }

    private void spread(long label, long distance, int column) {
        for (int i = 0, size = HubLabels.size(label); i < size; i++) {
            long entry = labels.entry(label, i);
            int row = rowOfHub[(int) entry];
            if (row == BLANK) {
                row = newRow();
                rowOfHub[(int) entry] = row;
                hubs.add((int) entry);
            }
            cells[row + column] = (int) Math.min(cells[row + column], distance + (entry >>> 32));
        }
    }

    private int newRow() {
        if (used + width > cells.length) {
            cells = IntArrays.grow(cells, used + width);
        }
        for (int at = used; at < used + width; at += INTS.length()) {
            IntVector.broadcast(INTS, FAR).intoArray(cells, at);
        }
        used += width;
        return used - width;
    }

    @Override
    public long sum(long[] other, int from, int to) {
        if (used - usedByHubs > MOST_CELLS) {
            rowOfJunction.clear();
            used = usedByHubs;
        }
        findRows(other, from, to);
        long sum = 0;
        for (int start = from, end = from; start < to; start = end) {
            int edge = Point.edge(other[start]);
            long span = chains.span(edge);
            boolean sameChain = chains.ends(edge) == ends[start];
            long length = ChainTable.length(span);
            long firstToFirst = cells[firstRow[start] + firstColumn[start]];
            long lastToFirst = cells[firstRow[start] + lastColumn[start]];
            long firstToLast = cells[lastRow[start] + firstColumn[start]];
            long lastToLast = cells[lastRow[start] + lastColumn[start]];
            for (; end < to && Point.edge(other[end]) == edge && ends[end] == ends[start]; end++) {
                long along = ChainTable.toFirst(span, other[end]);
                long viaFirst = toFirst[end] + Math.min(firstToFirst + along, firstToLast + length - along);
                long viaLast = toLast[end] + Math.min(lastToFirst + along, lastToLast + length - along);
                long direct = sameChain ? Math.abs(along - toFirst[end]) : Long.MAX_VALUE;
                sum += Math.min(direct, Math.min(viaFirst, viaLast));
            }
        }
        return sum;
    }

    /** Each loop takes one step towards the labels for all of them, so that their cache misses overlap. */
    private void findRows(long[] other, int from, int to) {
        long words = 0;
        for (int i = from; i < to; i++) {
            words += chains.ends(Point.edge(other[i]));
        }
        for (int i = from; i < to; i++) {
            if (i > from && Point.edge(other[i]) == Point.edge(other[i - 1])) {
                firstRow[i] = firstRow[i - 1];
                lastRow[i] = lastRow[i - 1];
            } else {
                long otherEnds = chains.ends(Point.edge(other[i]));
                firstRow[i] = row(ChainTable.first(otherEnds));
                lastRow[i] = row(ChainTable.last(otherEnds));
            }
        }
        for (int i = 0; i < unfilled.size(); i += 2) {
            long label = unfilled.getLong(i);
            words += labels.touch(label);
            for (int hub = 0; standsForMore(label, hub); hub++) {
                row(~labels.hub(label, hub));
            }
        }
        touched += words;
        for (int i = 0; i < unfilled.size(); i += 2) {
            for (int column = 0; column < width; column += INTS.length()) {
                meet(unfilled.getLong(i), (int) unfilled.getLong(i + 1), column);
            }
        }
        for (int i = 0; i < unfilled.size(); i += 2) {
            inherit(unfilled.getLong(i), (int) unfilled.getLong(i + 1));
        }
        labelsRead += unfilled.size() / 2;
        unfilled.clear();
    }

    private int row(int junction) {
        int row = rowOfJunction.get(junction);
        if (row == BLANK) {
            row = newRow();
            rowOfJunction.put(junction, row);
            unfilled.add(junction < 0 ? labels.ofRank(~junction) : labels.ofHandle(junction));
            unfilled.add(row);
        }
        return row;
    }

    /** Four hubs at a time, through memory: the compiler may box a vector that is carried round a loop. */
    private void meet(long label, int row, int column) {
        int[] all = cells;
        int last = HubLabels.size(label) - 1;
        for (int i = 0; i <= last; i += 4) {
            long a = labels.entry(label, i);
            long b = labels.entry(label, Math.min(i + 1, last));
            long c = labels.entry(label, Math.min(i + 2, last));
            long d = labels.entry(label, Math.min(i + 3, last));
            IntVector viaA =
                    IntVector.fromArray(INTS, all, rowOfHub[(int) a] + column).add(length(a));
            IntVector viaB =
                    IntVector.fromArray(INTS, all, rowOfHub[(int) b] + column).add(length(b));
            IntVector viaC =
                    IntVector.fromArray(INTS, all, rowOfHub[(int) c] + column).add(length(c));
            IntVector viaD =
                    IntVector.fromArray(INTS, all, rowOfHub[(int) d] + column).add(length(d));
            viaA.min(viaB)
                    .min(viaC.min(viaD))
                    .min(IntVector.fromArray(INTS, all, row + column))
                    .intoArray(all, row + column);
        }
    }

    /** Takes the ways through the full labels that a label stands for. */
    private void inherit(long label, int row) {
        for (int i = 0; standsForMore(label, i); i++) {
            int above = rowOfJunction.get(~labels.hub(label, i));
            int length = length(labels.entry(label, i));
            for (int column = 0; column < width; column += INTS.length()) {
                IntVector.fromArray(INTS, cells, above + column)
                        .add(length)
                        .min(IntVector.fromArray(INTS, cells, row + column))
                        .intoArray(cells, row + column);
            }
        }
    }

    /** A way that is cut down to {@link #FAR} is still longer than the shortest. */
    private static int length(long entry) {
        return Math.min((int) (entry >>> 32), FAR);
    }

    @Override
    public int labelsRead() {
        return labelsRead;
    }
}
