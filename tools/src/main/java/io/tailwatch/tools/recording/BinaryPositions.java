package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.InputFiles;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.TreeMap;

/** Reads {@code positions.bin}, holding one tick in memory at a time. */
final class BinaryPositions implements Positions {
    private final TreeMap<Long, Integer> batchesByTick = new TreeMap<>();
    private final WholeTicks wholeTicks = new WholeTicks();
    private final Path file;
    private InputStream stream;
    private long count;

    BinaryPositions(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(InputFiles.requireRegular(file))) {
            survey(file, channel);
        }
        this.file = file;
        stream = open(file);
    }

    private static InputStream open(Path file) throws IOException {
        return new BufferedInputStream(Files.newInputStream(file), 1 << 16);
    }

    @Override
    public void rewind() throws IOException {
        stream.close();
        stream = open(file);
    }

    /** Hops from header to header, so that a damaged file is refused before any server starts. */
    private void survey(Path file, FileChannel channel) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(PositionBatchCodec.HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        long size = channel.size();
        for (long at = 0; at < size; ) {
            if (channel.read(header.clear(), at) < header.capacity()) {
                throw damaged(file, at, "the file is cut off in a batch's header");
            }
            long tick = header.flip().getLong();
            long count = Integer.toUnsignedLong(header.getInt());
            if (tick < 0 || tick > MAX_TICK) {
                throw damaged(file, at, "tick " + tick + " is out of range (a CSV file's name must end in .csv)");
            }
            if (!batchesByTick.isEmpty() && tick < batchesByTick.lastKey()) {
                throw damaged(
                        file,
                        at,
                        "tick %d follows tick %d, but ticks must not decrease"
                                .formatted(tick, batchesByTick.lastKey()));
            }
            long end = at + header.capacity() + count * PositionBatchCodec.RECORD_BYTES;
            if (end > size) {
                throw damaged(
                        file,
                        at,
                        "the file is cut off: the %d positions of tick %d need %d more bytes"
                                .formatted(count, tick, end - size));
            }
            batchesByTick.merge(tick, 1, Integer::sum);
            wholeTicks.addBatch(tick, count);
            this.count += count;
            at = end;
        }
    }

    private static BadInputException damaged(Path file, long at, String cause) {
        return new BadInputException(file + ", byte " + at + ": " + cause);
    }

    @Override
    public long[] ticks() {
        return batchesByTick.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    @Override
    public long count() {
        return count;
    }

    @Override
    public Optional<String> gapIn(long fromTick, long untilTick) {
        return wholeTicks.gapIn(fromTick, untilTick);
    }

    @Override
    public PositionBatch read(long tick) throws IOException {
        PositionBatch.Builder all = new PositionBatch.Builder(tick);
        for (int left = batchesByTick.getOrDefault(tick, 0); left > 0; left--) {
            PositionBatch batch = PositionBatchCodec.read(stream).orElseThrow();
            if (left == 1 && all.size() == 0) {
                return batch;
            }
            for (int i = 0; i < batch.size(); i++) {
                all.add(batch.vehicles()[i], batch.edgeIds()[i], batch.offsetsDm()[i]);
            }
        }
        return all.build();
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }
}
