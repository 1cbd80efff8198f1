package io.tailwatch.paths;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;

/**
 * One tick's positions by slot, as bytes that never change and may lie on the heap or in a mapped file. A slot without a
 * position costs a bit and a half.
 *
 * <pre>
 * for each word of 64 slots   int64 a bit for each slot that has a position, int32 the positions in earlier words
 * one more such entry         zeros, which stand for all later slots
 * for each position           its {@link PointCode}, in order of slot
 * </pre>
 */
final class Column {
    private static final VarHandle LONG = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    static final Column EMPTY = new Column(new BitSet(), PointCode.covering(0, 0));

    private final PointCode code;
    private final int words;
    private final int size;
    private final ByteBuffer bytes;
    private final Runnable release;

    /** A column on the heap, to be {@link #fill filled} with a point for each of these slots before it is shared. */
    Column(BitSet slots, PointCode code) {
        long[] present = slots.toLongArray();
        this.code = code;
        words = present.length;
        size = slots.cardinality();
        bytes = ByteBuffer.allocate(codesStart() + size * code.bytes() + PointCode.SLACK);
        release = () -> {};
        for (int word = 0, earlier = 0; word < words; earlier += Long.bitCount(present[word++])) {
            LONG.set(bytes, word * ENTRY_BYTES, present[word]);
            INT.set(bytes, word * ENTRY_BYTES + Long.BYTES, earlier);
        }
    }

    private Column(Column onHeap, Scratch.Copy copy) {
        code = onHeap.code;
        words = onHeap.words;
        size = onHeap.size;
        bytes = copy.bytes();
        release = copy.release();
    }

    void fill(int[] slots, long[] points, int count) {
        for (int i = 0; i < count; i++) {
            int at = placeOf(slots[i]);
            LONG.set(bytes, at, (long) LONG.get(bytes, at) | code.encode(points[i]));
        }
    }

    /** An equal column in the scratch, or this one if the scratch declines. */
    Column movedTo(Scratch scratch) {
        Scratch.Copy copy = scratch.copy(bytes.array());
        return copy == null ? this : new Column(this, copy);
    }

    /** The column must not be read again. */
    void release() {
        release.run();
    }

    /** The slot's point, or {@code Point.NONE}. */
    long point(int slot) {
        return code.decode(codeOf(slot));
    }

    /** The same for {@code slots[from..from + count)}, into {@code points} from index {@code to}. */
    void points(int[] slots, int from, int count, long[] points, int to) {
        for (int i = 0; i < count; i++) {
            points[to + i] = code.decode(codeOf(slots[from + i]));
        }
    }

    /** No branch depends on what is read, so the cache misses of a loop over slots overlap. */
    long codeOf(int slot) {
        long present = (word(slot >>> 6) >>> slot) & 1;
        return (long) LONG.get(bytes, placeOf(slot)) & code.mask() & -present;
    }

    PointCode code() {
        return code;
    }

    /** A bit for each of the slots from {@code 64 * word} on that has a position. */
    long word(int word) {
        return (long) LONG.get(bytes, Math.min(word, words) * ENTRY_BYTES);
    }

    /** Sets the bit of every slot that has a position. */
    void addSlotsTo(long[] set) {
        for (int word = 0; word < words; word++) {
            set[word] |= (long) LONG.get(bytes, word * ENTRY_BYTES);
        }
    }

    int size() {
        return size;
    }

    long heapBytes() {
        return bytes.hasArray() ? bytes.capacity() : 0;
    }

    long scratchBytes() {
        return bytes.capacity() - heapBytes();
    }

    /** Where the slot's code is, or would be. */
    private int placeOf(int slot) {
        int entry = Math.min(slot >>> 6, words) * ENTRY_BYTES;
        int earlierInWord = Long.bitCount((long) LONG.get(bytes, entry) & ((1L << slot) - 1));
        return codesStart() + ((int) INT.get(bytes, entry + Long.BYTES) + earlierInWord) * code.bytes();
    }

    private int codesStart() {
        return (words + 1) * ENTRY_BYTES;
    }
}
