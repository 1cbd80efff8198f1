package io.tailwatch.control;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The queries that stand, or ended so lately that their results can still be resumed. Immutable, so that readers and
 * checkpoints need no lock. A change, and every read that is not of all queries, costs what it touches.
 */
final class QueryTable {
    /**
     * Ended queries are kept past their time while there are no more than this many. A subscriber that lags, as after
     * one close of many ticks, then still gets a result for each of its ticks.
     */
    static final int SPARE_ENDED = 10_000;

    /** Part of the log's format. */
    private static final int NEWEST_KEPT = 16;

    private static final long NO_TICK = Long.MIN_VALUE;

    private static final Comparator<StoredQuery> BY_ID =
            (a, b) -> a.id() != b.id() ? Long.compare(a.id(), b.id()) : Integer.compare(a.generation(), b.generation());
    private static final Comparator<StoredQuery> BY_FEED =
            (a, b) -> thenById(a.feed().compareTo(b.feed()), a, b);
    private static final Comparator<StoredQuery> BY_RIDER = (a, b) -> thenById(
            a.rider() != b.rider() ? Long.compare(a.rider(), b.rider()) : Long.compare(a.lastTick(), b.lastTick()),
            a,
            b);
    private static final Comparator<StoredQuery> BY_START =
            (a, b) -> thenById(Long.compare(a.firstTick(), b.firstTick()), a, b);
    private static final Comparator<StoredQuery> BY_END =
            (a, b) -> thenById(Long.compare(a.lastTick(), b.lastTick()), a, b);

    static final QueryTable EMPTY = new QueryTable(List.of());

    // Assigned only in a copy that nobody else has seen yet.
    private SortedTree<StoredQuery> byId;
    private BufferedTree<StoredQuery> byFeed;
    private BufferedTree<StoredQuery> byRider;
    private BufferedTree<StoredQuery> byStart;
    /** Only those that have an end. */
    private BufferedTree<StoredQuery> byEnd;

    private int ids;
    private int withAnEnd;
    private QueryLoad load = QueryLoad.NONE;
    private RiderLoads riderLoads = RiderLoads.EMPTY;
    private long fixedThrough;
    /** The last tick of the queries that are partly forgotten. */
    private long forgetting;
    /** No query that ended after this tick has been forgotten. */
    private long forgottenThrough;

    QueryTable(List<StoredQuery> all) {
        this(all, -1, NO_TICK, NO_TICK);
    }

    /** The lives of one id must be adjacent. */
    private QueryTable(List<StoredQuery> all, long fixedThrough, long forgetting, long forgottenThrough) {
        this.fixedThrough = fixedThrough;
        this.forgetting = forgetting;
        this.forgottenThrough = forgottenThrough;
        byId = SortedTree.of(BY_ID, all);
        byFeed = new BufferedTree<>(SortedTree.of(BY_FEED, all));
        byRider = new BufferedTree<>(SortedTree.of(BY_RIDER, all));
        byStart = new BufferedTree<>(SortedTree.of(BY_START, all));
        byEnd = new BufferedTree<>(
                SortedTree.of(BY_END, all.stream().filter(StoredQuery::hasAnEnd).toList()));
        for (StoredQuery query : all) {
            ids += query.generation() == 0 ? 1 : 0;
            count(query, 1);
        }
    }

    private QueryTable(QueryTable original) {
        byId = original.byId;
        byFeed = original.byFeed;
        byRider = original.byRider;
        byStart = original.byStart;
        byEnd = original.byEnd;
        ids = original.ids;
        withAnEnd = original.withAnEnd;
        load = original.load;
        riderLoads = original.riderLoads;
        fixedThrough = original.fixedThrough;
        forgetting = original.forgetting;
        forgottenThrough = original.forgottenThrough;
    }

    private static int thenById(int order, StoredQuery a, StoredQuery b) {
        return order != 0 ? order : BY_ID.compare(a, b);
    }

    private static int placeIn(long from, long through, long value) {
        return value < from ? -1 : value > through ? 1 : 0;
    }

    /** Call it before another thread may have the table. */
    QueryTable settled() {
        List.of(byFeed, byRider, byStart, byEnd).forEach(BufferedTree::read);
        return this;
    }

    int ids() {
        return ids;
    }

    long forgottenThrough() {
        return Math.max(-1, forgottenThrough);
    }

    QueryLoad load() {
        return load;
    }

    RiderLoads riderLoads() {
        return riderLoads;
    }

    @Nullable
    StoredQuery newest(long id) {
        return byId.lastIn(query -> Long.compare(query.id(), id));
    }

