package io.tailwatch.tools.move;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a move leaves for the next, since the clusters soon forget a query that has ended.
 *
 * @param from the old cluster's id
 * @param to names the new cluster's founding. Format 1 does not.
 * @param onBoth the ids of the queries that stood on both clusters in {@code seenTick}
 * @param seenVersion the new cluster's version just before that
 * @param readyTick when a run first said that subscribers may move. From then on, clients may have left the old cluster.
 */
record MoveRecord(
        int format,
        String from,
        @Nullable String to,
        Set<Long> onBoth,
        long seenTick,
        long seenVersion,
        @Nullable Long readyTick) {
    private static final int FORMAT = 2;

    static MoveRecord read(Path file, String from, String to) throws IOException {
        if (Files.exists(file)) {
            MoveRecord stored = Json.MAPPER.readValue(file.toFile(), MoveRecord.class);
            if (stored.format > FORMAT) {
                throw new BadInputException(
                        "%s has format %d, but this version reads up to %d".formatted(file, stored.format, FORMAT));
            }
            if (stored.from.equals(from) && (stored.to == null || stored.to.equals(to))) {
                return new MoveRecord(
                        FORMAT, from, to, stored.onBoth, stored.seenTick, stored.seenVersion, stored.readyTick);
            }
        }
        return new MoveRecord(FORMAT, from, to, Set.of(), -1, -1, null);
    }

    void write(Path file) throws IOException {
        DurableFiles.replace(file, Json.write(this));
    }

    /** Once clients may have left, two equal queries need not be the same one, so nothing more is noted. */
    MoveRecord seeing(Set<Long> ids, long tick, long version) {
        return readyTick == null ? new MoveRecord(format, from, to, ids, tick, version, null) : this;
    }

    MoveRecord ready() {
        return readyTick == null ? new MoveRecord(format, from, to, onBoth, seenTick, seenVersion, seenTick) : this;
    }
}
