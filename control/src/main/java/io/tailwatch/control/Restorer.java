package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryFile.Life;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Origin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a backup into the cluster that was founded for it, and then opens that. The control leader does it, and any
 * other server that has the file if nothing happens for a while. Copies of one file cannot disturb each other.
 */
public final class Restorer {
    /** Beside {@code config.json}. */
    public static final String FILE = "restore.jsonl";

    /** Begins a problem that will not pass by itself. */
    public static final String CANNOT = "the backup cannot be restored: ";

    /**
     * The old cluster went on giving versions after the backup, by clocks that nobody can ask any more. Ours begin this
     * far beyond both the backup and the time. It covers a clock that was a year out. See journal/backups.md.
     */
    static final long MARGIN = Duration.ofDays(400).toMillis() * Command.Leap.VERSIONS_PER_MILLISECOND;

    private static final Logger LOG = LoggerFactory.getLogger(Restorer.class);
    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Platform platform;
    private final ClusterConfig config;
    private final Liveness liveness;
    private final Groups groups;
    private final Control control;
    private final Supplier<QueryLimit> limit;
    private final long startedNanos;
    private volatile @Nullable String problem;
    private volatile @Nullable String leftover;

    // On its loop.
    private long held;
    private long stillSinceNanos;
    private boolean mayHurry = true;

    public Restorer(
            Platform platform,
            ClusterConfig config,
            Liveness liveness,
            Groups groups,
            Control control,
            Supplier<QueryLimit> limit) {
        this.platform = platform;
        this.config = config;
        this.liveness = liveness;
        this.groups = groups;
        this.control = control;
        this.limit = limit;
        startedNanos = platform.nanos();
    }

    /** Does nothing in a cluster that was not founded by a restore. */
    public void start(Path file) {
        Origin origin = config.origin();
        if (origin != null && origin.backupVersion() != null) {
            Loop loop = platform.newDiskLoop("restore");
            stillSinceNanos = platform.nanos();
            loop.execute(() -> step(loop, file, origin));
        }
    }

    public List<String> problems() {
        return Optional.ofNullable(isWanted() ? problem : leftover).stream().toList();
    }

    /**
     * The order that opens a cluster which has all of this backup.
     *
     * @param stoppedMillis by when the old cluster had stopped, having taken positions for ticks a little ahead
     */
    static Command.TakeOver takeOver(QueryFile.Header backup, long stoppedMillis, long nowMillis) {
        var schedule = backup.settings().schedule();
        long firstTick = schedule.manual() ? backup.fixedThrough() + 1 : schedule.tickAt(nowMillis);
        long knownFrom = schedule.manual()
                ? firstTick
                : Math.max(firstTick, schedule.tickAt(stoppedMillis) + Schedule.MAX_TICKS_AHEAD + 1);
        // The backup's age, if the clocks are right. Whatever they are, a later restore of the same backup gets more.
        long age = Math.floorMod(
                nowMillis * Command.Leap.VERSIONS_PER_MILLISECOND + backup.lead() - backup.version(), MARGIN);
        return new Command.TakeOver(
                firstTick, knownFrom, backup.version() + age + MARGIN, backup.lead() + MARGIN, true);
    }

    /** A cluster that has had ticks, and now follows its own successor, is never restored again. */
    private boolean isWanted() {
        ClusterState state = control.view().clusterState();
        return state.tenure().role() == Tenure.Role.FOLLOWING && state.fixedThrough() < 0;
    }

    private void step(Loop loop, Path file, Origin origin) {
        if (!isWanted()) {
            delete(loop, file);
            return;
        }
        CompletableFuture<Void> attempt = isDue()
                ? control.submit(Command.NOTHING).thenCompose(_ -> restoreOn(loop, file, origin))
                : CompletableFuture.completedFuture(null);
        loop.when(attempt, (_, failure) -> {
            if (failure != null) {
                note(Failures.cause(failure));
            }
            loop.after(PERIOD, () -> step(loop, file, origin));
        });
    }

    private boolean isDue() {
        long heldNow = control.view().queryLoad().tableBytes();
        if (heldNow != held
                || !liveness.hasMajority()
                || groups.leader(Groups.CONTROL).isEmpty()) {
            held = heldNow;
            stillSinceNanos = platform.nanos();
            problem = null;
            return false;
        }
        return (mayHurry && groups.leads(Groups.CONTROL)) || platform.nanos() - stillSinceNanos > PATIENCE.toNanos();
    }

