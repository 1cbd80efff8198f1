package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A restore changes a cluster's past: its queries, and the positions in its windows. So each history is an archive of its
 * own. The first is the folder itself, and later ones are in {@code history-2} and so on.
 */
public record Histories(ArchiveFolder first) {
    private static final Pattern NAME = Pattern.compile("history-([1-9]\\d{0,8})");

    /** By number. */
    NavigableMap<Integer, ArchiveFolder> all() throws IOException {
        NavigableMap<Integer, ArchiveFolder> all = new TreeMap<>(Map.of(1, first));
        try (Stream<Path> entries = Files.list(first.path())) {
            for (Path entry : entries.toList()) {
                Matcher name = NAME.matcher(String.valueOf(entry.getFileName()));
                if (name.matches() && new ArchiveFolder(entry).exists()) {
                    all.put(Integer.valueOf(name.group(1)), new ArchiveFolder(entry));
                }
            }
        }
        return all;
    }

    /** The folder of that history, which is made if need be. Refuses another cluster. */
    ArchiveFolder claim(ArchiveFolder.Origin cluster) throws IOException {
        if (!first.exists()) {
            first.create(cluster);
        }
        if (!first.origin().isSameCluster(cluster)) {
            throw new BadInputException(
                    first.path() + " is the archive of another cluster; give each a folder of its own");
        }
        for (ArchiveFolder folder : all().descendingMap().values()) {
            if (Objects.equals(folder.origin().history(), cluster.history())) {
                return folder;
            }
        }
        return begin(cluster);
    }

    ArchiveFolder begin(ArchiveFolder.Origin cluster) throws IOException {
        ArchiveFolder next = new ArchiveFolder(first.path().resolve("history-" + (all().lastKey() + 1)));
        next.create(cluster);
        return next;
    }

    public ArchiveFolder numbered(int number) throws IOException {
        ArchiveFolder folder = all().get(number);
        if (folder == null) {
            throw new BadInputException(first.path() + " has no history " + number);
        }
        return folder;
    }

    /** The one history from which subscribers had these ticks. */
    public ArchiveFolder serving(long fromTick, long untilTick) throws IOException {
        NavigableMap<Integer, ArchiveFolder> all = all();
        if (all.size() == 1 && first.origin().servedFrom() <= fromTick) {
            return first;
        }
        List<ArchiveFolder> serving = new ArrayList<>();
        List<String> held = new ArrayList<>();
        boolean leadsUp = false;
        for (Map.Entry<Integer, ArchiveFolder> history : all.entrySet()) {
            ArchiveFolder.Origin origin = history.getValue().origin();
            long servedFrom = origin.servedFrom();
            LongSummaryStatistics ticks = history.getValue().ticksAmong(fromTick, untilTick);
            if (ticks.getMax() >= servedFrom) {
                serving.add(history.getValue());
                leadsUp |= fromTick < servedFrom;
                held.add("history %d served %s"
                        .formatted(
                                history.getKey(),
                                ArchiveFolder.describe(Math.max(ticks.getMin(), servedFrom), ticks.getMax())));
            } else if (origin.clockWentBack() && fromTick < servedFrom && !serving.isEmpty()) {
                leadsUp = true;
                held.add("history %d may have served them again".formatted(history.getKey()));
            } else if (ticks.getCount() > 0) {
                held.add(
                        "history %d is known to have served only from tick %d".formatted(history.getKey(), servedFrom));
            }
        }
        if (held.isEmpty()) {
            throw new BadInputException(
                    "%s is missing %s".formatted(first.path(), ArchiveFolder.describe(fromTick, untilTick)));
        }
        if (serving.size() != 1 || leadsUp) {
            throw new BadInputException(
                    ("the cluster was restored or upgraded, and no one history served all of %s: %s."
                                    + " Ask for the ticks of one, or name it with --history")
                            .formatted(ArchiveFolder.describe(fromTick, untilTick), String.join("; ", held)));
        }
        return serving.getFirst();
    }
}
