package io.tailwatch.consensus;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What an operator is told where only a new cluster can go on. */
public final class Advice {
    private Advice() {}

    public static String afterTrip(String cause, Path dataDir, Path record) {
        return ("%s. A server never chooses between two histories, and its files are kept. To go on with the other servers'"
                        + " history, start this one with an empty data folder. To go on with its own, or if they all stop, %s."
                        + " It does not start while %s is there")
                .formatted(cause, restoreFrom(dataDir.toString()), record);
    }

    /** For a control group without a leader. {@code last} is the end of this server's replica, if it has one. */
    public static String withoutControl(List<Integer> voters, Path dataDir, Optional<LogPlace> last) {
        return "the control group waits for enough of its voters %s with their own disks. If those are gone for good, %s. %s"
                .formatted(
                        voters,
                        restoreFrom(last.isPresent() ? dataDir.toString() : "DIR"),
                        last.map(entry -> "Back up the survivor that is furthest: this one is at term %d, entry %d"
                                        .formatted(entry.term(), entry.index()))
                                .orElse("This server has no replica of it, so DIR is a surviving voter's data folder"));
    }

    private static String restoreFrom(String dataDir) {
        return "stop every server, run `tailwatch backup --data %s --out FILE`,".formatted(dataDir)
                + " and found a new cluster with `tailwatch init … --restore FILE` or `tailwatch cluster … --restore FILE`";
    }
}
