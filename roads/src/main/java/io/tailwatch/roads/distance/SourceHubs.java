package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

    /** Rows are named by their first cell. This is that of any hub that no source has, and the next is for work. */
    private static final int BLANK = 0;

    private final HubLabels labels;
    private final int[] rowOfHub;
    private final IntArrayList hubs = new IntArrayList();

    /** The label and then the row of each junction whose row is still empty. */
    private final LongArrayList unfilled = new LongArrayList();

    private FieldMemory memory = new FieldMemory();
    private int[] cells = {};
    private int used;
    private int width;
    private int labelsRead;

    @SuppressWarnings("UnusedVariable") // Writing it keeps the compiler from dropping the reads that fetch labels.
    private long touched;

    SourceHubs(HubLabels labels) {
        this.labels = labels;
        rowOfHub = new int[labels.rankLimit()];
    }

    void serve(FieldMemory next) {
        memory = next;
        used = 0;
        labelsRead = 0;
    }

    /** A junction's row in the memory, which may be empty until {@link #fill}. */
    int row(int junction) {
        int row = memory.rowOf(junction);
        return row == FieldMemory.NO_ROW ? addRow(junction) : row;
    }

    private int addRow(int junction) {
        int row = memory.addRow(junction);
        unfilled.add(junction < 0 ? labels.ofRank(~junction) : labels.ofHandle(junction));
        unfilled.add(row);
        return row;
    }

    void fill() {
        if (unfilled.isEmpty()) {
            return;
        }
        if (used == 0) {
            spreadSources();
        }
        long words = 0;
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
                IntVector.broadcast(INTS, FAR).intoArray(cells, width + column);
                meet(unfilled.getLong(i), column);
            }
            System.arraycopy(cells, width, memory.cells, (int) unfilled.getLong(i + 1), memory.sources.size());
        }
        for (int i = 0; i < unfilled.size(); i += 2) {
            inherit(unfilled.getLong(i), (int) unfilled.getLong(i + 1));
        }
        labelsRead += unfilled.size() / 2;
        unfilled.clear();
    }

    private void spreadSources() {
        for (int i = 0; i < hubs.size(); i++) {
            rowOfHub[hubs.getInt(i)] = BLANK;
        }
        hubs.clear();
        IntArrayList sources = memory.sources;
        width = INTS.loopBound(sources.size() + INTS.length() - 1);
        newRow();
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
        labelsRead += 2 * sources.size();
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

    /** Four hubs at a time, through memory: the compiler may box a vector that is carried round a loop. */
    private void meet(long label, int column) {
        int[] all = cells;
        int sums = width + column;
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
                    .min(IntVector.fromArray(INTS, all, sums))
                    .intoArray(all, sums);
        }
    }

    /** Takes the ways through the full labels that a label stands for. */
    private void inherit(long label, int row) {
        int[] rows = memory.cells;
        for (int i = 0; standsForMore(label, i); i++) {
            int above = memory.rowOf(~labels.hub(label, i));
            int length = length(labels.entry(label, i));
            for (int column = 0; column < memory.sources.size(); column++) {
                rows[row + column] = Math.min(rows[row + column], rows[above + column] + length);
            }
        }
    }

    /** A way that is cut down to {@link #FAR} is still longer than the shortest. */
    private static int length(long entry) {
        return Math.min((int) (entry >>> 32), FAR);
    }

    int labelsRead() {
        return labelsRead;
    }
}
