package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Fills the rows of a {@link FieldMemory}. Each hub of its sources gets a row of its distances to all of them, and one pass
 * over another junction's label then gives that junction's row.
 */
final class SourceHubs {
    /** Above every distance on the map. Two such add up within an int. */
    static final int FAR = 1 << 28;

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;

    /** A hub's row is named by its first cell. This is that of any hub that no source has, and the next is for work. */
    private static final int BLANK = 0;

    /** So many labels are fetched together, and still fit the nearest cache. */
    private static final int TOUCHED = 16;

    private static final int FILTER_WORDS = 512;

    private final HubLabels labels;
    private final int[] rowOfHub;
    private final IntArrayList hubs = new IntArrayList();

    /** A bit for the low bits of each hub that has a row. It stays in the nearest cache, which {@link #rowOfHub} does not. */
    private final long[] mayBeHub = new long[FILTER_WORDS];

    /** A junction is named by its handle, or by this and its rank if it is a hub that stands for its full label. */
    private final int byRank;

    /** By junction, {@link #base} more than its row's first cell in the memory. Anything less is left from another memory. */
    private final int[] rowOf;

    private int base;
    private int nextBase = 1;

    /** The memory's rows from this one on are still empty. */
    private int firstUnfilled;

    /** The labels of those rows. */
    private long[] unfilled = {};

    /** For each hub that a label may share with the sources, its distance above its row. */
    private long[] shared = {};

    private FieldMemory memory = new FieldMemory();
    private int[] cells = {};
    private int used;
    private int width;
    private long labelsRead;

    @SuppressWarnings("UnusedVariable") // Writing it keeps the compiler from dropping the reads that fetch labels.
    private long touched;

    SourceHubs(HubLabels labels) {
        this.labels = labels;
        byRank = labels.rankLimit();
        rowOfHub = new int[labels.rankLimit()];
        rowOf = new int[byRank + labels.fullCount()];
    }

    /** Call it again when the memory's sources have changed or its rows have been dropped. */
    void serve(FieldMemory next) {
        memory = next;
        used = 0;
        if (nextBase > 1 << 30) {
            Arrays.fill(rowOf, 0);
            nextBase = 1;
        }
        base = nextBase;
        for (int row = 0; row < next.rows; row++, nextBase += next.width) {
            rowOf[next.junctions[row]] = nextBase;
        }
        firstUnfilled = next.rows;
    }

    /** A junction's row in the memory, or a negative number. */
    int knownRow(int junction) {
        return rowOf[junction] - base;
    }

    /** A junction's row in the memory, which may be empty until {@link #fill}. */
    int row(int junction) {
        if (rowOf[junction] < base) {
            rowOf[junction] = base + memory.addRow(junction);
            nextBase += memory.width;
        }
        return knownRow(junction);
    }

    void fill() {
        if (firstUnfilled == memory.rows) {
            return;
        }
        if (used == 0) {
            spreadSources();
        }
        int count = 0;
        // A label that stands for others adds their rows, and those have a round of their own.
        while (firstUnfilled + count < memory.rows) {
            int from = count;
            count = memory.rows - firstUnfilled;
            unfilled = LongArrays.grow(unfilled, count);
            for (int i = from; i < count; i++) {
                int junction = memory.junctions[firstUnfilled + i];
                unfilled[i] = junction < byRank ? labels.ofHandle(junction) : labels.ofRank(junction - byRank);
            }
            memory.reserveCells();
            for (int done = from; done < count; done += TOUCHED) {
                fillFromLabels(done, Math.min(count, done + TOUCHED));
            }
        }
        for (int i = 0; i < count; i++) {
            inherit(unfilled[i], (firstUnfilled + i) * memory.width);
        }
        labelsRead += count;
        firstUnfilled = memory.rows;
    }

