package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One history of a cluster on disk: {@code archive.json}, and files of consecutive ticks, each named for its first. A file needs no
 * other to be read, so any can be deleted or copied away.
 */
public record ArchiveFolder(Path path) {
    static final int FORMAT = 3;

    /** It names no history. */
    private static final int OLDEST_FORMAT = 1;

    private static final Pattern NAME = Pattern.compile("(\\d{19})\\.ticks");

    /**
     * What results depend on, besides positions and queries. The graph is given by its fingerprint.
     *
     * @param servedFrom its ticks before this one lead up to it, but subscribers may have had them from another history
     * @param clockWentBack whether it may have served those ticks a second time. Formats before 3 do not say.
     */
    record Origin(
            int format,
            String clusterId,
            String graph,
            int window,
            @Nullable String history,
            long servedFrom,
            boolean clockWentBack) {
        boolean isSameCluster(Origin other) {
            return clusterId.equals(other.clusterId) && graph.equals(other.graph) && window == other.window;
        }
    }

    interface FrameVisitor {
        void visit(Frame frame) throws IOException;
    }

    interface TickVisitor {
        void visit(PositionBatch tick) throws IOException;
    }

    private Path originFile() {
        return path.resolve("archive.json");
    }

    Path fileFrom(long tick) {
        return path.resolve(String.format(Locale.ROOT, "%019d.ticks", tick));
    }

    Origin origin() throws IOException {
        if (!exists()) {
            throw new BadInputException(path + " holds no archive: it has no archive.json");
        }
        Origin origin = Json.MAPPER.readValue(originFile().toFile(), Origin.class);
        if (origin.format() < OLDEST_FORMAT || origin.format() > FORMAT) {
            throw new BadInputException("%s has format %d, but this version reads formats up to %d"
                    .formatted(originFile(), origin.format(), FORMAT));
        }
        return origin;
    }

    boolean exists() {
        return Files.exists(originFile());
    }

    void create(Origin origin) throws IOException {
        DurableFiles.createFolder(path);
        DurableFiles.replace(originFile(), Json.write(origin));
    }

    /** By first tick. */
    NavigableMap<Long, Path> files() throws IOException {
        NavigableMap<Long, Path> byTick = new TreeMap<>();
        try (Stream<Path> all = Files.list(path)) {
            for (Path file : all.toList()) {
                Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
                if (name.matches()) {
                    byTick.put(Long.parseLong(name.group(1)), file);
                }
            }
        }
        return byTick;
    }

    /** Those that can hold any of these ticks. */
    NavigableMap<Long, Path> filesOf(long fromTick, long untilTick) throws IOException {
        NavigableMap<Long, Path> all = files();
        return all.subMap(Objects.requireNonNullElse(all.floorKey(fromTick), fromTick), true, untilTick, true);
    }

    /** Visits a file's whole frames, up to that tick. */
    static void read(Path file, long untilTick, FrameVisitor visitor) throws IOException {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            for (var frame = Frame.read(in);
                    frame.isPresent() && frame.get().tick() <= untilTick;
                    frame = Frame.read(in)) {
                visitor.visit(frame.get());
            }
        }
    }

    /** Visits those of these ticks that it has, in order. */
    void readTicks(long fromTick, long untilTick, TickVisitor visitor) throws IOException {
        for (Path file : filesOf(fromTick, untilTick).values()) {
            TickCodec codec = new TickCodec();
            read(file, untilTick, frame -> {
                if (frame.kind() == Frame.POSITIONS) {
                    PositionBatch tick = codec.decode(frame.tick(), frame.contents());
                    if (tick.tick() >= fromTick) {
                        visitor.visit(tick);
                    }
                }
            });
        }
    }

    /** The first run of these ticks that it lacks, in words. */
    Optional<String> firstGap(long fromTick, long untilTick) throws IOException {
        long[] expected = {fromTick};
        long[] resumes = {untilTick + 1};
        for (Path file : filesOf(fromTick, untilTick).values()) {
            read(file, untilTick, frame -> {
                if (frame.kind() == Frame.POSITIONS && frame.tick() == expected[0]) {
                    expected[0]++;
                } else if (frame.kind() == Frame.POSITIONS && frame.tick() > expected[0]) {
                    resumes[0] = Math.min(resumes[0], frame.tick());
                }
            });
        }
        return expected[0] > untilTick ? Optional.empty() : Optional.of(describe(expected[0], resumes[0] - 1));
    }

    static String describe(long fromTick, long untilTick) {
        return fromTick == untilTick ? "tick " + fromTick : "ticks " + fromTick + " to " + untilTick;
    }

    /** The oldest and newest of these ticks that it has, if any. */
    LongSummaryStatistics ticksAmong(long fromTick, long untilTick) throws IOException {
        LongSummaryStatistics ticks = new LongSummaryStatistics();
        for (Path file : fromTick > untilTick
                ? List.<Path>of()
                : filesOf(fromTick, untilTick).values()) {
            read(file, untilTick, frame -> {
                if (frame.kind() == Frame.POSITIONS && frame.tick() >= fromTick) {
                    ticks.accept(frame.tick());
                }
            });
        }
        return ticks;
    }

    /** The newest whole tick. */
    public OptionalLong lastTick() throws IOException {
        long[] last = {-1};
        for (Path file : files().descendingMap().values()) {
            read(file, Long.MAX_VALUE, frame -> last[0] = frame.kind() == Frame.POSITIONS ? frame.tick() : last[0]);
            if (last[0] >= 0) {
                return OptionalLong.of(last[0]);
            }
        }
        return OptionalLong.empty();
    }

    /** The newest tick that it has had, though that may have expired. */
    OptionalLong lastTickEver() throws IOException {
        OptionalLong held = lastTick();
        return held.isPresent()
                ? held
                : ExpiredEnd.read(this).stream().mapToLong(ExpiredEnd::lastTick).findFirst();
    }

    void deleteWrittenBefore(Instant limit, Optional<Path> inUse) throws IOException {
        Collection<Path> all = files().values();
        List<Path> expired = new ArrayList<>();
        for (Path file : all) {
            if (!inUse.equals(Optional.of(file))
                    && Files.getLastModifiedTime(file).toInstant().isBefore(limit)) {
                expired.add(file);
            }
        }
        Optional<ExpiredEnd> end = Optional.empty();
        try {
            if (!expired.isEmpty() && expired.size() == all.size()) {
                end = Optional.of(new ExpiredEnd(lastTickEver().orElse(-1), new LastWitness(this).digest()));
            }
        } finally {
            for (Path file : expired) {
                Files.delete(file);
            }
        }
        // Only now, since the disk may have been full.
        if (end.isPresent() && end.get().lastTick() >= 0) {
            end.get().write(this);
        }
    }
}
