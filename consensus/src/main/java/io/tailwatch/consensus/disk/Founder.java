package io.tailwatch.consensus.disk;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's say in whether the cluster is new. It agrees on an order, which has a time and is for the processes that were
 * running then. The founding comes after that time, and a disk that is emptied later has a later process. So one order founds
 * once, however often it is given.
 *
 * <p>Without one it agrees only if the {@link FoundingRecord} is blank, and can be made to say otherwise for good before
 * anything is founded. It never agrees before the configuration's own order, which would then be left to found again.
 */
public final class Founder {
    private static final Logger LOG = LoggerFactory.getLogger(Founder.class);

    private final FoundingRecord record;
    private final Optional<Instant> configured;
    private final Instant started;
    private final InstantSource clock;

    /** Up to release 0.6.0 this file was an order. */
    private final Path formerOrder;

    /** A founding that fails on a full disk must be able to try again. */
    private boolean wroteRecord;

    /** Only in memory, so that the order ends with the process that it was for. */
    private volatile boolean ordered;

    /** @param configured the time of the configuration's order */
    public Founder(FoundingRecord record, Path dataDir, Optional<Instant> configured) {
        this(
                record,
                dataDir,
                configured,
                Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime()),
                InstantSource.system());
    }

    Founder(FoundingRecord record, Path dataDir, Optional<Instant> configured, Instant started, InstantSource clock) {
        this.record = record;
        this.configured = configured;
        this.started = started;
        this.clock = clock;
        formerOrder = dataDir.resolve("new-cluster");
    }

    /** False if its time, or the configuration's, is yet to come. */
    public boolean takeOrder(Instant at) {
        if (started.isAfter(at)) {
            throw new BadInputException(missed(at));
        }
        if (at.isAfter(clock.instant()) || awaitedTime().isPresent()) {
            return false;
        }
        ordered = true;
        return true;
    }

    private String missed(Instant order) {
        return ("this server started at %s, and the order is for those that were running at %s. If the cluster was founded"
                        + " then, its servers have lost their disks. Only if it is new, run `tailwatch found` at a terminal")
                .formatted(started, order);
    }

    private Optional<Instant> awaitedTime() {
        return configured.filter(time -> time.isAfter(clock.instant()));
    }

    private boolean hasOrder() {
        return ordered || configured.filter(time -> !started.isAfter(time)).isPresent();
    }

    /** Why this server, which has no history, does not agree to found the cluster. */
    public Optional<String> objection() {
        Optional<Instant> awaited = awaitedTime();
        if (awaited.isPresent()) {
            return Optional.of(awaited.get() + ", when config.json has the cluster founded");
        }
        if (wroteRecord || hasOrder()) {
            return Optional.empty();
        }
        String holder = "a server that holds the cluster's data";
        if (configured.isPresent()) {
            return Optional.of(holder + ": " + missed(configured.get()));
        }
        String unheeded = Files.exists(formerOrder)
                ? ". " + formerOrder + " is no longer an order: for a job, give `init --found-at`"
                : "";
        if (record.saysFounded()) {
            return Optional.of(holder + ": this disk is empty, and " + record.folder()
                    + " shows that the cluster was founded. If all its data is gone for good, `tailwatch found` begins again"
                    + unheeded);
        }
        return record.canBeKept()
                ? Optional.empty()
                : Optional.of(holder + ", or an order: if the cluster is new, run `tailwatch found`" + unheeded);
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

    public Optional<Path> signOfGrowth() {
        return record.fileNamed("{grown,server-[0-9]*.json}");
    }
}
