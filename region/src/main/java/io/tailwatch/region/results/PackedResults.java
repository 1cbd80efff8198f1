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
 * Results that can be found by query id without being decoded: {@link ResultCodec} records, then a half-empty hash
 * table with linear probing, then its number of slots. A slot is 0, or else this little-endian int64:
 *
 * <pre>
 * 32 bits where the record starts | 16 bits of its id's hash | 16 bits its length
 * </pre>
 *
 * @param bytes on the heap or in a mapped file
 */
record PackedResults(Scratch.Copy bytes) {
    private static final int USUAL_RECORD_BYTES = 144;
    private static final int FIXED_BYTES = 512;
    private static final long HASH_BITS = 0xFFFF_0000L;

    static PackedResults of(List<Result> results) {
        long[] slots = new long[2 * results.size() + 1];
        ByteWriter records = new ByteWriter(USUAL_RECORD_BYTES * results.size());
        for (Result result : results) {
            long start = records.size();
            ResultCodec.write(result, records);
            long hash = HashCommon.murmurHash3(result.query());
            int slot = home(hash, slots.length);
            while (slots[slot] != 0) {
                slot = next(slot, slots.length);
            }
            slots[slot] = start << Integer.SIZE | (hash & HASH_BITS) | (records.size() - start);
        }
        byte[] whole = Arrays.copyOf(records.array(), records.size() + (slots.length + 1) * Long.BYTES);
        ByteBuffer table = ByteBuffer.wrap(whole).position(records.size()).order(ByteOrder.LITTLE_ENDIAN);
        table.asLongBuffer().put(slots).put(slots.length);
        return new PackedResults(new HeapBytes(whole));
    }

    private static int home(long hash, int slots) {
        return (int) (((hash >>> Integer.SIZE) * slots) >>> Integer.SIZE);
    }

    private static int next(int slot, int slots) {
        return slot + 1 == slots ? 0 : slot + 1;
    }

    /** Which of a search's parts has the query, by other bits of its hash. */
    static int partOf(long id, int parts) {
        return (char) HashCommon.murmurHash3(id) * parts / (1 << Character.SIZE);
    }

    /** Copies out the records of the wanted queries, each behind its length. */
    void select(long[] wanted, Part.Label label, ByteWriter out) {
        int slots = (int) bytes.longAt(bytes.length() - Long.BYTES);
        int table = bytes.length() - (slots + 1) * Long.BYTES;
        for (long id : wanted) {
            if (partOf(id, label.count()) != label.index()) {
                continue;
            }
            long hash = HashCommon.murmurHash3(id);
            long entry;
            for (int slot = home(hash, slots);
                    (entry = bytes.longAt(table + slot * Long.BYTES)) != 0;
                    slot = next(slot, slots)) {
                if (((entry ^ hash) & HASH_BITS) == 0) {
                    byte[] record = new byte[(char) entry];
                    bytes.read((int) (entry >>> Integer.SIZE), record, 0, record.length);
                    if (ResultCodec.queryOf(record) == id) {
                        out.block(record);
                        break;
                    }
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