    /** Of the same id. */
    @Nullable
    StoredQuery before(StoredQuery later) {
        return byId.lastIn(query -> query.id() != later.id()
                ? Long.compare(query.id(), later.id())
                : query.generation() < later.generation() ? 0 : 1);
    }

    /** An id may have thousands, and this reads only as many as are asked for. */
    Stream<StoredQuery> newestFirst(long id) {
        StoredQuery newest = newest(id);
        return newest == null ? Stream.empty() : Stream.iterate(newest, Objects::nonNull, this::before);
    }

    OptionalLong idAfter(long id) {
        long[] found = {-1};
        byId.scan(query -> query.id() > id ? 0 : -1, query -> {
            found[0] = query.id();
            return false;
        });
        return found[0] < 0 ? OptionalLong.empty() : OptionalLong.of(found[0]);
    }

    /** Oldest first. */
    List<StoredQuery> lives(long id) {
        List<StoredQuery> found = new ArrayList<>(1);
        byId.forEachIn(query -> Long.compare(query.id(), id), found::add);
        return found;
    }

    /** An earlier release's queries have no version. Only the last of an id is shown so, or one version would name several. */
    StandingQuery shown(StoredQuery query) {
        boolean replaced = query.addedVersion() == StandingQuery.NO_VERSION
                && query.hasAnEnd()
                && lives(query.id()).stream()
                        .anyMatch(later -> later.generation() > query.generation()
                                && later.addedVersion() == StandingQuery.NO_VERSION);
        return replaced
                ? new StandingQuery(
                        query.query(), query.firstTick(), query.lastTick(), QueryBook.standInVersion(query.firstTick()))
                : query.standing();
    }

    List<StandingQuery> ofFeed(String feed, long firstTick, long lastTick) {
        List<StoredQuery> held = byFeed.read().listOf(query -> query.feed().compareTo(feed));
        StoredQuery[] covering = held.toArray(new StoredQuery[0]);
        int count = 0;
        // A short loop without a branch, so that the cache misses overlap.
        for (StoredQuery query : covering) {
            covering[count] = query;
            count += Math.max(query.firstTick(), firstTick) <= Math.min(query.lastTick(), lastTick) ? 1 : 0;
        }
        return QueryList.of(covering, count, this::shown);
    }

    /** The first so many of a feed's queries after that id that pass the test, and any more with the last one's id. */
    List<StoredQuery> inFeed(String feed, long afterId, int limit, Predicate<StoredQuery> test) {
        List<StoredQuery> found = new ArrayList<>();
        byFeed.read()
                .scan(
                        query -> query.feed().equals(feed)
                                ? (query.id() > afterId ? 0 : -1)
                                : query.feed().compareTo(feed),
                        query -> {
                            boolean wanted =
                                    found.size() < limit || found.getLast().id() == query.id();
                            if (wanted && test.test(query)) {
                                found.add(query);
                            }
                            return wanted;
                        });
        return found;
    }

    QueryBook.Page standing(long afterId, int limit) {
        return page(afterId, limit, this::stands);
    }

    List<StandingQuery> standingIn(String feed, int limit) {
        return inFeed(feed, -1, limit, this::stands).stream().map(this::shown).toList();
    }

    private boolean stands(StoredQuery query) {
        return query.standsAfter(fixedThrough);
    }

    QueryBook.Page begunOrEndedSince(long tick, long afterId, int limit) {
        return page(
                afterId,
                limit,
                query -> query.hasTicks()
                        && (placeIn(tick, fixedThrough, query.firstTick()) == 0
                                || placeIn(tick, fixedThrough, query.lastTick()) == 0));
    }

    private QueryBook.Page page(long afterId, int limit, Predicate<StoredQuery> test) {
        List<StoredQuery> found = new ArrayList<>();
        boolean isLast = byId.scan(query -> query.id() > afterId ? 0 : -1, query -> {
            if (!test.test(query)) {
                return true;
            }
            return (found.size() < limit || found.getLast().id() == query.id()) && found.add(query);
        });
        return new QueryBook.Page(
                found.stream().map(this::shown).toList(),
                isLast ? OptionalLong.empty() : OptionalLong.of(found.getLast().id()),
                fixedThrough,
                forgottenThrough());
    }

    boolean isEmptyAt(long tick) {
        return byId.scan(_ -> 0, query -> !query.covers(tick));
    }

    List<Query> ofRider(long rider, long tick) {
        List<Query> found = new ArrayList<>(0);
        byRider.read().forEachIn(query -> Long.compare(query.rider(), rider), query -> {
            if (query.covers(tick)) {
                found.add(query.numbered());
            }
        });
        found.sort(Comparator.comparingLong(Query::id));
        return found;
    }

