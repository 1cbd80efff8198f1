package io.tailwatch.control;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster remembers of ids and feeds besides their queries. Immutable.
 *
 * <p>None are kept until the log has an entry of a release that knows them. Replicas come to that entry from different
 * checkpoints, which have no rows, so any that a replay made before it would differ between them.
 *
 * @param now the Unix second of the newest entry
 * @param sweptAt the newest such second that its leader was sure of
 */
record Rows(boolean areKept, long now, long sweptAt, Restored restored, RowTable ids, FeedTable feeds) {
    static final Rows NOT_KEPT = new Rows(false, 0, 0, Restored.NEVER, RowTable.EMPTY, FeedTable.EMPTY);

    // Both are part of the log's format.
    private static final long FEEDLESS_KEPT_SECONDS = 86_400;
    private static final int MOST_SPARED_IN_A_SWEEP = 64;

    /** A leader whose clock is behind must not shorten a row's hour. */
    Rows at(long second, boolean isSure) {
        long swept = isSure ? second : sweptAt;
        return new Rows(true, Math.max(second, swept), swept, restored, ids, feeds);
    }

    long bytes() {
        return ids.bytes() + feeds.bytes();
    }

    /** The id's own row, or null if nothing is known of the id. */
    @Nullable
    Row of(long id, QueryTable queries) {
        Row stored = stored(id);
        if (stored != null) {
            return stored;
        }
        StoredQuery newest = queries.newest(id);
        return newest == null ? null : Row.of(newest, queries);
    }

    @Nullable
    Row stored(long id) {
        List<Row> all = ids.of(id);
        return all.isEmpty() || all.getFirst().use() == Row.Use.OTHER ? null : all.getFirst();
    }

    /** Keeps the id's own row for at least an hour from now. */
    Rows keeping(Row own) {
        return with(own.keptAfter(now));
    }

    Rows with(Row own) {
        List<Row> all = new ArrayList<>(ids.of(own.id()));
        all.removeIf(row -> row.use() != Row.Use.OTHER);
        all.addFirst(own);
        return with(ids.with(own.id(), all));
    }

    /** Keeps the time of another feed's or name's change. */
    Rows withOther(long id, long fingerprint, String feed, long asOf) {
        List<Row> all = new ArrayList<>(ids.of(id));
        all.removeIf(row -> row.use() == Row.Use.OTHER
                && row.fingerprint() == fingerprint
                && row.feed().equals(feed)
                && row.asOf() <= asOf);
        all.add(Row.blank(id, Row.Use.OTHER)
                .named(fingerprint)
                .at(feed, asOf, LastChanges.NONE, true)
                .keptAfter(now));
        return with(ids.with(id, all));
    }

    /** Whether such a row has that time or a later one, for this name and feed. */
    boolean hasOther(long id, long fingerprint, String feed, long asOf) {
        return ids.of(id).stream()
                .anyMatch(row -> row.use() == Row.Use.OTHER
                        && (row.fingerprint() == fingerprint || row.fingerprint() == Row.NO_NAME)
                        && row.orders(feed)
                        && row.asOf() >= asOf);
    }

    /**
     * Forgets some of the rows that have had their hour, and raises their feeds' floors.
     *
     * @param sparesFeedless whether an end that has no feed is kept for a day if it can be, since it raises every floor
     */
    Rows sweeping(QueryTable queries, long version, boolean sparesFeedless) {
        List<Row> forgotten = new ArrayList<>();
        RowTable rest = ids.sweeping(row -> row.keptUntil() < now
                && (row.use() == Row.Use.OTHER || queries.newest(row.id()) == null)
                && forgotten.add(row));
        FeedTable floors = feeds.sweeping(now, version);
        Rows next = with(rest);
        int spared = 0;
        for (Row row : forgotten) {
            if (sparesFeedless && spared < MOST_SPARED_IN_A_SWEEP && isFeedlessAndRecent(row)) {
                next = next.withOther(row.id(), Row.NO_NAME, row.feed(), row.asOf());
                spared++;
            } else if (!row.feed().equals(Row.UNTIMED)) {
                floors = floors.raising(row.feed(), row.asOf(), version);
            }
        }
        return next.with(floors);
    }

    private boolean isFeedlessAndRecent(Row row) {
        return row.orders(QueryBook.ANY_FEED)
                && TimeUnit.NANOSECONDS.toSeconds(row.asOf()) + FEEDLESS_KEPT_SECONDS > now;
    }

    Rows with(RowTable changed) {
        return new Rows(areKept, now, sweptAt, restored, changed, feeds);
    }

    Rows with(FeedTable changed) {
        return new Rows(areKept, now, sweptAt, restored, ids, changed);
    }

    Rows with(Restored latest) {
        return new Rows(areKept, now, sweptAt, latest, ids, feeds);
    }

    void write(ByteWriter out) {
        out.unsigned(areKept ? 1 : 0).signed(now).signed(sweptAt);
        out.signed(restored.firstTick()).signed(restored.second());
        ids.write(out);
        feeds.write(out);
    }

    static Rows read(ByteReader in, boolean hasEndTimes) {
        return new Rows(
                in.unsigned() == 1,
                in.signed(),
                in.signed(),
                new Restored(in.signed(), in.signed()),
                RowTable.read(in),
                FeedTable.read(in, hasEndTimes));
    }
}
