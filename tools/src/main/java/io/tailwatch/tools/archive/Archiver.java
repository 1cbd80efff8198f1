package io.tailwatch.tools.archive;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.PositionExport;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.ListedQuery;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Follows a cluster's export into an archive, through any outage of the cluster. */
public final class Archiver {
    /** This many of the newest fixed ticks may not have closed yet. */
    private static final int OPEN_TICKS = 3;

    /** After more, the log has leapt ahead, as it does a minute after a long outage, and is searched again. */
    private static final int MOST_SINGLE_STEPS = 20;

    private static final String FIRST_QUERY = "/v1/queries/history?limit=1";
    private static final String TOO_OLD = "the cluster is of an earlier release; use that release's archive";

    /** The log keeps two windows of at least this many ticks, and over {@link #SPARE_TICKS} more. */
    private static final int LEAST_WINDOW = 60;

    private static final int SPARE_TICKS = 80;

    /** An export outlasts a short outage in silence. No cluster is stopped, restored and started in less than this. */
    private static final Duration QUICKEST_RESTORE = Duration.ofSeconds(2);

    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration CHORES_EVERY = Duration.ofSeconds(10);
    private static final int TICKS_BETWEEN_REPORTS = 60;

    /** Called again after each failure, so that a new token or server is picked up. */
    public interface Connector {
        TailwatchClient connect() throws IOException;
    }

    private final Connector connector;
    private final Histories histories;
    private final Duration kept;
    private final Consumer<String> out;

    /** Of the history that is being followed. */
    private ArchiveFolder folder;

    private ArchiveWriter writer;
    private LastWitness witness = new LastWitness();

    /** That cluster's id and history, as each export and list of queries must name them. */
    private String source = "";

    /** The newest tick in the archive, and the next to ask for. Any between them have been missed. */
    private OptionalLong lastTick = OptionalLong.empty();

    private long nextTick;

    /** The queries of all ticks up to this one have been noted. */
    private long queriesThrough = -1;

    private long ticksWritten;
    private long choresNanos = System.nanoTime() - CHORES_EVERY.toNanos();
    private boolean waiting;

    public Archiver(Connector connector, ArchiveFolder folder, Duration kept, Consumer<String> out) {
        this.connector = connector;
        histories = new Histories(folder);
        this.folder = folder;
        this.kept = kept;
        this.out = out;
        writer = new ArchiveWriter(folder);
    }

