package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One cluster's tenure on disk: {@code archive.json}, and a {@link Series} for each shard and for the queries. */
record ArchiveFolder(Path path) {
    private static final int OLDEST_FORMAT = 1;

    /** Format 1 has a digest after the tick. */
    private static final int EXPIRED_FORMAT = 2;

    private static final Pattern NAME = Pattern.compile("(|queries\\.|(?:shard|part)-\\d+\\.)(\\d{19})\\.ticks");

    /** The folder's files at one moment. */
    record Listing(Map<String, Series> byName) {
        Series get(String series) {
            return byName.getOrDefault(series, new Series(new TreeMap<>()));
        }

        /** 0 if there are no files. */
        long firstTick() {
            return byName.values().stream()
                    .mapToLong(series -> series.files().firstKey())
                    .min()
                    .orElse(0);
        }

        /** The newest tick of its queries or of any shard, or -1. It reads no more once it has found that tick. */
        long lastTickUpTo(long enough) throws IOException {
            long last = byName.values().stream()
                    .mapToLong(series -> series.files().lastKey())
                    .filter(tick -> tick > enough)
                    .findAny()
                    .orElse(-1);
            for (Map.Entry<String, Series> series : byName.entrySet()) {
                if (last < enough && !Series.hasParts(series.getKey())) {
                    boolean ofPositions = !series.getKey().equals(Series.QUERIES);
                    last = Math.max(
                            last, series.getValue().lastTick(ofPositions).orElse(-1));
                }
            }
            return Math.min(last, enough);
        }
    }

    private Path originFile() {
        return path.resolve("archive.json");
    }

    private Path expiredFile() {
        return path.resolve("expired");
    }

    Path file(String series, long firstTick) {
        return path.resolve(String.format(Locale.ROOT, "%s%019d.ticks", series, firstTick));
    }

    boolean exists() {
        return Files.exists(originFile());
    }

    ArchiveOrigin origin() throws IOException {
        if (!exists()) {
            throw new CaseRefusal("%s holds no archive: it has no archive.json", path);
        }
        return CheckedJson.read(
                        originFile(), ArchiveOrigin.FIRST_WITH_A_CHECKSUM, ArchiveOrigin.FORMAT, ArchiveOrigin.class)
                .orElseThrow(() -> new CaseRefusal("%s is damaged", originFile()));
    }

    static void requireFormat(Path file, int format, int newest) {
        if (format < OLDEST_FORMAT || format > newest) {
            throw new BadInputException(
                    "%s has format %d, but this version reads formats up to %d".formatted(file, format, newest));
        }
    }

    void write(ArchiveOrigin origin) throws IOException {
        DurableFiles.createFolder(path);
        CheckedJson.write(originFile(), ArchiveOrigin.FORMAT, origin);
    }

    Listing list() throws IOException {
        Map<String, Series> byName = new HashMap<>();
        try (Stream<Path> all = Files.list(path)) {
            for (Path file : all.toList()) {
                Matcher name = NAME.matcher(String.valueOf(file.getFileName()));
                if (name.matches()) {
                    byName.computeIfAbsent(name.group(1), _ -> new Series(new TreeMap<>()))
                            .files()
                            .put(Long.parseLong(name.group(2)), file);
                }
            }
        }
        return new Listing(byName);
    }

    /** The newest tick, or -1, of a series that has wholly expired. A cluster whose clock stands still has those ticks yet. */
    long expiredThrough() throws IOException {
        try {
            ByteBuffer in = ByteBuffer.wrap(DurableFiles.read(expiredFile()));
            requireFormat(expiredFile(), in.getInt(), EXPIRED_FORMAT);
            return in.getLong();
        } catch (NoSuchFileException | DurableFiles.DamagedException unknown) {
            return -1;
        }
    }

    /** No series need have this tick or an earlier one: they are in files of an earlier format, or have expired. */
    long heldThrough(Listing files) throws IOException {
        return Math.max(files.get(Series.WHOLE_TICKS).lastTick(true).orElse(-1), expiredThrough());
    }

    /** The newest tick that its queries and all its shards have reached. */
    long reached(Listing files) throws IOException {
        long tick = files.get(Series.QUERIES).lastTick(false).orElse(-1);
        for (int shard = origin().shards() - 1; shard >= 0; shard--) {
            tick = Math.min(
                    tick, files.get(Series.ofShard(shard)).lastTick(true).orElse(-1));
        }
        return Math.max(tick, heldThrough(files));
    }

    /** Deletes expired files. Where that leaves a series none, it first notes how far that had got. */
    void delete(List<Path> expired) throws IOException {
        Set<Path> going = Set.copyOf(expired);
        long through = -1;
        for (Series series : list().byName().values()) {
            if (going.containsAll(series.files().values())) {
                through = Math.max(through, series.lastTick(true).orElse(-1));
            }
        }
        try {
            noteExpired(through);
        } catch (IOException _) {
            // The disk may be full until the files have gone.
        }
        for (Path file : expired) {
            Files.delete(file);
        }
        noteExpired(through);
    }

    private void noteExpired(long through) throws IOException {
        if (through > expiredThrough()) {
            ByteBuffer end = ByteBuffer.allocate(Integer.BYTES + Long.BYTES);
            DurableFiles.replace(
                    expiredFile(),
                    DurableFiles.seal(
                            end.putInt(EXPIRED_FORMAT).putLong(through).array()));
        }
    }
}
