package io.tailwatch.tools.archive;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.LogReader;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows a lineage of clusters into an archive, through any outage, restore or switch. */
public final class Archiver {
    public static final int DEFAULT_HOURS = 72;

    private static final Duration ROUND = Duration.ofSeconds(1);

    /** How to reach a cluster that the user has named. Asked in every round, for a new token or server. */
    public interface Source {
        ClientOptions read() throws IOException;
    }

    private final GivenWays given;
    private final Archive archive;
    private final @Nullable Duration kept;
    private final Report report;
    private final InstantSource clock;
    private final CheckedClock checkedClock;
    private final OpenHistories open;
    private final List<Following> followed = new ArrayList<>();
    private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private long admittedNanos = System.nanoTime();

    /** @param kept null for as long as the folder's last run kept its files */
    public Archiver(List<Source> sources, Archive archive, @Nullable Duration kept, Consumer<String> out) {
        this(sources, archive, kept, out, InstantSource.system());
    }

    Archiver(
            List<Source> sources, Archive archive, @Nullable Duration kept, Consumer<String> out, InstantSource clock) {
        this.archive = archive;
        this.kept = kept;
        this.clock = clock;
        checkedClock = new CheckedClock(clock);
        report = new Report(out);
        given = new GivenWays(sources, report);
        open = new OpenHistories(archive, report);
    }

