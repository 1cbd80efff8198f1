package io.tailwatch.gateway.http;

import io.tailwatch.control.QueryBook;
import io.tailwatch.control.QuerySnapshot;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.NamedQuery;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A query book in memory. The added versions of an id's queries count from 1. */
public final class FakeBook implements QueryBook {
    /** Changes fail in this way, if it is set. */
    public volatile ChangeException.Kind failure;

    /** The version that each change named. */
    public final List<Long> namedVersions = new CopyOnWriteArrayList<>();

    /** The changes that came with a time, or beside one that did. */
    public final List<Change> timed = new CopyOnWriteArrayList<>();

    public volatile ChangeOutcome outcome = ChangeOutcome.APPLIED;
    public volatile boolean isDateSettled = true;
    public volatile long restoredAt;
    public volatile long forgottenThrough = -1;
    public volatile Tenure tenure = Tenure.FOUNDER;

    /** Stands for the time that it takes to pass over a feed's ended queries. */
    public volatile Runnable onFeedLookup = () -> {};

    /** Added through another server, and unknown here until a sync. */
    public final List<Query> unsynced = new CopyOnWriteArrayList<>();

    private final Map<Long, List<StandingQuery>> lives = new ConcurrentSkipListMap<>();
    private final Map<String, Long> floors = new ConcurrentSkipListMap<>();
    private final Set<Long> deleted = new HashSet<>();
    private final NavigableMap<Long, CompletableFuture<Void>> waiting = new TreeMap<>();
    private volatile long fixedThrough = -1;
    private volatile long firstTick = -1;

    @Override
    public Tenure tenure() {
        return tenure;
    }

    @Override
    public String history() {
        return "founded";
    }

    public synchronized void fix(long tick) {
        fixedThrough = Math.max(fixedThrough, tick);
        while (!waiting.isEmpty() && waiting.firstKey() <= tick) {
            waiting.pollFirstEntry().getValue().complete(null);
        }
    }

    public synchronized List<StandingQuery> addNow(List<Query> added) {
        if (failure != null) {
            throw new ChangeException(failure, "planted failure");
        }
        for (Query query : added) {
            if (!deleted.contains(query.id())
                    && find(query.id())
                            .filter(known -> !known.query().equals(query))
                            .isPresent()) {
                throw new ChangeException(ChangeException.Kind.CONFLICT, "query " + query.id() + " differs");
            }
        }
        for (Query query : added) {
            if (deleted.remove(query.id()) || !lives.containsKey(query.id())) {
                Stream<StandingQuery> earlier = lives(query.id()).stream();
                StandingQuery fresh = new StandingQuery(
                        query,
                        Math.max(query.fromTick(), fixedThrough + 1),
                        query.untilTick(),
                        lives(query.id()).size() + 1);
                lives.put(query.id(), Stream.concat(earlier, Stream.of(fresh)).toList());
            }
        }
        return added.stream().map(query -> find(query.id()).orElseThrow()).toList();
    }

    public synchronized StandingQuery endNow(long id) {
        StandingQuery old =
                find(id).orElseThrow(() -> new ChangeException(ChangeException.Kind.NOT_FOUND, "no query " + id));
        StandingQuery ended = new StandingQuery(
                old.query(), old.firstTick(), Math.min(old.lastTick(), fixedThrough), old.addedVersion());
        lives.put(
                id,
                lives(id).stream().map(life -> life.equals(old) ? ended : life).toList());
        deleted.add(id);
        return ended;
    }

    @Override
    public CompletableFuture<Long> version() {
        return CompletableFuture.completedFuture(40L);
    }

    /** It does not order them: each is applied, or else has the {@link #outcome} that is set. */
    @Override
    public CompletableFuture<List<ChangeReceipt>> apply(List<Change> changes) {
        timed.addAll(changes);
        return CompletableFuture.supplyAsync(
                () -> changes.stream().map(this::applyNow).toList());
    }

    @Override
    public CompletableFuture<ChangeReceipt> apply(Change change, long unchangedSince) {
        namedVersions.add(unchangedSince);
        return apply(List.of(change)).thenApply(List::getFirst);
    }

    private ChangeReceipt applyNow(Change change) {
        if (outcome != ChangeOutcome.APPLIED) {
            return ChangeReceipt.refused(change.id(), outcome, "planted outcome");
        }
        if (change.isEnd() && lives(change.id()).isEmpty()) {
            return new ChangeReceipt(change.id(), outcome, null, null, null, null);
        }
        StandingQuery life = change.isEnd()
                ? endNow(change.id())
                : addNow(List.of(change.query())).getFirst();
        Long lastTick = change.isEnd() ? life.lastTick() : null;
        return new ChangeReceipt(change.id(), outcome, null, life.firstTick(), lastTick, life.addedVersion());
    }

    @Override
    public CompletableFuture<List<StandingQuery>> startAll(List<Change> starts, long unchangedSince) {
        timed.addAll(starts);
        return add(starts.stream().map(Change::query).toList(), unchangedSince);
    }

    @Override
    public CompletableFuture<Long> raiseFloor(String feed, long asOf) {
        return CompletableFuture.completedFuture(floors.merge(feed, asOf, Math::max));
    }

    @Override
    public OptionalLong floor(String feed) {
        return floors.containsKey(feed) ? OptionalLong.of(floors.get(feed)) : OptionalLong.empty();
    }

    @Override
    public boolean isDateSettled() {
        return isDateSettled;
    }

