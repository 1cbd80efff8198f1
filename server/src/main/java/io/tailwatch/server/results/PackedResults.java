package io.tailwatch.server.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Results by query id, encoded in one array, so that keeping a minute of them costs the collector little. */
final class PackedResults {
    private final long[] ids;

    /** For each id, where its record starts and then its length, in 32 bits each. */
    private final long[] places;

    private final byte[] records;

    /** Encodes the results in the order given, which is that of their memory, and sorts only their places. */
    PackedResults(List<Result> results) {
        ids = new long[results.size()];
        places = new long[ids.length];
        ByteWriter out = new ByteWriter(96 * ids.length);
        for (int i = 0; i < ids.length; i++) {
            int start = out.size();
            ids[i] = results.get(i).query();
            ResultCodec.write(results.get(i), out);
            places[i] = (long) start << Integer.SIZE | (out.size() - start);
        }
        LongArrays.radixSort(ids, places);
        records = out.toArray();
    }

    /** Copies out the records of the wanted queries, whose ids rise. */
    void select(long[] wanted, ByteWriter out) {
        int at = 0;
        for (long id : wanted) {
            if (at < ids.length && ids[at] < id) {
                at = atOrAfter(id, at);
            }
            if (at < ids.length && ids[at] == id) {
                out.raw(records, (int) (places[at] >>> Integer.SIZE), (int) places[at]);
                at++;
            }
        }
    }

    private int atOrAfter(long id, int from) {
        int step = 1;
        while (from + step < ids.length && ids[from + step] < id) {
            step *= 2;
        }
        int found = Arrays.binarySearch(ids, from, Math.min(ids.length, from + step + 1), id);
        return found >= 0 ? found : -found - 1;
    }

    int bytes() {
        return records.length + 16 * ids.length + 256;
    }
}
