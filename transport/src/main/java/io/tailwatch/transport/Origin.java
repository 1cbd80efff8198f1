package io.tailwatch.transport;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that another was founded to succeed.
 *
 * @param lineage the id of the first cluster in the line
 * @param predecessor the id of the one that it takes over from
 * @param urls where a standby follows that one; empty for a restore
 * @param backupVersion the version of the backup that it is restored from; null for a standby
 */
public record Origin(
        String lineage,
        String predecessor,
        List<String> urls,
        @Nullable Long backupVersion) {
    public Origin(String lineage, String predecessor, List<String> urls) {
        this(lineage, predecessor, urls, null);
    }
}
