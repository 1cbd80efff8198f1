package io.tailwatch.log.batch;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.List;

/**
 * One entry of a shard's Raft log. Every entry carries the newest seal, so no later batch can get in ahead of that,
 * whichever other entries are lost.
 *
 * @param sealsLast whether it stores first, which saves the last positions of a tick an entry of their own
 * @param published the newest tick whose results the leader knows to be computed, or -1
 */
public record Entry(long sealThrough, boolean sealsLast, long published, List<PackedPositions> batches) {
    /** Of entries and of checkpoints. Format 4 has no times, 3 also no names, 2 also always seals first, and 1 also has no {@link NumberedPositions}. */
    public static final int FORMAT = 5;

    /** Reads to the array's end. The batches are views of it. */
    public static Entry read(ByteReader in) {
        boolean sealsLast = checkFormat(in) >= 3 && in.unsigned() == 1;
        return new Entry(in.signed(), sealsLast, in.signed(), PackedPositions.readAll(in));
    }

    public static long checkFormat(ByteReader in) {
        long format = in.unsigned();
        if (format < 1 || format > FORMAT) {
            throw new BadInputException(
                    "The position log has format " + format + "; this release reads 1 to " + FORMAT);
        }
        return format;
    }

    public byte[] write() {
        return PackedPositions.writeAll(
                new ByteWriter(32)
                        .unsigned(FORMAT)
                        .unsigned(sealsLast ? 1 : 0)
                        .signed(sealThrough)
                        .signed(published),
                batches);
    }
}
