package io.tailwatch.tools.archive;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * The files of one kind, as they were listed. Each has consecutive ticks, and needs no other to be read.
 *
 * @param files by first tick
 */
record Series(NavigableMap<Long, Path> files) {
    /** Each file repeats every vehicle's id or every query, and is deleted or lost as a whole. */
    static final int TICKS_A_FILE = 120;

    /** What the names of a kind of file begin with. Formats before 4 have only this one, with all shards and the queries. */
    static final String WHOLE_TICKS = "";

    static final String QUERIES = "queries.";

    static String ofShard(int shard) {
        return "shard-" + shard + ".";
    }

    /** See {@link Parts}. */
    static String ofParts(int shard) {
        return "part-" + shard + ".";
    }

    static boolean hasParts(String series) {
        return series.startsWith("part-");
    }

    interface FrameVisitor {
        void visit(ArchiveFrame frame) throws IOException;
    }

    /** Those that can hold any of these ticks. */
    NavigableMap<Long, Path> filesOf(long fromTick, long untilTick) {
        long first = Objects.requireNonNullElse(files.floorKey(fromTick), fromTick);
        return files.subMap(first, true, Math.max(first, untilTick), true);
    }

    static InputStream open(Path file) throws IOException {
        return new BufferedInputStream(Files.newInputStream(file));
    }

    /** Visits a file's whole frames, up to that tick. */
    static void read(Path file, long untilTick, FrameVisitor visitor) throws IOException {
        try (InputStream in = open(file)) {
            for (var frame = ArchiveFrame.read(in);
                    frame.isPresent() && frame.get().tick() <= untilTick;
                    frame = ArchiveFrame.read(in)) {
                visitor.visit(frame.get());
            }
        }
    }

    /** Visits the frames of positions that it has of these ticks. */
    void readPositions(long fromTick, long untilTick, FrameVisitor visitor) throws IOException {
        for (Path file : filesOf(fromTick, untilTick).values()) {
            read(file, untilTick, frame -> {
                if (frame.hasPositions() && frame.tick() >= fromTick) {
                    visitor.visit(frame);
                }
            });
        }
    }

    /** The newest tick of which it has a frame of that sort. */
    OptionalLong lastTick(boolean ofPositions) throws IOException {
        long[] last = {-1};
        for (Path file : files.descendingMap().values()) {
            read(file, Long.MAX_VALUE, frame -> last[0] = frame.hasPositions() == ofPositions ? frame.tick() : last[0]);
            if (last[0] >= 0) {
                return OptionalLong.of(last[0]);
            }
        }
        return OptionalLong.empty();
    }

    /** Whether the file that begins with the first tick has only ticks before the second. */
    boolean endsBefore(long firstTick, long tick) throws IOException {
        Long next = files.higherKey(firstTick);
        if (firstTick >= tick || (next != null && (next <= tick || next <= firstTick + TICKS_A_FILE))) {
            return next != null && next <= tick;
        }
        long[] last = {firstTick};
        read(Objects.requireNonNull(files.get(firstTick)), Long.MAX_VALUE, frame -> last[0] = frame.tick());
        return last[0] < tick;
    }
}