    private void fillFromLabels(int from, int to) {
        long words = 0;
        for (int i = from; i < to; i++) {
            words += labels.hub(unfilled[i], 0);
        }
        for (int i = from; i < to; i++) {
            words += labels.touch(unfilled[i]);
        }
        touched += words;
        for (int i = from; i < to; i++) {
            int end = listShared(unfilled[i]);
            for (int column = 0; column < width; column += INTS.length()) {
                IntVector.broadcast(INTS, FAR).intoArray(cells, width + column);
                meet(end, column);
            }
            System.arraycopy(cells, width, memory.cells, (firstUnfilled + i) * memory.width, memory.width);
            for (int hub = 0; standsForMore(unfilled[i], hub); hub++) {
                row(byRank + labels.hub(unfilled[i], hub));
            }
        }
    }

    private void spreadSources() {
        for (int i = 0; i < hubs.size(); i++) {
            rowOfHub[hubs.getInt(i)] = BLANK;
        }
        hubs.clear();
        Arrays.fill(mayBeHub, 0);
        width = INTS.loopBound(memory.width + INTS.length() - 1);
        newRow();
        newRow();
        for (int column = 0; column < memory.width; column++) {
            touched += labels.touch(labels.ofHandle(memory.sources[column]));
        }
        for (int column = 0; column < memory.width; column++) {
            long label = labels.ofHandle(memory.sources[column]);
            for (int i = 0; standsForMore(label, i); i++) {
                spread(labels.ofRank(labels.hub(label, i)), labels.distance(label, i), column);
            }
            spread(label, 0, column);
        }
        labelsRead += memory.width;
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
                mayBeHub[(int) entry >>> 6 & (FILTER_WORDS - 1)] |= 1L << entry;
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

    /** Returns the end of the list in {@link #shared}. Blank rows follow it, to make up a last group of four. */
    private int listShared(long label) {
        int size = HubLabels.size(label);
        if (shared.length < size + 4) {
            shared = new long[2 * size + 4];
        }
        long[] list = shared;
        long[] bits = mayBeHub;
        int end = 0;
        for (int i = 0; i < size; i++) {
            long entry = labels.entry(label, i);
            list[end] = entry;
            end += (int) (bits[(int) entry >>> 6 & (FILTER_WORDS - 1)] >>> entry) & 1;
        }
        for (int i = 0; i < end; i++) {
            list[i] = (long) length(list[i]) << Integer.SIZE | rowOfHub[(int) list[i]];
        }
        for (int i = 0; i < 3; i++) {
            list[end + i] = BLANK;
        }
        return end;
    }

    /** Four hubs at a time, through memory: the compiler may box a vector that is carried round a loop. */
    private void meet(int end, int column) {
        int[] all = cells;
        long[] list = shared;
        int sums = width + column;
        for (int i = 0; i < end; i += 4) {
            long a = list[i];
            long b = list[i + 1];
            long c = list[i + 2];
            long d = list[i + 3];
            IntVector viaA = IntVector.fromArray(INTS, all, (int) a + column).add((int) (a >>> Integer.SIZE));
            IntVector viaB = IntVector.fromArray(INTS, all, (int) b + column).add((int) (b >>> Integer.SIZE));
            IntVector viaC = IntVector.fromArray(INTS, all, (int) c + column).add((int) (c >>> Integer.SIZE));
            IntVector viaD = IntVector.fromArray(INTS, all, (int) d + column).add((int) (d >>> Integer.SIZE));
            viaA.min(viaB)
                    .min(viaC.min(viaD))
                    .min(IntVector.fromArray(INTS, all, sums))
                    .intoArray(all, sums);
        }
    }

    /** Takes the ways through the full labels that a label stands for. */
    private void inherit(long label, int row) {
        int[] rows = memory.cells;
        for (int i = 0; standsForMore(label, i); i++) {
            int above = knownRow(byRank + labels.hub(label, i));
            int length = length(labels.entry(label, i));
            for (int column = 0; column < memory.width; column++) {
                rows[row + column] = Math.min(rows[row + column], rows[above + column] + length);
            }
        }
    }

    /** A way that is cut down to {@link #FAR} is still longer than the shortest. */
    private static int length(long entry) {
        return Math.min((int) (entry >>> 32), FAR);
    }

    long labelsRead() {
        return labelsRead;
    }
}
