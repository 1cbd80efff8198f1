package io.tailwatch.control;

import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The {@link FeedRow rows of feeds}. The floor of {@link QueryBook#ANY_FEED} holds for all of them. Immutable.
 *
 * @param sweptThrough the feed after which the next sweep begins
 */
record FeedTable(SortedTree<FeedRow> rows, int size, long bytes, String sweptThrough) {
    /** Past this many, old floors join the one for all feeds. A feed for each ride would otherwise fill the heap. */
    static final int SPARE = 10_000;

    private static final int LEAST_SWEPT = 2000;
    private static final int SWEEPS_TO_PASS_OVER_ALL = 300;

    static final FeedTable EMPTY =
            new FeedTable(SortedTree.of(Comparator.comparing(FeedRow::feed), List.of()), 0, 0, QueryBook.ANY_FEED);

    FeedRow of(String feed) {
        FeedRow row = rows.lastIn(other -> other.feed().compareTo(feed));
        return row == null ? FeedRow.blank(feed) : row;
    }

    long floor(String feed) {
        return Math.max(of(feed).floor(), of(QueryBook.ANY_FEED).floor());
    }

    FeedTable raising(String feed, long floor, long version) {
        return floor <= floor(feed) ? this : with(of(feed).raising(floor, version));
    }

    FeedTable with(FeedRow row) {
        int added = (isBlank(row) ? 0 : 1) - (isBlank(of(row.feed())) ? 0 : 1);
        return new FeedTable(
                isBlank(row) ? rows.without(row) : rows.with(row),
                size + added,
                bytes + added * row.bytes(),
                sweptThrough);
    }

    private static boolean isBlank(FeedRow row) {
        return row.floor() == StandingQuery.NO_TIME && !row.wasEnded();
    }

    List<FeedRow> changedAfter(long version) {
        return rows.listOf(_ -> 0).stream()
                .filter(row -> row.changed() > version)
                .toList();
    }

    /** Passes over the next few rows, and forgets what has had its hour. */
    FeedTable sweeping(long second, long version) {
        int most = Math.max(LEAST_SWEPT, size / SWEEPS_TO_PASS_OVER_ALL);
        List<FeedRow> swept = new ArrayList<>();
        boolean wasLast = rows.scan(
                row -> row.feed().compareTo(sweptThrough) > 0 ? 0 : -1, row -> swept.add(row) && swept.size() < most);
        FeedTable next = new FeedTable(
                rows,
                size,
                bytes,
                wasLast ? QueryBook.ANY_FEED : swept.getLast().feed());
        for (FeedRow row : swept) {
            if (row.keptUntil() >= second) {
                continue;
            }
            if (next.size > SPARE && TimeUnit.NANOSECONDS.toSeconds(row.floor()) + Row.KEPT_SECONDS < second) {
                next = next.with(FeedRow.blank(row.feed())).raising(QueryBook.ANY_FEED, row.floor(), version);
            } else if (row.wasEnded()) {
                next = next.with(row.forgettingEnd());
            }
        }
        return next;
    }

    void write(ByteWriter out) {
        out.text(sweptThrough).unsigned(size);
        rows.forEachIn(
                _ -> 0,
                row -> out.text(row.feed())
                        .signed(row.floor())
                        .signed(row.firstEnd())
                        .signed(row.keptUntil())
                        .signed(row.endedAt())
                        .signed(row.changed()));
    }

    static FeedTable read(ByteReader in, boolean hasEndTimes) {
        FeedTable table = new FeedTable(EMPTY.rows, 0, 0, in.text());
        for (int left = in.unsignedInt(); left > 0; left--) {
            table = table.with(new FeedRow(
                    in.text(), in.signed(), in.signed(), in.signed(), hasEndTimes ? in.signed() : 0, in.signed()));
        }
        return table;
    }
}
