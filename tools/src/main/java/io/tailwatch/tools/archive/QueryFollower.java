package io.tailwatch.tools.archive;

import io.tailwatch.log.lease.Lease;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a cluster's queries. It waits for no shard, since the cluster forgets ended ones meanwhile. */
final class QueryFollower {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);
    private static final Duration SHORTEST_PAUSE = Duration.ofMillis(50);

    private record Source(String clusterId, String history) {}

    private record Page(List<WireQuery> queries, @Nullable Long nextAfter, long fixedThrough, long forgottenThrough) {}

    private final ArchiveFolder folder;
    private final Contact contact;
    private final Report report;
    private final QueryWriter writer;
    private final Semaphore overtaken = new Semaphore(0);

    /** The queries of all ticks up to this one are written. */
    private volatile long through;

    /** The tick from which the cluster need list only the changes, or -1 for all that it has. */
    private long listedThrough = -1;

    private long listedNanos;

    QueryFollower(ArchiveFolder folder, ArchiveFolder.Listing files, long heldThrough, Contact contact, Report report)
            throws IOException {
        this.folder = folder;
        this.contact = contact;
        this.report = report;
        writer = new QueryWriter(folder);
        through = Math.max(
                files.get(Series.QUERIES).lastTick(false).orElse(-1),
                Math.max(heldThrough, folder.origin().keptFrom() - 1));
    }

    SeriesWriter writer() {
        return writer.files;
    }

    /** From any thread. */
    void hearOf(long tick) {
        if (tick > through) {
            overtaken.release();
        }
    }

    /** Until it has the last tick of a cluster that has handed over. */
    void follow() throws IOException, InterruptedException {
        contact.persistIn("the queries", () -> through, _ -> {
            listedThrough = -1;
            while (through < lastTick(contact.latest().log())) {
                overtaken.drainPermits();
                read(contact.latest());
                Thread.sleep(SHORTEST_PAUSE);
                var _ = overtaken.tryAcquire(LONGEST_PAUSE.toMillis(), TimeUnit.MILLISECONDS);
            }
        });
    }

    private static long lastTick(LogDescription log) {
        return ArchiveOrigin.of(log, 0, false).lastTick();
    }

    /** A query can still be ended in the newest fixed tick, so that one is asked for again. */
    private void read(Contact.Found found) throws IOException, InterruptedException {
        long from = listedThrough;
        List<Page> pages = pagesFrom(found, Math.max(0, from));
        long fixed = pages.stream().mapToLong(Page::fixedThrough).min().orElseThrow();
        long forgotten = pages.stream().mapToLong(Page::forgottenThrough).max().orElseThrow();
        // A rollback of all disks changes the queries and not the cluster's name, so nothing is taken on trust after a
        // pause.
        boolean paused = System.nanoTime() - listedNanos > Holdings.QUICKEST_ROLLBACK.toNanos();
        listedNanos = System.nanoTime();
        if (from >= 0 && (paused || forgotten >= from)) {
            listedThrough = -1;
            read(found);
            return;
        }
        if (found.log().onManualClock()
                && fixed < through
                && through >= folder.origin().firstTick()) {
            throw new BadInputException(
                    "the cluster has gone back from tick %d to %d, so its disks were rolled back. %s is kept as it is; give the archive a new folder"
                            .formatted(through, fixed, folder.path()));
        }
        if (from < 0) {
            writer.forget();
            Run lost = new Run(Math.max(through + 1, found.log().oldestTick()), forgotten);
            if (lost.first() <= lost.last()) {
                report.say("Missed any queries that ended in %s, which the cluster had forgotten".formatted(lost));
            }
        }
        pages.forEach(page -> writer.note(page.queries()));
        listedThrough = Math.max(0, fixed);
        long own = Math.min(fixed, lastSurelyOwn(found.log()));
        if (own > through) {
            boolean beginsAFounder = through < 0 && folder.origin().firstTick() == 0;
            writer.append(beginsAFounder ? Math.min(own, firstOfInterest(found.log(), pages)) : through + 1, own);
            through = own;
        }
    }

    /** A founder's tenure begins with tick 0, but it did not serve those that a successor with longer ticks will. */
    private static long firstOfInterest(LogDescription log, List<Page> pages) {
        return pages.stream()
                .flatMap(page -> page.queries().stream())
                .mapToLong(query -> query.standing().firstTick())
                .reduce(log.oldestTick(), Math::min);
    }

    /** A cluster may have handed over since it was described, and then go on to copy its successor's queries. */
    private static long lastSurelyOwn(LogDescription log) {
        if (log.tenure().hasHandedOver()) {
            return lastTick(log);
        }
        LogDescription.Limit limit = log.tenure().limit();
        long leased = log.onManualClock() ? Long.MAX_VALUE : log.fixedThrough() + Lease.TICKS;
        return limit == null ? leased : Math.min(leased, limit.tick() - 1);
    }

    private static List<Page> pagesFrom(Contact.Found found, long tick) throws InterruptedException {
        Source source = new Source(found.log().cluster(), found.log().history());
        List<Page> pages = new ArrayList<>();
        String path = "/v1/queries/history?limit=" + Query.MAX_PER_REQUEST + "&from=" + tick;
        do {
            String after = pages.isEmpty() ? "" : "&after=" + pages.getLast().nextAfter();
            byte[] body = found.reader()
                    .get(found.log(), path + after, PATIENCE, reply -> source.equals(Json.read(reply, Source.class)));
            pages.add(Json.read(body, Page.class));
        } while (pages.getLast().nextAfter() != null);
        return pages;
    }
}
