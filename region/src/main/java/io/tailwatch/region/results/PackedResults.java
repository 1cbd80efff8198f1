package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import io.tailwatch.paths.HeapBytes;
import io.tailwatch.paths.Scratch;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Results that can be found without being decoded: {@link ResultCodec} records, then a half-empty
 * hash table with linear probing, then its number of slots. A slot is 0, or else this little-endian int64:
 *
 * <pre>
 * 32 bits where the record starts | 16 bits of its query's key | 16 bits its length
 * </pre>
 *
 * @param bytes on the heap or in a mapped file
 */
record PackedResults(Scratch.Copy bytes) {
    private static final int USUAL_RECORD_BYTES = 144;
    private static final int FIXED_BYTES = 512;

    /** Gateways ask by key, which halves a request. They ignore the rare record of another query with the same key. */
    static int keyOf(long query) {
        return (int) HashCommon.murmurHash3(query) & Integer.MAX_VALUE;
    }

    static PackedResults of(List<Result> results) {
        long[] slots = new long[2 * results.size() + 1];
        ByteWriter records = new ByteWriter(USUAL_RECORD_BYTES * results.size());
        for (Result result : results) {
            long start = records.size();
            ResultCodec.write(result, records);
            int key = keyOf(result.query());
            int slot = home(key, slots.length);
            while (slots[slot] != 0) {
                slot = next(slot, slots.length);
            }
            slots[slot] = start << Integer.SIZE | (long) (char) key << Character.SIZE | (records.size() - start);
        }
        byte[] whole = Arrays.copyOf(records.array(), records.size() + (slots.length + 1) * Long.BYTES);
        ByteBuffer table = ByteBuffer.wrap(whole).position(records.size()).order(ByteOrder.LITTLE_ENDIAN);
        table.asLongBuffer().put(slots).put(slots.length);
        return new PackedResults(new HeapBytes(whole));
    }

    private static int home(int key, int slots) {
        return (int) (((long) key * slots) >>> (Integer.SIZE - 1));
    }

    private static int next(int slot, int slots) {
        return slot + 1 == slots ? 0 : slot + 1;
    }

    /** Copies out the records with these keys, each behind its length. */
    void select(int[] keys, ByteWriter out) {
        int slots = (int) bytes.longAt(bytes.length() - Long.BYTES);
        int table = bytes.length() - (slots + 1) * Long.BYTES;
        for (int key : keys) {
            long entry;
            for (int at = home(key, slots);
                    (entry = bytes.longAt(table + at * Long.BYTES)) != 0;
                    at = next(at, slots)) {
                if ((char) (entry >>> Character.SIZE) == (char) key) {
                    int length = (char) entry;
                    int start = out.unsigned(length).extend(length);
                    bytes.read((int) (entry >>> Integer.SIZE), out.array(), start, length);
                }
            }
        }
    }

    /** Not a copy, if they are on the heap. */
    byte[] toArray() {
        if (bytes instanceof HeapBytes heap) {
            return heap.array();
        }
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