    boolean hasRider(long rider, long tick) {
        boolean[] found = {false};
        byRider.read().scan(query -> Long.compare(query.rider(), rider), query -> {
            found[0] = query.covers(tick);
            return !found[0];
        });
        return found[0];
    }

    /** Of a query that stands, or whose last tick is the one under way. */
    boolean hasRider(long rider) {
        StoredQuery lastToEnd = byRider.read().lastIn(query -> Long.compare(query.rider(), rider));
        return lastToEnd != null && (lastToEnd.lastTick() > fixedThrough || lastToEnd.covers(fixedThrough));
    }

    /** A rider may come more than once. */
    void forEachRider(long tick, LongConsumer riders) {
        byRider.read().forEachIn(_ -> 0, query -> {
            if (query.covers(tick)) {
                riders.accept(query.rider());
            }
        });
    }

    /** Visits at least the riders of the queries that it holds and the other does not. */
    void forEachRiderAddedSince(QueryTable other, LongConsumer riders) {
        byStart.read().forEachNotIn(other.byStart.read(), query -> riders.accept(query.rider()));
    }

    /** Visits at least those whose queries differ between a tick and a later one. False if it no longer knows. */
    boolean forEachRiderChanged(long fromTick, long toTick, LongConsumer riders) {
        if (fromTick <= forgottenThrough) {
            return false;
        }
        Consumer<StoredQuery> visitor = query -> riders.accept(query.rider());
        byStart.read().forEachIn(query -> placeIn(fromTick + 1, toTick, query.firstTick()), visitor);
        byEnd.read().forEachIn(query -> placeIn(fromTick, toTick - 1, query.lastTick()), visitor);
        return true;
    }

    /** Queries whose last tick is fixed no longer count as standing. */
    QueryTable fixing(long tick) {
        if (tick <= fixedThrough) {
            return this;
        }
        QueryTable next = new QueryTable(this);
        next.fixedThrough = tick;
        byEnd.read()
                .forEachIn(
                        query -> placeIn(fixedThrough + 1, tick, query.lastTick()),
                        query -> next.charge(query.rider(), query.ending()));
        return next;
    }

    /** Begins a new life of the query's id. */
    QueryTable adding(Query query, long addedVersion, long firstTick, long asOf) {
        QueriesTooLargeError.throwIfOverTheHeap(load.tableBytes());
        StoredQuery earlier = newest(query.id());
        QueryTable next = new QueryTable(this);
        next.ids += earlier == null ? 1 : 0;
        next.put(StoredQuery.of(
                new QueryFile.Life(query, addedVersion, firstTick, query.untilTick(), false, asOf),
                earlier == null ? 0 : earlier.generation() + 1));
        return next;
    }

    /**
     * To be called after each addition. A backlog may replace a query thousands of times within a tick. Of the queries that
     * so never had a tick, an id keeps only its oldest, and those among its newest few.
     */
    QueryTable thinning(long id) {
        StoredQuery passed = newestFirst(id).skip(NEWEST_KEPT).findFirst().orElse(null);
        if (passed == null || passed.hasTicks() || before(passed) == null) {
            return this;
        }
        QueryTable next = new QueryTable(this);
        next.remove(passed);
        return next;
    }

    /** Gives each of these ids the lives that it has in another cluster, which has forgotten some through that tick. */
    QueryTable replacing(List<QueryFile.OfId> rows, long forgottenThere) {
        QueriesTooLargeError.throwIfOverTheHeap(load.tableBytes());
        QueryTable next = new QueryTable(this);
        next.forgottenThrough = Math.max(forgottenThrough, forgottenThere);
        for (QueryFile.OfId row : rows) {
            List<StoredQuery> before = next.lives(row.id());
            before.forEach(next::remove);
            for (int generation = 0; generation < row.lives().size(); generation++) {
                next.put(StoredQuery.of(row.lives().get(generation), generation));
            }
            next.ids += Integer.signum(row.lives().size()) - Integer.signum(before.size());
        }
        return next;
    }

    /**
     * Drops the lives that one later version added together. A lone one stays: it may be a replacement, whose id must
     * not be left with no query. This passes over all queries.
     */
    QueryTable withoutBatchesAfter(long version) {
        Map<Long, List<Long>> idsByVersion = new HashMap<>();
        byId.forEachIn(_ -> 0, query -> {
            if (query.addedVersion() > version) {
                idsByVersion
                        .computeIfAbsent(query.addedVersion(), _ -> new ArrayList<>())
                        .add(query.id());
            }
        });
        idsByVersion.values().removeIf(batch -> batch.size() == 1);
        List<QueryFile.OfId> rows = idsByVersion.values().stream()
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .map(id -> new QueryFile.OfId(
                        id,
                        lives(id).stream()
                                .filter(life -> !idsByVersion.containsKey(life.addedVersion()))
                                .map(StoredQuery::life)
                                .toList(),
                        List.of()))
                .toList();
        return replacing(rows, forgottenThrough);
    }