    @Override
    public Optional<StandingQuery> firstQuery(long id) {
        return lives(id).stream().filter(life -> life.addedVersion() == 1).findFirst();
    }

    @Override
    public boolean hasOtherName(long id, String name) {
        return lives(id).stream()
                .map(life -> life.query().names().query())
                .anyMatch(held -> held != null && !held.equals(name));
    }

    @Override
    public long restoredAt() {
        return restoredAt;
    }

    /** Puts another in place of the id's newest query. */
    public synchronized void rewrite(long id, UnaryOperator<StandingQuery> change) {
        List<StandingQuery> changed = new ArrayList<>(lives(id));
        changed.add(change.apply(changed.removeLast()));
        lives.put(id, List.copyOf(changed));
    }

    public synchronized void forgetOldest(long id) {
        lives.put(id, lives(id).stream().skip(1).toList());
    }

    @Override
    public CompletableFuture<List<StandingQuery>> add(List<Query> added, long unchangedSince) {
        namedVersions.add(unchangedSince);
        return CompletableFuture.supplyAsync(() -> addNow(added));
    }

    @Override
    public CompletableFuture<List<StandingQuery>> replace(long addedVersion, Query next, long unchangedSince) {
        return end(next.id(), null, OptionalLong.of(addedVersion), unchangedSince)
                .thenApply(_ -> addNow(List.of(next)));
    }

    @Override
    public CompletableFuture<StandingQuery> end(long id, String name, OptionalLong addedVersion, long unchangedSince) {
        namedVersions.add(unchangedSince);
        return CompletableFuture.supplyAsync(() -> {
            if (failure != null) {
                throw new ChangeException(failure, "planted failure");
            }
            StandingQuery named = new NamedQuery(new Id(id, name), addedVersion).newest(this);
            return named.equals(lives(id).getLast()) ? endNow(id) : named;
        });
    }

    @Override
    public synchronized CompletableFuture<EndedFeed> endFeed(String feed, long unchangedSince) {
        namedVersions.add(unchangedSince);
        if (failure != null) {
            return CompletableFuture.failedFuture(new ChangeException(failure, "planted failure"));
        }
        List<StandingQuery> standing =
                select(life -> life.query().feed().equals(feed) && life.lastTick() > fixedThrough);
        standing.forEach(life -> endNow(life.query().id()));
        return CompletableFuture.completedFuture(new EndedFeed(standing.size(), fixedThrough));
    }

    @Override
    public CompletableFuture<Void> sync() {
        return CompletableFuture.runAsync(() -> addNow(unsynced));
    }

    @Override
    public QuerySnapshot snapshot() {
        throw new UnsupportedOperationException("only a real control state has a snapshot");
    }

    @Override
    public List<StandingQuery> lives(long id) {
        return lives.getOrDefault(id, List.of());
    }

    @Override
    public List<StandingQuery> ofFeed(String feed, long from, long to) {
        onFeedLookup.run();
        return select(life -> life.covers(Math.clamp(life.firstTick(), from, to))
                && life.query().feed().equals(feed));
    }

    @Override
    public List<StandingQuery> standingIn(String feed, int limit) {
        return select(life ->
                        life.lastTick() > fixedThrough && life.query().feed().equals(feed))
                .stream()
                .limit(limit)
                .toList();
    }

    @Override
    public Page standing(long afterId, int limit) {
        return page(afterId, limit, life -> life.lastTick() > fixedThrough);
    }

    @Override
    public Page begunOrEndedSince(long tick, long afterId, int limit) {
        return page(afterId, limit, life -> life.firstTick() >= tick && life.firstTick() <= fixedThrough);
    }

    private Page page(long afterId, int limit, Predicate<StandingQuery> test) {
        List<StandingQuery> all = select(test.and(life -> life.query().id() > afterId));
        return all.size() <= limit
                ? new Page(all, OptionalLong.empty(), fixedThrough, -1)
                : new Page(
                        all.subList(0, limit),
                        OptionalLong.of(all.get(limit - 1).query().id()),
                        fixedThrough,
                        -1);
    }

    private List<StandingQuery> select(Predicate<StandingQuery> test) {
        return lives.values().stream().flatMap(List::stream).filter(test).toList();
    }

    @Override
    public long forgottenThrough() {
        return forgottenThrough;
    }

    @Override
    public long fixedThrough() {
        return fixedThrough;
    }

    @Override
    public synchronized CompletableFuture<Void> whenFixed(long tick) {
        return tick <= fixedThrough
                ? CompletableFuture.completedFuture(null)
                : waiting.computeIfAbsent(tick, _ -> new CompletableFuture<>());
    }

    @Override
    public synchronized CompletableFuture<Void> nameTick(long tick, int votes) {
        if (failure != null) {
            return CompletableFuture.failedFuture(new ChangeException(failure, "planted failure"));
        }
        firstTick = firstTick < 0 ? tick : firstTick;
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public OptionalLong currentTick() {
        return firstTick < 0 ? OptionalLong.empty() : OptionalLong.of(Math.max(firstTick, fixedThrough + 1));
    }

    @Override
    public OptionalLong firstTick() {
        return firstTick < 0 ? OptionalLong.empty() : OptionalLong.of(firstTick);
    }

    @Override
    public CompletableFuture<Void> close(long tick) {
        return nameTick(tick, 0).thenRun(() -> fix(tick));
    }
}