    /** Ends only when it is interrupted, cannot write, meets a stranger, or cannot read a cluster that answers. */
    public void run() throws IOException, InterruptedException {
        DurableFiles.createFolder(archive.path());
        try (FileChannel lock = FileChannel.open(
                        archive.path().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                ClusterDiscovery discovery = new ClusterDiscovery(threads);
                Closeable _ = this::stop) {
            if (lock.tryLock() == null) {
                throw new BadInputException("another archive is being written in " + archive.path());
            }
            Expiry expiry = new Expiry(archive, kept, checkedClock, report);
            while (true) {
                given.read(archive.first().exists());
                take(discovery.look(ways()), expiry);
                switch (failures.poll(ROUND.toMillis(), TimeUnit.MILLISECONDS)) {
                    case null -> {}
                    case IOException failure -> throw failure;
                    case RuntimeException failure -> throw failure;
                    case Throwable failure -> throw new IllegalStateException(failure);
                }
            }
        }
    }

    /** On any thread. */
    public ArchiveProgress progress() {
        return report.progress();
    }

    /** Whether this machine's clock is known to agree with the cluster's. On any thread. */
    public boolean knowsTime() {
        return checkedClock.isRight();
    }

    /** A handover names every successor, which has its predecessor's authority and tokens. */
    private List<Way> ways() throws IOException {
        List<Way> ways = new ArrayList<>(given.all());
        for (List<URI> stored : open.addresses()) {
            for (Way way : given.all()) {
                List<URI> more = LogReader.verifiable(way.options(), stored).stream()
                        .filter(url -> !way.servers().contains(url))
                        .toList();
                if (!more.isEmpty() && !ways.contains(way.to(more))) {
                    ways.add(way.to(more));
                }
            }
        }
        return ways;
    }

    private void take(ClusterDiscovery.Round round, Expiry expiry) throws IOException, InterruptedException {
        List<ClusterDiscovery.Sighting> withTicks = new ArrayList<>();
        for (ClusterDiscovery.Sighting seen : round.sightings()) {
            LogDescription log = seen.found().log();
            if (!archive.isOfLineage(log) && given.include(seen.server())) {
                throw ofAnotherCluster(seen);
            }
            // Until its first tick, nobody knows where a cluster's ticks begin.
            if (archive.isOfLineage(log) && log.tenure().firstTick() != null && log.fixedThrough() >= 0) {
                withTicks.add(seen);
            }
        }
        withTicks.sort(Comparator.comparingLong(
                seen -> Objects.requireNonNull(seen.found().log().tenure().firstTick())));
        if (!withTicks.isEmpty()) {
            expiry.runIfDue(withTicks.getLast().found(), writers());
        }
        for (ClusterDiscovery.Sighting seen : withTicks) {
            if (!archive.isOfLineage(seen.found().log())) {
                throw ofAnotherCluster(seen);
            }
            follow(seen);
        }
        open.closeSettled(withTicks.stream().map(ClusterDiscovery.Sighting::log).toList(), followed);
        if (withTicks.stream().allMatch(seen -> hasStopped(seen.log()))) {
            waitOut(round);
        } else {
            admittedNanos = System.nanoTime();
        }
    }

    /** One that release 0.6.0 enlisted, and may have replaced, only stays at the end of its lease. */
    private static boolean hasStopped(LogDescription log) {
        LogDescription.Forcible lease = log.tenure().forcible();
        return log.tenure().hasHandedOver() || (lease != null && log.fixedThrough() >= lease.afterTick());
    }

    private BadInputException ofAnotherCluster(ClusterDiscovery.Sighting seen) {
        return new BadInputException(
                "%s is the archive of another cluster than the one at %s; give each a folder of its own"
                        .formatted(archive.path(), seen.server()));
    }

    private void follow(ClusterDiscovery.Sighting seen) throws IOException {
        for (Following known : followed) {
            if (known.folder.origin().isOf(seen.log())) {
                known.renew(seen);
                return;
            }
        }
        Following begun = new Following(archive, seen, report, clock);
        followed.add(begun);
        for (Following.Task task : begun.tasks) {
            threads.execute(() -> {
                try {
                    begun.run(task);
                } catch (IOException | InterruptedException | RuntimeException | Error failure) {
                    failures.add(failure);
                }
            });
        }
    }

    /** Silence may be an outage, which the archive must outlast. A lasting refusal is none. */
    private void waitOut(ClusterDiscovery.Round round) throws IOException {
        Map<URI, ClientException> refusals = new LinkedHashMap<>(round.failures());
        refusals.values()
                .removeIf(failure -> failure.status() / 100 != 4 || failure.status() == 408 || failure.status() == 429);
        if (followed.isEmpty()
                && given.all().stream().allMatch(way -> refusals.keySet().containsAll(way.servers()))) {
            ClientException first = refusals.values().iterator().next();
            throw first.status() == 404
                    ? new BadInputException("the cluster is of an earlier release; use that release's archive")
                    : first;
        }
        Optional<ClientException> refusal = refusalOfAnOwner(refusals);
        long tickMs = followed.isEmpty()
                ? Schedule.WALL.tickMillis()
                : followed.getLast().contact.latest().log().tickMs();
        if (refusal.isEmpty() || !ClusterDiscovery.shutsOut(refusal.get())) {
            admittedNanos = System.nanoTime();
        } else if (System.nanoTime() - admittedNanos
                > Duration.ofMillis(Contact.MOST_UNREAD_TICKS * tickMs).toNanos()) {
            throw new IOException(refusal.get().getMessage() + ". Unread ticks will soon leave the cluster's log");
        }
        report.waiting(refusal.or(() -> round.failures().values().stream().findFirst())
                .map(failure -> String.valueOf(failure.getMessage()))
                .orElse("no cluster at these addresses is taking positions"));
    }

    /** Any other given address may have passed to a standby, or a stranger, whose refusal says nothing of the owner. */
    private Optional<ClientException> refusalOfAnOwner(Map<URI, ClientException> refusals) throws IOException {
        List<URI> owners = open.addresses().stream().flatMap(List::stream).toList();
        return refusals.entrySet().stream()
                .filter(refusal -> owners.isEmpty() || owners.contains(refusal.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    private List<SeriesWriter> writers() {
        return followed.stream().flatMap(each -> each.writers.stream()).toList();
    }

    private void stop() throws IOException {
        threads.shutdownNow();
        threads.close();
        followed.forEach(each -> each.contact.close());
        for (SeriesWriter writer : writers()) {
            writer.close();
        }
    }
}
