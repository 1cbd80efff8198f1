package io.tailwatch.tools.archive;

import io.tailwatch.model.wire.WireQuery;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Writes what the releases with formats 1 to 3 did: files of whole ticks, each with its queries. */
final class EarlierArchive {
    private EarlierArchive() {}

    static ArchiveFolder begin(Path path, int format, Town town, int window, String history, long servedFrom)
            throws IOException {
        String more = format == 1 ? "" : ",\"history\":\"%s\",\"served_from\":%d".formatted(history, servedFrom);
        Files.writeString(
                Files.createDirectories(path).resolve("archive.json"),
                "{\"format\":%d,\"cluster_id\":\"a\",\"graph\":\"%s\",\"window\":%d%s%s}"
                        .formatted(
                                format,
                                town.fingerprint(),
                                window,
                                more,
                                format == 3 ? ",\"clock_went_back\":false" : ""));
        return new ArchiveFolder(path);
    }

    static void write(ArchiveFolder folder, long from, long until, WireQuery... queries) throws IOException {
        for (long first = from; first <= until; first += Series.TICKS_A_FILE) {
            try (FileChannel file = FileChannel.open(
                    folder.file(Series.WHOLE_TICKS, first), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                ArchiveFrame.ofQueries(first, List.of(queries)).writeTo(file);
                TickCodec codec = new TickCodec();
                for (long tick = first; tick <= Math.min(until, first + Series.TICKS_A_FILE - 1); tick++) {
                    new ArchiveFrame(ArchiveFrame.POSITIONS, tick, codec.encode(Town.traffic(tick))).writeTo(file);
                }
            }
        }
    }
}
