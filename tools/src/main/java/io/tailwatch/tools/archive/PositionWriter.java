package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import java.io.IOException;

/** Appends one shard's ticks. For one thread. */
final class PositionWriter {
    final SeriesWriter files;
    private TickCodec codec = new TickCodec();

    PositionWriter(ArchiveFolder folder, int shard) {
        files = new SeriesWriter(folder, Series.ofShard(shard));
    }

    /** Gives the bytes written. */
    long append(byte kind, PositionBatch tick) throws IOException {
        return files.append(tick.tick(), beginsFile -> {
            codec = beginsFile ? new TickCodec() : codec;
            return new ArchiveFrame(kind, tick.tick(), codec.encode(tick));
        });
    }
}
