package io.tailwatch.tools.archive;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The positions that one cluster's results of some ticks are made from. Making it refuses unless the archive has them all. */
final class Evidence {
    private final ArchiveFolder folder;
    private final Origin origin;
    private final ArchiveFolder.Listing files;
    private final Holdings holdings;

    /** The ticks before this one are the predecessor's, and are read there, since this cluster has no whole copy. */
    private final long ownFrom;

    private final @Nullable Evidence before;

    private Evidence(Archive archive, ArchiveFolder folder, Run wanted, Run needed) throws IOException {
        this.folder = folder;
        origin = folder.origin();
        files = folder.list();
        holdings = new Holdings(origin, files, wanted.first(), wanted.last());
        TickRanges uncopied = holdings.lacking(wanted.first(), Math.min(wanted.last(), origin.firstTick() - 1));
        Optional<ArchiveFolder> predecessor = uncopied.isEmpty() ? Optional.empty() : archive.predecessorOf(origin);
        ownFrom = predecessor.isPresent() ? uncopied.span().last() + 1 : wanted.first();
        before = predecessor.isPresent()
                ? new Evidence(archive, predecessor.get(), new Run(wanted.first(), ownFrom - 1), needed)
                : null;
        Optional<String> gap = holdings.firstGap(ownFrom, wanted.last());
        if (gap.isPresent()) {
            throw new BadInputException(
                    "%s is missing %s, and these results need %s".formatted(folder.path(), gap.get(), needed));
        }
    }

    static Evidence forResults(Archive archive, ArchiveFolder folder, Run ticks, Measure measure) throws IOException {
        Run needed = new Run(folder.origin().oldestNeededBy(ticks.first(), measure), ticks.last());
        Evidence evidence = new Evidence(archive, folder, needed, needed);
        Optional<Run> stop = evidence.holdings.firstUnseenStop(ticks.first(), ticks.last());
        if (stop.isPresent()) {
            throw new BadInputException(
                    ("no shard was running in %s, and the archive did not see them stop. If the servers' disks were rolled"
                                    + " back, those ticks have lost their positions. Ask for the ticks before or after")
                            .formatted(stop.get()));
        }
        return evidence;
    }

    /** The most that one thread reads before it starts afresh. */
    long bytesOfAFileEach(Run ticks) throws IOException {
        long bytes = 1;
        for (Series series : files.byName().values()) {
            long largest = 0;
            for (Path file : series.filesOf(ticks.first(), ticks.last()).values()) {
                largest = Math.max(largest, Files.size(file));
            }
            bytes += largest;
        }
        return bytes;
    }

    /** Visits every one of these ticks, in order. From any thread. */
    void read(long fromTick, long untilTick, Consumer<PositionBatch> visitor) throws IOException {
        if (before != null && fromTick < ownFrom) {
            before.read(fromTick, Math.min(untilTick, ownFrom - 1), visitor);
        }
        List<SeriesReader> shards = new ArrayList<>();
        try (SeriesReader whole = new SeriesReader(files.get(Series.WHOLE_TICKS))) {
            for (int shard = 0; shard < Math.max(1, origin.shards()); shard++) {
                shards.add(new SeriesReader(files.get(Series.ofShard(shard))));
            }
            for (long tick = Math.max(fromTick, ownFrom); tick <= untilTick; tick++) {
                Optional<PositionBatch> ofEarlierFormat = whole.read(tick);
                visitor.accept(ofEarlierFormat.isPresent() ? ofEarlierFormat.get() : join(shards, tick));
            }
        } finally {
            for (SeriesReader shard : shards) {
                shard.close();
            }
        }
    }

    private PositionBatch join(List<SeriesReader> shards, long tick) {
        return PositionBatch.join(
                tick,
                Parallel.map(
                        shards.size(),
                        shard -> shards.get(shard)
                                .read(tick)
                                .orElseThrow(() -> new IOException(
                                        "files of " + folder.path() + " changed while they were read"))));
    }
}