    private void note(Throwable failure) {
        stillSinceNanos = platform.nanos();
        switch (failure) {
            case ChangeException passing
            when passing.kind() != ChangeException.Kind.TOO_MANY -> LOG.debug("The restore was interrupted", passing);
            case ChangeException _, BadInputException _, IOException _, UncheckedIOException _ ->
                report(CANNOT + failure.getMessage());
            default -> throw new CompletionException(failure);
        }
    }

    /** Only an operator can mend it, so it is looked at less often. */
    private void report(String line) {
        if (isWanted() && !line.equals(problem)) {
            LOG.error("{}", line);
        }
        problem = line;
        mayHurry = false;
    }

    private CompletableFuture<Void> restoreOn(Loop loop, Path file, Origin origin) {
        return loop.call(() -> {
            try {
                return restore(loop, file, origin);
            } catch (IOException | BadInputException e) {
                return CompletableFuture.failedFuture(e);
            }
        });
    }

    private CompletableFuture<Void> restore(Loop loop, Path file, Origin origin) throws IOException {
        if (!isWanted()) {
            return CompletableFuture.completedFuture(null);
        }
        if (!Files.exists(file)) {
            stillSinceNanos = platform.nanos();
            report("waiting for the backup: copy %s from the folder that init wrote to %s".formatted(FILE, file));
            return CompletableFuture.completedFuture(null);
        }
        check(file, origin);
        problem = null;
        LOG.info("Restoring {}", file);
        QueryFileReader reader = QueryFileReader.of(file);
        return Futures.after(QueryCopy.run(reader, control, limit.get(), loop), (_, _) -> close(reader))
                .thenCompose(_ -> open(reader.header()));
    }

    private CompletableFuture<Void> open(QueryFile.Header backup) {
        if (liveness.mayBeAhead() || liveness.mayBeBehind() || !liveness.hasMajority()) {
            throw new ChangeException(ChangeException.Kind.UNAVAILABLE, "this server cannot confirm the time");
        }
        long now = liveness.nowMillis();
        Command.TakeOver order = takeOver(
                backup, now - Duration.ofNanos(platform.nanos() - startedNanos).toMillis(), now);
        // On the manual clock the ticks begin with the first that is named.
        return control.submit(
                        order.firstTick() > 0
                                ? new Command.Name(order.firstTick(), Command.Name.FOR_GOOD)
                                : Command.NOTHING)
                .thenCompose(_ -> control.submit(order));
    }

    /** All of it first, so that a file which will not do costs no memory. */
    private void check(Path file, Origin origin) throws IOException {
        try (QueryFileReader reader = QueryFileReader.of(file)) {
            QueryFile.Header header = reader.header();
            if (!header.cluster().equals(origin.predecessor())
                    || !Long.valueOf(header.version()).equals(origin.backupVersion())
                    || !header.settings().equals(QueryFile.Settings.of(config))) {
                throw new BadInputException(file + " is not the one that was written with this config.json");
            }
            QueryLoad load = QueryLoad.NONE;
            for (var id = reader.nextId(); id.isPresent(); id = reader.nextId()) {
                for (Life life : id.get().lives()) {
                    load = load.plus(StoredQuery.of(life, 0).load(header.fixedThrough(), 1));
                }
            }
            reader.finish();
            QueryLimit room = limit.get();
            if (!room.holdsCopy(load, 0)) {
                throw new BadInputException(("its %d queries need %d MB on each server, and the smallest heap has room"
                                + " for %d: raise -Xmx in TAILWATCH_JAVA_OPTS and start the servers again, or restore"
                                + " to more servers")
                        .formatted(load.held(), Math.ceilDiv(room.bytesOf(load), 1 << 20), room.maxBytes() >> 20));
            }
        }
    }

    private static void close(QueryFileReader reader) {
        try {
            reader.close();
        } catch (IOException e) {
            LOG.debug("The backup could not be closed", e);
        }
    }

    /** The folder may be read-only. */
    private void delete(Loop loop, Path file) {
        try {
            if (Files.exists(file)) {
                Files.deleteIfExists(file);
            }
            leftover = null;
        } catch (IOException e) {
            String line = file + " has been restored, and names riders. This server cannot delete it, so do that";
            if (leftover == null) {
                LOG.warn("{}: {}", line, e.toString());
            }
            leftover = line;
            loop.after(Duration.ofSeconds(1), () -> delete(loop, file));
        }
    }
}
