package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * What a region knows of one tick. On the wire its records follow it, each behind its length, and then a zero.
 *
 * @param revision 0 until the region has finished with the tick, and after that different whenever there is news
 * @param completeUnder the maps under which the region answered, or gave up, every query whose rider it owns
 */
record ResultReply(long revision, List<Coverage> completeUnder) {
    static final ResultReply NOTHING = new ResultReply(0, List.of());

    /** A map's number and how many regions it has. Which of them owns a path also depends on the epoch. */
    record Coverage(long map, long epoch, int regions) {}

    void write(ByteWriter out) {
        out.unsigned(revision).unsigned(completeUnder.size());
        completeUnder.forEach(coverage ->
                out.unsigned(coverage.map()).signed(coverage.epoch()).unsigned(coverage.regions()));
    }

    static ResultReply read(ByteReader in) {
        long revision = in.unsigned();
        Coverage[] coverages = new Coverage[in.unsignedInt()];
        Arrays.setAll(coverages, _ -> new Coverage(in.unsigned(), in.signed(), in.unsignedInt()));
        return new ResultReply(revision, List.of(coverages));
    }
}