    /** Ends only when it is interrupted, cannot write, or is refused before it has archived anything. */
    public void run() throws IOException, InterruptedException {
        DurableFiles.createFolder(folder.path());
        try (FileChannel lock = FileChannel.open(
                        folder.path().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                Closeable _ = () -> writer.close()) {
            if (lock.tryLock() == null) {
                throw new BadInputException("another archive is being written in " + folder.path());
            }
            open(folder);
            while (true) {
                // Before anything is written, since the disk may be full.
                doChores();
                try (TailwatchClient client = connector.connect()) {
                    follow(client);
                } catch (ClientException e) {
                    waitOut(e);
                }
            }
        }
    }

    private void follow(TailwatchClient client) throws IOException, InterruptedException {
        JsonNode status = client.status();
        if (!status.has("cluster_id")) {
            throw new BadInputException(TOO_OLD);
        }
        claim(status, client.request("GET", FIRST_QUERY, null));
        long fixedThrough = status.path("fixed_through").asLong();
        if (fixedThrough < 0) {
            // Until its first tick, nobody knows where a cluster's ticks begin.
            Thread.sleep(PAUSE.dividedBy(10));
            return;
        }
        Duration patience = QUICKEST_RESTORE.plusMillis(status.path("tick_ms").asLong());
        for (int steps = 0; steps <= MOST_SINGLE_STEPS; steps++) {
            try (PositionExport export = client.export(nextTick, Query.FOREVER)) {
                for (long dueNanos = System.nanoTime(); ; ) {
                    PositionBatch tick = awaitNext(export);
                    requireSource(export.source());
                    if (System.nanoTime() - dueNanos >= 0 && hasGoneBack(client)) {
                        return;
                    }
                    dueNanos = System.nanoTime() + patience.toNanos();
                    archive(client, tick);
                }
            } catch (ClientException e) {
                if (e.status() != 404) {
                    throw e;
                }
                // Another cluster's 404 says nothing of this one's log.
                requireSource(sourceOf(client.request("GET", FIRST_QUERY, null)));
                // The log moves on during the search, and single steps then overtake it.
                nextTick = steps > 0 ? nextTick + 1 : oldestInLog(client, nextTick, fixedThrough - OPEN_TICKS);
                if (nextTick > fixedThrough) {
                    return;
                }
            }
        }
    }

    /** A manual clock may stand still for days, and files must expire meanwhile, the newest too. */
    private PositionBatch awaitNext(PositionExport export) throws IOException, InterruptedException {
        for (long since = System.nanoTime(); ; ) {
            Optional<PositionBatch> tick = export.poll();
            if (tick.isPresent()) {
                return tick.get();
            }
            if (Duration.ofNanos(System.nanoTime() - since).compareTo(kept) >= 0) {
                writer.close();
            }
            doChores();
        }
    }

    /** A restore of volume snapshots leaves {@code history} as it was, so nothing is taken on trust after a pause. */
    private boolean hasGoneBack(TailwatchClient client) throws IOException, InterruptedException {
        forgetQueries();
        if (!witness.contradicts(client)) {
            return false;
        }
        JsonNode status = client.status();
        JsonNode page = client.request("GET", FIRST_QUERY, null);
        requireSource(sourceOf(status));
        requireSource(sourceOf(page));
        turnTo(histories.begin(origin(status, tickAt(status, page, "now_ms"), true)));
        return true;
    }

    private void forgetQueries() throws IOException {
        writer.forgetQueries();
        queriesThrough = -1;
    }

    private void open(ArchiveFolder history) throws IOException {
        writer.close();
        folder = history;
        writer = new ArchiveWriter(history);
        witness = new LastWitness(history);
        lastTick = history.lastTickEver();
        nextTick = lastTick.orElse(-1) + 1;
        queriesThrough = -1;
    }

    /** Turns to the folder of the history that a list of queries names. */
    private void claim(JsonNode status, JsonNode page) throws IOException {
        String clusterId = status.path("cluster_id").asText();
        String history = page.path("history").asText();
        if (!page.has("history")) {
            throw new BadInputException(TOO_OLD);
        }

        source = clusterId + " " + history;
        requireSource(sourceOf(page));
        requireSource(sourceOf(status));
        // In a new archive no other history has a claim to any tick, but the log may reach back before a restore.
        boolean isNew = !histories.first().exists();
        ArchiveFolder claimed = histories.claim(origin(
                status,
                isNew ? firstTickOfHistory(status, page) : tickAt(status, page, "now_ms"),
                wasRestored(status)));
        if (!claimed.equals(folder)) {
            turnTo(claimed);
        }
    }

    private void turnTo(ArchiveFolder history) throws IOException {
        open(history);
        out.accept("The cluster has been restored or upgraded. This history of it is kept in " + history.path());
    }

    private static ArchiveFolder.Origin origin(JsonNode status, long servedFrom, boolean wasRestored) {
        return new ArchiveFolder.Origin(
                ArchiveFolder.FORMAT,
                status.path("cluster_id").asText(),
                status.path("graph").asText(),
                status.path("window").asInt(),
                status.path("history").asText(),
                servedFrom,
                wasRestored && isOnManualClock(status));
    }

    private static boolean wasRestored(JsonNode status) {
        return status.path("restored_ms").asLong() != 0;
    }

    private static boolean isOnManualClock(JsonNode status) {
        return status.path("clock").asText().equals("manual");
    }

    private static long firstTickOfHistory(JsonNode status, JsonNode page) {
        return wasRestored(status) ? tickAt(status, page, "restored_ms") : 0;
    }

    /**
     * The manual clock has no tick for a time, so there it is the current one. After a restore that is the backup's. It is
     * taken from a page of queries, since a server that is cut off or catching up gives an old one in its status.
     */
    private static long tickAt(JsonNode status, JsonNode page, String time) {
        return isOnManualClock(status)
                ? page.path("fixed_through").asLong() + 1
                : status.path(time).asLong() / status.path("tick_ms").asLong();
    }

    private static String sourceOf(JsonNode page) {
        return page.path("cluster_id").asText() + " " + page.path("history").asText();
    }

    /** Any request may reach another cluster, as through a load balancer, or this one after a restore. */
    private void requireSource(String replying) {
        if (!replying.equals(source)) {
            throw new ClientException(503, "another cluster answers, or this one has been restored");
        }
    }

    /** How far back the log reaches depends on the length of a tick and on any outage, so it is found by halving. */
    private static long oldestInLog(TailwatchClient client, long goneTick, long recentTick)
            throws InterruptedException {
        long gone = goneTick;
        long kept = Math.max(gone + 1, recentTick);
        while (kept - gone > 1) {
            long middle = gone + (kept - gone) / 2;
            try (PositionExport export = client.export(middle, middle)) {
                export.next();
                kept = middle;
            } catch (ClientException e) {
                if (e.status() != 404) {
                    throw e;
                }
                gone = middle;
            }
        }
        return kept;
    }

    private void archive(TailwatchClient client, PositionBatch tick) throws IOException, InterruptedException {
        while (queriesThrough < tick.tick()) {
            readQueries(client, tick.tick());
        }
        writer.append(tick);
        witness.note(tick);
        if (lastTick.isPresent() && tick.tick() > lastTick.getAsLong() + 1) {
            out.accept("Missed %s, which had left the cluster's log"
                    .formatted(ArchiveFolder.describe(lastTick.getAsLong() + 1, tick.tick() - 1)));
        }
        if (ticksWritten++ == 0 || waiting) {
            out.accept("Archiving from tick %d. If stopped, it loses nothing for %d ticks"
                    .formatted(tick.tick(), 2 * Math.max(folder.origin().window(), LEAST_WINDOW) + SPARE_TICKS));
            waiting = false;
        } else if (ticksWritten % TICKS_BETWEEN_REPORTS == 0) {
            out.accept("Archived through tick " + tick.tick() + ": " + writer.describeSize());
        }
        lastTick = OptionalLong.of(tick.tick());
        nextTick = tick.tick() + 1;
        doChores();
    }

    /** A query can still be ended in the newest fixed tick, so that one is asked for again. */
    private void readQueries(TailwatchClient client, long wantedTick) throws IOException, InterruptedException {
        long from = Math.max(0, queriesThrough);
        LongSummaryStatistics fixed = new LongSummaryStatistics();
        LongSummaryStatistics forgotten = new LongSummaryStatistics();
        List<ListedQuery> changed = ListedQuery.readAll(
                client, "/v1/queries/history?limit=" + Query.MAX_PER_REQUEST + "&from=" + from, page -> {
                    requireSource(sourceOf(page));
                    fixed.accept(page.path("fixed_through").asLong());
                    forgotten.accept(page.path("forgotten_through").asLong());
                });
        if (queriesThrough >= 0 && forgotten.getMax() >= from) {
            forgetQueries();
            return;
        }
        if (queriesThrough < 0 && forgotten.getMax() >= wantedTick) {
            out.accept("Missed any queries that ended in %s, which the cluster had forgotten"
                    .formatted(ArchiveFolder.describe(wantedTick, forgotten.getMax())));
        }
        writer.note(changed);
        queriesThrough = Math.max(queriesThrough, fixed.getMin());
        if (queriesThrough < wantedTick) {
            // Shards go on sealing ticks while the control group has no leader.
            Thread.sleep(PAUSE.dividedBy(10));
        }
    }

    private void waitOut(ClientException trouble) throws IOException, InterruptedException {
        if (ticksWritten == 0 && trouble.status() >= 400 && trouble.status() < 500 && trouble.status() != 429) {
            throw trouble;
        }
        if (!waiting) {
            out.accept("Waiting for tick " + nextTick + ": " + trouble.getMessage());
        }
        waiting = true;
        writer.close();
        Thread.sleep(PAUSE);
    }

    private void doChores() throws IOException {
        if (System.nanoTime() - choresNanos >= Math.min(CHORES_EVERY.toNanos(), TimeUnit.NANOSECONDS.convert(kept))) {
            choresNanos = System.nanoTime();
            for (ArchiveFolder history : histories.all().values()) {
                history.deleteWrittenBefore(Instant.now().minus(kept), writer.openFile());
            }
        }
    }
}
