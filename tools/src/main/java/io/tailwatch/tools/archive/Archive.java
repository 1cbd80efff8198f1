package io.tailwatch.tools.archive;

import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A lineage of clusters on disk. Each has a graph, shards and queries of its own, and so a folder, which the user knows as a
 * history. The first is the archive's folder itself, and later ones are {@code history-2} and so on.
 */
public record Archive(Path path) {
    private static final Pattern NAME = Pattern.compile("history-([1-9]\\d{0,8})");

    ArchiveFolder first() {
        return new ArchiveFolder(path);
    }

    /** By number. */
    NavigableMap<Integer, ArchiveFolder> folders() throws IOException {
        NavigableMap<Integer, ArchiveFolder> all = new TreeMap<>(Map.of(1, first()));
        try (Stream<Path> entries = Files.list(path)) {
            for (Path entry : entries.toList()) {
                Matcher name = NAME.matcher(String.valueOf(entry.getFileName()));
                if (name.matches() && new ArchiveFolder(entry).exists()) {
                    all.put(Integer.valueOf(name.group(1)), new ArchiveFolder(entry));
                }
            }
        }
        return all;
    }

    boolean isOfLineage(LogDescription log) throws IOException {
        return !first().exists() || first().origin().firstCluster().equals(log.lineage());
    }

    /** The folder of that cluster's tenure, which is made if need be. */
    ArchiveFolder folderOf(LogDescription log) throws IOException {
        long firstTick = Objects.requireNonNull(log.tenure().firstTick());
        if (!first().exists()) {
            first().write(ArchiveOrigin.of(log, firstTick, false));
            return first();
        }
        NavigableMap<Integer, ArchiveFolder> all = folders();
        boolean isFoundedAgain = false;
        for (ArchiveFolder folder : all.descendingMap().values()) {
            ArchiveOrigin origin = folder.origin();
            if (!origin.hasTenureOf(log)) {
                continue;
            }
            boolean isItsHistory =
                    origin.history() == null ? !isFoundedAgain : log.history().equals(origin.history());
            if (isItsHistory && origin.graph().equals(log.graph()) && origin.window() == log.window()) {
                return folder;
            }
            isFoundedAgain = true;
        }
        ArchiveFolder next = new ArchiveFolder(path.resolve("history-" + (all.lastKey() + 1)));
        next.write(ArchiveOrigin.of(log, isFoundedAgain ? log.fixedThrough() + 1 : firstTick, false));
        return next;
    }
}
