package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** Decodes the positions in a series, for ticks that rise. */
final class SeriesReader implements Closeable {
    /** @param all how many positions the tick has, wanted or not */
    record Selected(PositionBatch positions, int all) {}

    private final Series series;
    private final Selection wanted;
    private InputStream in = InputStream.nullInputStream();
    private long openedTick = -1;
    private TickCodec codec;

    SeriesReader(Series series, Selection wanted) {
        this.wanted = wanted;
        codec = new TickCodec(wanted);
        this.series = series;
    }

    Optional<Selected> read(long tick) throws IOException {
        Map.Entry<Long, Path> file = series.files().floorEntry(tick);
        if (file != null && file.getKey() != openedTick) {
            in.close();
            in = Series.open(file.getValue());
            openedTick = file.getKey();
            codec = new TickCodec(wanted);
        }
        for (var frame = ArchiveFrame.read(in); frame.isPresent(); frame = ArchiveFrame.read(in)) {
            if (frame.get().hasPositions()) {
                PositionBatch batch =
                        codec.decode(frame.get().tick(), frame.get().contents());
                if (batch.tick() == tick) {
                    return Optional.of(
                            new Selected(batch, TickCodec.size(frame.get().contents())));
                }
            }
        }
        // What follows a damaged frame depends on it.
        close();
        return Optional.empty();
    }

    @Override
    public void close() throws IOException {
        in.close();
        in = InputStream.nullInputStream();
    }
}