    List<StoredQuery> startingFrom(long tick) {
        return byStart.read().listOf(query -> query.firstTick() < tick ? -1 : 0);
    }

    QueryTable changing(StoredQuery query, StoredQuery into) {
        QueryTable next = new QueryTable(this);
        next.remove(query);
        next.put(into);
        return next;
    }

    /** Ends a query after this tick, which is no earlier than the newest fixed, unless it ends sooner. */
    QueryTable deleting(StoredQuery query, long tick) {
        QueryTable next = new QueryTable(this);
        next.byEnd = query.hasAnEnd() ? byEnd.without(query) : byEnd;
        next.byRider = byRider.without(query);
        next.count(query, -1);
        next.put(query.deletedAfter(tick));
        return next;
    }

    /** Forgets at most so many, and the spare ones only if they ended before the second tick. Those with the same last tick all go, so the next call takes up what is left of them. */
    QueryTable forgettingEndedBefore(
            long tick, long spareTick, int most, BiConsumer<StoredQuery, QueryTable> beforeEach) {
        QueryTable next = new QueryTable(this);
        int[] left = {most};
        byEnd.read().scan(_ -> 0, oldest -> {
            boolean due = left[0] > 0
                    && (oldest.lastTick() == next.forgetting
                            || oldest.lastTick() < (next.withAnEnd <= SPARE_ENDED ? spareTick : tick));
            if (due) {
                beforeEach.accept(oldest, next);
                next.forget(oldest);
                left[0]--;
            }
            return due;
        });
        next.forgetting = left[0] > 0 ? NO_TICK : next.forgetting;
        return next;
    }

    private void put(StoredQuery query) {
        byId = byId.with(query);
        byFeed = byFeed.with(query);
        byRider = byRider.with(query);
        byStart = byStart.with(query);
        byEnd = query.hasAnEnd() ? byEnd.with(query) : byEnd;
        count(query, 1);
    }

    private void remove(StoredQuery query) {
        byId = byId.without(query);
        byFeed = byFeed.without(query);
        byRider = byRider.without(query);
        byStart = byStart.without(query);
        byEnd = byEnd.without(query);
        count(query, -1);
    }

    private void forget(StoredQuery query) {
        remove(query);
        ids -= newest(query.id()) == null ? 1 : 0;
        forgetting = query.lastTick();
        forgottenThrough = Math.max(forgottenThrough, forgetting);
    }

    private void count(StoredQuery query, int sign) {
        charge(query.rider(), query.load(fixedThrough, sign));
        withAnEnd += query.hasAnEnd() ? sign : 0;
    }

    private void charge(long rider, QueryLoad change) {
        load = load.plus(change);
        riderLoads = riderLoads.plus(rider, change);
    }

    /** This must come last, since it runs to the end of the bytes. */
    void write(ByteWriter out) {
        out.signed(forgetting).signed(forgottenThrough);
        QueryCodec codec = new QueryCodec();
        byId.forEachIn(_ -> 0, query -> codec.write(query.life(), out));
    }

    static QueryTable read(ByteReader in, long fixedThrough, boolean hasAddedVersions) {
        long forgetting = in.signed();
        long forgottenThrough = in.signed();
        return new QueryTable(readLives(in, hasAddedVersions), fixedThrough, forgetting, forgottenThrough);
    }

    /** That format does not say what was forgotten, so any query that has ended may have been. */
    static QueryTable readFormat2(ByteReader in, long fixedThrough) {
        return new QueryTable(readLives(in, false), fixedThrough, NO_TICK, fixedThrough);
    }

    private static List<StoredQuery> readLives(ByteReader in, boolean hasAddedVersions) {
        List<StoredQuery> all = new ArrayList<>();
        QueryCodec codec = new QueryCodec();
        long tableBytes = 0;
        while (in.hasMore()) {
            QueryFile.Life life = codec.readLife(in, hasAddedVersions);
            Query query = life.query();
            tableBytes += QueryLoad.of(query).tableBytes();
            QueriesTooLargeError.throwIfOverTheHeap(tableBytes);
            boolean sameId = !all.isEmpty() && all.getLast().id() == query.id();
            int generation = sameId ? all.getLast().generation() + 1 : 0;
            all.add(StoredQuery.of(life, generation));
        }
        return all;
    }
}
