package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Follows a lineage of clusters into an archive, through any outage, restore or switch. */
public final class Archiver {
    private static final Duration ROUND = Duration.ofSeconds(1);
    private static final Duration CHORES_EVERY = Duration.ofSeconds(10);

    /** How to reach each cluster that the user has named. Asked again during trouble, for a new token or server. */
    public interface Addresses {
        List<ClientOptions> read() throws IOException;
    }

    private final Addresses addresses;
    private final Archive archive;
    private final Duration kept;
    private final Report report;
    private final InstantSource clock;
    private final List<Following> followed = new ArrayList<>();
    private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private List<ClientOptions> given = List.of();

    /** Where the newest cluster that has handed over said that its successor is. */
    private List<URI> successor = List.of();

    private long choresNanos = System.nanoTime() - CHORES_EVERY.toNanos();

    public Archiver(Addresses addresses, Archive archive, Duration kept, Consumer<String> out) {
        this(addresses, archive, kept, out, InstantSource.system());
    }

    Archiver(Addresses addresses, Archive archive, Duration kept, Consumer<String> out, InstantSource clock) {
        this.addresses = addresses;
        this.archive = archive;
        this.kept = kept;
        this.clock = clock;
        report = new Report(out);
    }

    /** Ends only when it is interrupted, cannot write, meets a stranger, or is refused before it has found a cluster. */
    public void run() throws IOException, InterruptedException {
        DurableFiles.createFolder(archive.path());
        try (FileChannel lock = FileChannel.open(
                        archive.path().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                Lookout lookout = new Lookout(threads);
                Closeable _ = this::stop) {
            if (lock.tryLock() == null) {
                throw new BadInputException("another archive is being written in " + archive.path());
            }
            // Before anything is written, since the disk may be full.
            doChores();
            for (ArchiveFolder folder : archive.folders().values()) {
                if (folder.exists()) {
                    learnSuccessor(folder.origin());
                }
            }
            given = addresses.read();
            while (true) {
                take(lookout.look(ways()));
                switch (failures.poll(ROUND.toMillis(), TimeUnit.MILLISECONDS)) {
                    case null -> doChores();
                    case IOException failure -> throw failure;
                    case RuntimeException failure -> throw failure;
                    case Throwable failure -> throw new IllegalStateException(failure);
                }
            }
        }
    }

    /** A successor has its predecessor's authority and tokens. */
    private List<ClientOptions> ways() {
        List<ClientOptions> ways = new ArrayList<>(given);
        if (!successor.isEmpty()) {
            ways.add(given.getLast().withServers(successor));
        }
        return ways;
    }

    private void learnSuccessor(Origin origin) {
        LogDescription.Limit handover = origin.handover();
        if (handover != null) {
            successor = handover.urls();
        }
    }

    private void take(Lookout.Round round) throws IOException {
        List<Lookout.Sighting> withTicks = new ArrayList<>();
        for (Lookout.Sighting seen : round.sightings()) {
            LogDescription log = seen.found().log();
            if (!archive.isOfLineage(log) && given.contains(seen.way())) {
                throw ofAnotherCluster(seen);
            }
            // Until its first tick, nobody knows where a cluster's ticks begin.
            if (archive.isOfLineage(log) && log.tenure().firstTick() != null && log.fixedThrough() >= 0) {
                withTicks.add(seen);
            }
        }
        withTicks.sort(Comparator.comparingLong(
                seen -> Objects.requireNonNull(seen.found().log().tenure().firstTick())));
        for (Lookout.Sighting seen : withTicks) {
            if (!archive.isOfLineage(seen.found().log())) {
                throw ofAnotherCluster(seen);
            }
            learnSuccessor(follow(seen.found()).origin());
        }
        if (withTicks.stream().allMatch(seen -> seen.found().log().tenure().hasHandedOver())) {
            waitOut(round);
        }
    }

    private BadInputException ofAnotherCluster(Lookout.Sighting seen) {
        return new BadInputException(
                "%s is the archive of another cluster than the one at %s; give each a folder of its own"
                        .formatted(archive.path(), seen.server()));
    }

    private Following follow(Contact.Found found) throws IOException {
        for (Following known : followed) {
            if (known.origin().hasTenureOf(found.log())
                    && found.log().history().equals(known.origin().history())) {
                known.renew(found);
                return known;
            }
        }
        Following begun = new Following(archive, found, report, clock);
        followed.add(begun);
        for (Following.Task task : begun.tasks) {
            threads.execute(() -> {
                try {
                    task.run();
                } catch (IOException | InterruptedException | RuntimeException | Error failure) {
                    failures.add(failure);
                }
            });
        }
        return begun;
    }

    private void waitOut(Lookout.Round round) throws IOException {
        Optional<ClientException> refusal = round.failures().stream()
                .filter(failure -> failure.status() >= 400 && failure.status() < 500 && failure.status() != 429)
                .findFirst();
        if (refusal.isPresent() && followed.isEmpty() && round.sightings().isEmpty()) {
            throw refusal.get().status() == 404
                    ? new BadInputException("the cluster is of an earlier release; use that release's archive")
                    : refusal.get();
        }
        report.waiting(refusal.or(() -> round.failures().stream().findFirst())
                .map(failure -> String.valueOf(failure.getMessage()))
                .orElse("no cluster at these addresses is taking positions"));
        given = addresses.read();
    }

    private void doChores() throws IOException {
        if (System.nanoTime() - choresNanos >= Math.min(CHORES_EVERY.toNanos(), TimeUnit.NANOSECONDS.convert(kept))) {
            choresNanos = System.nanoTime();
            Instant limit = Instant.now().minus(kept);
            for (SeriesWriter writer : writers()) {
                writer.closeIfWrittenBefore(limit);
            }
            for (ArchiveFolder folder : archive.folders().values()) {
                folder.deleteWrittenBefore(limit);
            }
        }
    }

    private List<SeriesWriter> writers() {
        return followed.stream().flatMap(each -> each.writers.stream()).toList();
    }

    private void stop() throws IOException {
        threads.shutdownNow();
        threads.close();
        for (SeriesWriter writer : writers()) {
            writer.close();
        }
    }
}
