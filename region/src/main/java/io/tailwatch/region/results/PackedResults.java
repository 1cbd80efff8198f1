package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import io.tailwatch.paths.HeapBytes;
import io.tailwatch.paths.Scratch;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Results that can be found by query id without being decoded. The index is of little-endian int64s.
 *
 * <pre>
 * {@link ResultCodec} records, in any order | their ids, rising | for each id, its record's start and length | count
 * </pre>
 *
 * @param bytes on the heap or in a mapped file
 */
record PackedResults(Scratch.Copy bytes) {
    private static final int USUAL_RECORD_BYTES = 144;
    private static final int FIXED_BYTES = 512;

    /** Encodes the results in the order given, which is that of their memory. */
    static PackedResults of(List<Result> results) {
        long[] ids = new long[results.size()];
        long[] places = new long[ids.length];
        ByteWriter records = new ByteWriter(USUAL_RECORD_BYTES * ids.length);
        for (int i = 0; i < ids.length; i++) {
            long start = records.size();
            ids[i] = results.get(i).query();
            ResultCodec.write(results.get(i), records);
            places[i] = start << Integer.SIZE | (records.size() - start);
        }
        LongArrays.radixSort(ids, places);
        byte[] whole = Arrays.copyOf(records.array(), records.size() + (2 * ids.length + 1) * Long.BYTES);
        ByteBuffer index = ByteBuffer.wrap(whole).position(records.size()).order(ByteOrder.LITTLE_ENDIAN);
        index.asLongBuffer().put(ids).put(places).put(ids.length);
        return new PackedResults(new HeapBytes(whole));
    }

    /** Copies out the records of the wanted queries, whose ids rise, each behind its length. */
    void select(long[] wanted, ByteWriter out) {
        int count = (int) bytes.longAt(bytes.length() - Long.BYTES);
        int ids = bytes.length() - (2 * count + 1) * Long.BYTES;
        byte[] record = {};
        int at = 0;
        for (long id : wanted) {
            at = firstNotBelow(id, ids, at, count);
            if (at < count && bytes.longAt(ids + at * Long.BYTES) == id) {
                long place = bytes.longAt(ids + (count + at) * Long.BYTES);
                int length = (int) place;
                record = length > record.length ? new byte[length] : record;
                bytes.read((int) (place >>> Integer.SIZE), record, 0, length);
                out.unsigned(length).raw(record, 0, length);
            }
        }
    }

    /** Its steps double and then halve, so a long list of ids costs a merge, and a short one a search for each. */
    private int firstNotBelow(long id, int ids, int from, int count) {
        int at = from;
        int step = 1;
        for (; at + step <= count && bytes.longAt(ids + (at + step - 1) * Long.BYTES) < id; step *= 2) {
            at += step;
        }
        for (step /= 2; step > 0; step /= 2) {
            at += at + step <= count && bytes.longAt(ids + (at + step - 1) * Long.BYTES) < id ? step : 0;
        }
        return at;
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
