package io.tailwatch.log;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of a shard's Raft log. Every entry seals before it stores, so no batch can get in ahead of a seal that was
 * due when it was proposed, whichever other entries are lost.
 *
 * @param published the newest tick whose results the leader knows to be computed, or -1
 */
record Entry(long sealThrough, long published, List<PackedPositions> batches) {
    /** Of entries and of checkpoints. Format 1 is the same without {@link NumberedPositions}. */
    static final int FORMAT = 2;

    /** Reads to the array's end. The batches are views of it. */
    static Entry read(ByteReader in) {
        checkFormat(in);
        long sealThrough = in.signed();
        long published = in.signed();
        var batches = new ArrayList<PackedPositions>();
        while (in.hasMore()) {
            batches.add(PackedPositions.read(in));
        }
        return new Entry(sealThrough, published, batches);
    }

    static void checkFormat(ByteReader in) {
        long format = in.unsigned();
        if (format < 1 || format > FORMAT) {
            throw new BadInputException(
                    "The position log has format " + format + "; this release reads 1 to " + FORMAT);
        }
    }

    byte[] write() {
        var out = ByteWriter.ofSize(ByteWriter.unsignedBytes(FORMAT)
                + ByteWriter.signedBytes(sealThrough)
                + ByteWriter.signedBytes(published)
                + batches.stream().mapToInt(PackedPositions::bytes).sum());
        out.unsigned(FORMAT).signed(sealThrough).signed(published);
        batches.forEach(batch -> batch.write(out));
        return out.toArray();
    }
}
