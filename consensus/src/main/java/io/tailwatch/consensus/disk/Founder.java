package io.tailwatch.consensus.disk;

import io.tailwatch.model.BadInputException;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's say in whether the cluster is new. It agrees on an operator's order, which serves once. Without one it
 * agrees only if the {@link FoundingRecord} is blank, and can be made to say otherwise for good before anything is founded.
 */
public final class Founder {
    private static final Logger LOG = LoggerFactory.getLogger(Founder.class);

    private final FoundingRecord record;
    private final Path order;

    /** A founding that fails on a full disk must be able to try again. */
    private boolean wroteRecord;

    /** Only in memory, so that the order ends with the process that it was for. */
    private volatile boolean ordered;

    public Founder(FoundingRecord record, Path dataDir) {
        this.record = record;
        order = dataDir.resolve("new-cluster");
    }

    /**
     * Takes an order that is for the processes which were running at its time. The founding comes after that time, and a disk
     * that is emptied later has a later process. So one order founds once, however often it is given.
     *
     * @return false if its time is yet to come
     */
    public boolean takeOrder(Instant at) {
        Instant started =
                Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime());
        if (started.isAfter(at)) {
            throw new BadInputException(
                    ("this server started at %s, and the order is for those that were running at %s. If the cluster was founded"
                                    + " then, its servers have lost their disks. Only if it is new, give a later time")
                            .formatted(started, at));
        }
        if (at.isAfter(Instant.now())) {
            return false;
        }
        ordered = true;
        return true;
    }

    private boolean hasOrder() {
        return ordered || Files.exists(order);
    }

    /** Why this server, which has no history, does not agree to found the cluster. */
    public Optional<String> objection() {
        if (wroteRecord || hasOrder()) {
            return Optional.empty();
        }
        if (record.saysFounded()) {
            return Optional.of(
                    "a server that holds the cluster's data: this disk is empty, and " + record.folder()
                            + " shows that the cluster was founded. If all its data is gone for good, `tailwatch found` begins again");
        }
        return record.canBeKept()
                ? Optional.empty()
                : Optional.of(
                        "a server that holds the cluster's data, or an order: if the cluster is new, run `tailwatch found`");
    }

    /** Comes before the first step of a founding. */
    public void beginFounding() throws IOException {
        if (!hasOrder()) {
            record.write();
            wroteRecord = true;
        }
    }

    /** Once this disk durably has a history. */
    public void noteFounded() {
        try {
            record.write();
        } catch (IOException readOnly) {
            LOG.debug("Cannot record the founding in {}", record.folder(), readOnly);
        }
    }

    /** An order that stayed would excuse a later loss of the replicas. */
    public void consumeOrder() throws IOException {
        if (Files.deleteIfExists(order)) {
            DurableFiles.sync(order.resolveSibling("."));
        }
    }

    public Optional<Path> signOfGrowth() {
        return record.fileNamed("{grown,server-[0-9]*.json}");
    }
}
