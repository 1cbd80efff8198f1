package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import io.tailwatch.paths.HeapBytes;
import io.tailwatch.paths.Scratch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Results in order of query id, each a {@link ResultCodec} record behind its length, with an index of pages.
 *
 * @param starts where each page starts, and then where the last ends
 * @param records on the heap or in a mapped file
 */
record PackedResults(long[] firstIds, int[] starts, Scratch.Copy records) {
    /** A page ends with the record that takes it past this. Finding one query reads one page. */
    private static final int PAGE_BYTES = 8 << 10;

    private static final int USUAL_RECORD_BYTES = 144;
    private static final int FIXED_BYTES = 512;

    /** Encodes the results in the order given, which is that of their memory, and only then sorts them. */
    static PackedResults of(List<Result> results) {
        long[] ids = new long[results.size()];
        long[] places = new long[ids.length];
        ByteWriter unsorted = new ByteWriter(USUAL_RECORD_BYTES * ids.length);
        int size = 0;
        for (int i = 0; i < ids.length; i++) {
            int start = unsorted.size();
            ids[i] = results.get(i).query();
            ResultCodec.write(results.get(i), unsorted);
            int length = unsorted.size() - start;
            places[i] = (long) start << Integer.SIZE | length;
            size += ByteWriter.unsignedBytes(length) + length;
        }
        LongArrays.radixSort(ids, places);
        LongArrayList firstIds = new LongArrayList();
        IntArrayList starts = new IntArrayList();
        ByteWriter out = ByteWriter.ofSize(size);
        for (int i = 0; i < ids.length; i++) {
            if (i == 0 || out.size() - starts.topInt() >= PAGE_BYTES) {
                firstIds.add(ids[i]);
                starts.add(out.size());
            }
            int length = (int) places[i];
            out.unsigned(length).raw(unsorted.array(), (int) (places[i] >>> Integer.SIZE), length);
        }
        starts.add(size);
        return new PackedResults(firstIds.toLongArray(), starts.toIntArray(), new HeapBytes(out.toArray()));
    }

    void write(ByteWriter out) {
        out.unsigned(firstIds.length).unsigned(records.length());
        for (int page = 0; page < firstIds.length; page++) {
            out.unsigned(firstIds[page]).unsigned(starts[page]);
        }
        out.raw(read(0, records.length()), 0, records.length());
    }

    static PackedResults read(ByteReader in) {
        long[] firstIds = new long[in.unsignedInt()];
        int[] starts = new int[firstIds.length + 1];
        int size = in.unsignedInt();
        for (int page = 0; page < firstIds.length; page++) {
            firstIds[page] = in.unsigned();
            starts[page] = in.unsignedInt();
        }
        starts[firstIds.length] = size;
        int from = in.skip(size);
        return new PackedResults(firstIds, starts, new HeapBytes(Arrays.copyOfRange(in.array(), from, from + size)));
    }

    /** The whole array if it is on the heap, and otherwise just these bytes. */
    private byte[] read(int from, int length) {
        if (isOnHeap()) {
            return heapRecords();
        }
        byte[] bytes = new byte[length];
        records.read(from, bytes, 0, length);
        return bytes;
    }

    /** Copies out the records of the wanted queries, whose ids rise. */
    void select(long[] wanted, ByteWriter out) {
        for (int next = 0; next < wanted.length; ) {
            int found = Arrays.binarySearch(firstIds, wanted[next]);
            int page = found >= 0 ? found : -found - 2;
            int end = next;
            while (end < wanted.length && (page + 1 == firstIds.length || wanted[end] < firstIds[page + 1])) {
                end++;
            }
            if (page >= 0) {
                select(page, wanted, next, end, out);
            }
            next = end;
        }
    }

    private void select(int page, long[] wanted, int from, int to, ByteWriter out) {
        int length = starts[page + 1] - starts[page];
        byte[] bytes = read(starts[page], length);
        int next = from;
        int first = isOnHeap() ? starts[page] : 0;
        for (int at = first; at < first + length && next < to; ) {
            ByteReader in = new ByteReader(bytes, at);
            int end = in.unsignedInt() + in.skip(0);
            long id = in.unsigned();
            while (next < to && wanted[next] < id) {
                next++;
            }
            if (next < to && wanted[next] == id) {
                out.raw(bytes, at, end - at);
                next++;
            }
            at = end;
        }
    }

    byte[] heapRecords() {
        return ((HeapBytes) records).array();
    }

    boolean isOnHeap() {
        return records instanceof HeapBytes;
    }

    long heapBytes() {
        return FIXED_BYTES
                + (long) (Long.BYTES + Integer.BYTES) * firstIds.length
                + (isOnHeap() ? records.length() : 0);
    }

    long fileBytes() {
        return isOnHeap() ? 0 : records.length();
    }
}
