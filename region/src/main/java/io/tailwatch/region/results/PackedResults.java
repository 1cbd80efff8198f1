package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import io.tailwatch.paths.store.HeapBytes;
import io.tailwatch.paths.store.Scratch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Results that can be found without being decoded: a head that is the caller's, {@link ResultCodec} records, a
 * half-empty hash table with linear probing, and its number of slots. A slot is 0, or else this little-endian int64:
 *
 * <pre>
 * 32 bits where the record starts | 16 bits of its query's key | 16 bits its length
 * </pre>
 *
 * @param bytes on the heap or in a mapped file
 */
record PackedResults(Scratch.Copy bytes) {
    private static final int FIXED_BYTES = 512;

    /** Gateways ask by key, which halves a request. They ignore the rare record of another query with the same key. */
    static int keyOf(long query) {
        return (int) HashCommon.murmurHash3(query) & Integer.MAX_VALUE;
    }

    static PackedResults of(byte[] head, List<Result> results) {
        long[] slots = new long[2 * results.size() + 1];
        int tableBytes = (slots.length + 1) * Long.BYTES;
        int size = head.length + tableBytes;
        for (Result result : results) {
            size += ResultCodec.sizeOf(result);
        }
        ByteWriter out = ByteWriter.ofSize(size).raw(head, 0, head.length);
        for (Result result : results) {
            long start = out.size();
            ResultCodec.write(result, out);
            int key = keyOf(result.query());
            int slot = firstSlot(key, slots.length);
            while (slots[slot] != 0) {
                slot = next(slot, slots.length);
            }
            slots[slot] = start << Integer.SIZE | (long) (char) key << Character.SIZE | (out.size() - start);
        }
        int table = out.extend(tableBytes);
        ByteBuffer.wrap(out.array())
                .position(table)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .put(slots)
                .put(slots.length);
        return new PackedResults(new HeapBytes(out.toArray()));
    }

    private static int firstSlot(int key, int slots) {
        return (int) (((long) key * slots) >>> (Integer.SIZE - 1));
    }

    private static int next(int slot, int slots) {
        return slot + 1 == slots ? 0 : slot + 1;
    }

    /** Finds the records with these keys. */
    Selection select(int[] keys) {
        int slots = (int) bytes.longAt(bytes.length() - Long.BYTES);
        int table = bytes.length() - (slots + 1) * Long.BYTES;
        LongArrayList found = new LongArrayList(Math.min(keys.length, slots / 2));
        for (int key : keys) {
            long slot;
            for (int at = firstSlot(key, slots);
                    (slot = bytes.longAt(table + at * Long.BYTES)) != 0;
                    at = next(at, slots)) {
                if ((char) (slot >>> Character.SIZE) == (char) key) {
                    found.add(slot);
                }
            }
        }
        return new Selection(bytes, found);
    }

    Selection selectAll() {
        int slots = (int) bytes.longAt(bytes.length() - Long.BYTES);
        int table = bytes.length() - (slots + 1) * Long.BYTES;
        LongArrayList found = new LongArrayList(slots / 2);
        for (int at = 0; at < slots; at++) {
            long slot = bytes.longAt(table + at * Long.BYTES);
            if (slot != 0) {
                found.add(slot);
            }
        }
        return new Selection(bytes, found);
    }

    record Selection(Scratch.Copy bytes, LongArrayList slots) {
        /** How many bytes {@link #write} adds. */
        int size() {
            int size = 0;
            for (int i = 0; i < slots.size(); i++) {
                int length = (char) slots.getLong(i);
                size += ByteWriter.unsignedBytes(length) + length;
            }
            return size;
        }

        /** Copies out the records, each behind its length. */
        void write(ByteWriter out) {
            for (int i = 0; i < slots.size(); i++) {
                long slot = slots.getLong(i);
                int length = (char) slot;
                int start = out.unsigned(length).extend(length);
                bytes.read((int) (slot >>> Integer.SIZE), out.array(), start, length);
            }
        }
    }

    /** Not a copy, if they are on the heap. */
    byte[] toArray() {
        return bytes instanceof HeapBytes heap ? heap.array() : copy();
    }

    byte[] copy() {
        byte[] whole = new byte[bytes.length()];
        bytes.read(0, whole, 0, whole.length);
        return whole;
    }

    boolean isOnHeap() {
        return bytes instanceof HeapBytes;
    }

    long heapBytes() {
        return FIXED_BYTES + (isOnHeap() ? bytes.length() : 0L);
    }

    long fileBytes() {
        return isOnHeap() ? 0 : bytes.length();
    }
}
