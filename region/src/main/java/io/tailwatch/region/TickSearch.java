package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.handoff.RiderTrails;
import io.tailwatch.region.Findings.Batch;
import io.tailwatch.region.LocalQueries.Survey;
import io.tailwatch.region.results.ResultRun;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongBinaryOperator;
import java.util.function.LongToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The search for one tick's results of the queries that a region owns, as steps of a {@link WorkQueue}. A query's k-th
 * score here is an upper bound on the true one, so only the regions which that score reaches are probed. Where other regions supplied the
 * last matches, a guess may give a lower limit. Thread-safe.
 */
public final class TickSearch {
    /** A small region's searches are spread over at least this many steps. */
    private static final int LEAST_STEPS = 32;

    /** Of results that need no search. */
    private static final int LONGEST_RUN = 1024;

    /** In the place of a rank. */
    private static final int LACKS_TRAIL = Survey.SKIPPED - 1;

    /** Bounds a message, and what a shard does before its next reader's turn. */
    private static final int PLACES_A_REQUEST = 1 << 15;

    /**
     * The region's parts, which hold one tick.
     *
     * @param next the next tick's owners, if they are others
     * @param whole whether the region has every position that the tick needs
     * @param trailsWhole whether the log also has the older ones that a trail needs
     * @param hasAllQueries whether it had room for every query whose rider it holds
     * @param keptUp whether this is the tick's first search, and the tick before had time for all of the first tier
     */
    record Scope(
            Engine engine,
            Watches watches,
            LongBinaryOperator distance,
            Owners owners,
            @Nullable Owners next,
            int server,
            int window,
            long tick,
            boolean whole,
            boolean trailsWhole,
            boolean hasAllQueries,
            boolean keptUp) {}

    /** A message costs as much as twenty probes, so a region gets few. But ordinary queries never wait for costly ones, nor any for a higher tier. */
    private record Destination(int server, int tier, boolean costly) {}

    private final Scope here;
    private final WorkQueue workQueue;
    private final BooleanSupplier isBrokenOff;
    private final LocalQuery[] queries;

    /** By a query's index. Those that are not this region's are {@link Survey#SKIPPED}. */
    private final int[] ranks;

    private final int size;
    private final Routines routines;
    private final int centreField;
    private final Findings findings;
    private final Prefetch prefetch = new Prefetch();
    private final Queue<PendingMerge> unsent = new ConcurrentLinkedQueue<>();
    /** The indexes of the queries whose riders' trails have yet to be asked for. */
    private final Queue<Integer> trailless = new ConcurrentLinkedQueue<>();

    private final Map<Integer, ByteWriter> notices = new TreeMap<>();
    private final AtomicInteger openSteps = new AtomicInteger();

    /** @param ranked by {@link #rankOf} */
    TickSearch(Scope here, WorkQueue workQueue, Survey ranked, Routines routines) {
        this.routines = routines;
        centreField = routines.centreField(here.owners);
        this.here = here;
        this.workQueue = workQueue;
        isBrokenOff = workQueue::isBrokenOff;
        queries = ranked.queries();
        ranks = ranked.marks();
        int own = 0;
        BitSet share = new BitSet(ranks.length);
        for (int index = 0; index < ranks.length; index++) {
            if (ranks[index] != Survey.SKIPPED) {
                own++;
                share.set(index, !WorkQueue.isSpare(ranks[index]));
            }
        }
        size = own;
        findings = new Findings(here.tick, share);
    }

    static int rankOf(LocalQuery local, Scope here) {
        return local.trail != null && !local.trail.reaches(here.tick)
                ? LACKS_TRAIL
                : local.rankAt(here.watches, here.tick, here.keptUp);
    }

    /** Puts every query in the work queue, but for those whose exact results are known. */
    void begin(List<Result> known) {
        Map<Long, Result> byQuery = known.stream()
                .filter(result -> result.status() == Status.EXACT)
                .collect(Collectors.toMap(Result::query, result -> result));
        IntArrayList ready = new IntArrayList(size);
        IntArrayList repeated = new IntArrayList();
        for (int index = 0; index < ranks.length; index++) {
            if (ranks[index] == Survey.SKIPPED) {
                continue;
            }
            if (!byQuery.isEmpty() && byQuery.containsKey(queries[index].id)) {
                repeated.add(index);
            } else if (ranks[index] == LACKS_TRAIL) {
                trailless.add(index);
            } else {
                ready.add(index);
            }
        }
        schedule(ready);
        inRuns(repeated, LONGEST_RUN, indexes -> {
            Batch batch = batchFor(indexes);
            indexes.forEach(index -> batch.add(index, Objects.requireNonNull(byQuery.get(queries[index].id))));
            findings.add(batch);
        });
    }

    private void schedule(IntArrayList ready) {
        Int2ObjectMap<IntArrayList> byRank = new Int2ObjectArrayMap<>();
        ready.forEach(index ->
                byRank.computeIfAbsent(ranks[index], _ -> new IntArrayList()).add(index));
        byRank.forEach((rank, due) -> inRuns(
                due,
                Math.clamp(due.size() / LEAST_STEPS, 1, WorkQueue.runLength(rank)),
                indexes -> addSearch(rank, () -> searchAll(indexes))));
    }

    private void addSearch(int rank, Runnable job) {
        workQueue.addSearch(rank, step(() -> {
            if (!workQueue.sheds(rank)) {
                job.run();
            }
        }));
    }

    private static void inRuns(IntList indexes, int length, Consumer<IntList> each) {
        for (int from = 0; from < indexes.size(); from += length) {
            each.accept(indexes.subList(from, Math.min(indexes.size(), from + length)));
        }
    }

    /** How many queries the region owns. */
    public int size() {
        return size;
    }

    /** Gives it each result as soon as that is found, from any thread. */
    public void passTo(Consumer<ResultRun> outlet) {
        findings.passTo(outlet);
    }

    /** What must be read from the shards before some queries can be searched. It is all there once the search has begun. */
    public List<TrailRequest> takeTrailRequests(LongToIntFunction shardOf) {
        Map<Integer, List<Integer>> byShard = new TreeMap<>();
        for (Integer index = trailless.poll(); index != null; index = trailless.poll()) {
            byShard.computeIfAbsent(shardOf.applyAsInt(riderOf(index)), _ -> new ArrayList<>())
                    .add(index);
        }
        List<TrailRequest> requests = new ArrayList<>();
        int most = Math.ceilDiv(PLACES_A_REQUEST, 2 * here.window);
        byShard.forEach((shard, all) -> {
            for (int from = 0; from < all.size(); from += most) {
                int[] indexes = all.subList(from, Math.min(all.size(), from + most)).stream()
                        .mapToInt(Integer::intValue)
                        .toArray();
                requests.add(new TrailRequest(
                        shard, Arrays.stream(indexes).mapToLong(this::riderOf).toArray(), indexes));
            }
        });
        return requests;
    }

    private long riderOf(int index) {
        return queries[index].query.rider();
    }

    /** For a request that the shard could not answer, as its ticks have left the log. */
    public void goWithout(TrailRequest request) {
        workQueue.addMerge(step(
                batch -> Arrays.stream(request.indexes()).forEach(index -> finish(index, Matches.NONE, false, batch))));
    }

    public void acceptTrails(TrailRequest request, byte[] reply) {
        workQueue.addMerge(step(batch -> {
            long[][] trails = RiderTrails.read(reply);
            IntArrayList ready = new IntArrayList();
            for (int i = 0; i < trails.length; i++) {
                LocalQuery local = queries[request.indexes()[i]];
                if (Objects.requireNonNull(local.trail)
                        .begin(trails[i], here.engine.path(local.slot).points(), here.tick)) {
                    ranks[request.indexes()[i]] = rankOf(local, here);
                    ready.add(request.indexes()[i]);
                } else {
                    finish(request.indexes()[i], Matches.NONE, false, batch);
                }
            }
            schedule(ready);
        }));
    }

    /** The probes that steps have made since the last call. Give each one's answer to {@link #accept}. */
    public List<ProbeBatch> takeProbes() {
        Map<Destination, ProbeBatch> batches = new LinkedHashMap<>();
        for (PendingMerge pending = unsent.poll(); pending != null; pending = unsent.poll()) {
            for (int server : pending.servers) {
                batches.computeIfAbsent(
                                new Destination(server, pending.tier, pending.costly),
                                _ -> new ProbeBatch(server, new ArrayList<>()))
                        .merges()
                        .add(pending);
            }
        }
        return List.copyOf(batches.values());
    }

    /** By server, what to give {@link Region#notice}. */
    public Map<Integer, byte[]> takeNotices() {
        Map<Integer, byte[]> taken = new TreeMap<>();
        synchronized (notices) {
            notices.forEach((server, probes) -> taken.put(server, probes.toArray()));
            notices.clear();
        }
        return taken;
    }

    /** The queries that the reply leaves out get no result. */
    public void accept(ProbeBatch probes, byte[] reply) {
        workQueue.addMerge(step(batch -> {
            ByteReader in = new ByteReader(reply);
            boolean whole = in.hasMore() && in.unsignedInt() == 1;
            while (in.hasMore()) {
                PendingMerge pending = probes.merges().get(in.unsignedInt());
                long extraNanos = in.unsigned();
                merge(pending, Matches.read(in), extraNanos, whole, batch);
            }
        }));
    }

    /** Whether it has steps to take or probes to give out. If not, any result that is missing waits for another server. */
    public boolean hasWork() {
        return openSteps.get() > 0 || !unsent.isEmpty() || !trailless.isEmpty();
    }

    /** Whether every query has its result. */
    public boolean complete() {
        return findings.indexes().cardinality() == size;
    }

    /** Whether every query of its team's {@link OwnShare} has. */
    public boolean hasShare() {
        return findings.hasShare();
    }

    /** Whether its region has every position and query that the tick needs. Only then is a rider whom it does not find not there. */
    public boolean isWhole() {
        return here.whole && here.hasAllQueries;
    }

    /** The results so far: exact ones, and best efforts. */
    public List<Result> results() {
        return findings.results();
    }

    /** No result is added or passed on after this. */
    public void close() {
        findings.close();
    }

    /** Closes it, and gives an incomplete result for each query that has none. They are made as they are read, since a crowd of them is not. */
    public List<Result> giveUp() {
        close();
        int[] missing = missing().toArray();
        return new AbstractList<>() {
            @Override
            public Result get(int place) {
                return Result.incomplete(queries[missing[place]].id, here.tick);
            }

            @Override
            public int size() {
                return missing.length;
            }
        };
    }

    /** Once it is given up, for the next tick's ranks. */
    public void noteMissed() {
        missing().forEach(index -> queries[index].missed());
    }

    private IntStream missing() {
        BitSet found = findings.indexes();
        return IntStream.range(0, ranks.length).filter(index -> ranks[index] != Survey.SKIPPED && !found.get(index));
    }

    private Runnable step(Runnable job) {
        openSteps.incrementAndGet();
        return () -> {
            job.run();
            openSteps.decrementAndGet();
        };
    }

    private Runnable step(Consumer<Batch> job) {
        return step(inBatch(job));
    }

    private Runnable inBatch(Consumer<Batch> job) {
        return () -> {
            Batch batch = new Batch(1, Query.DEFAULT_K);
            job.accept(batch);
            findings.add(batch);
        };
    }

    /** Its loop also fetches the queries, with their cache misses side by side. */
    private Batch batchFor(IntList indexes) {
        int matches = 0;
        for (int i = 0; i < indexes.size(); i++) {
            int index = indexes.getInt(i);
            matches += isRoutine(index) ? routines.k(index) : queries[index].k;
        }
        return new Batch(indexes.size(), matches);
    }

    private boolean isRoutine(int index) {
        return routines.has(index, here.tick - 1);
    }

    private void expect(IntList indexes) {
        long words = 0;
        for (int i = 0; i < indexes.size(); i++) {
            words += isRoutine(indexes.getInt(i)) ? 0 : queries[indexes.getInt(i)].touch();
        }
        prefetch.keep(words);
        List<Watch> watches = new ArrayList<>(indexes.size());
        for (int i = 0; i < indexes.size(); i++) {
            int index = indexes.getInt(i);
            Watch watch = isRoutine(index) ? routines.watch(index) : queries[index].watch();
            if (watch != null) {
                watches.add(watch);
            }
        }
        here.engine.expect(watches);
    }

    /** False if it needs more than was done for its whole batch. */
    private boolean finishRoutine(int index, Batch batch) {
        Matches best = routines.watch(index).borrow(routines.slot(index));
        if (best == null
                || reachesOthers(here.owners
                        .cover()
                        .reached(routines.centre(index, centreField), best.bar(routines.k(index), Watch.NO_LIMIT)))) {
            return false;
        }
        routines.searched(index, here.tick);
        batch.add(index, resultOf(routines.id(index), routines.slot(index), best, here.whole));
        return true;
    }

    private void searchAll(IntList indexes) {
        Batch batch = batchFor(indexes);
        expect(indexes);
        for (int i = 0; i < indexes.size() && !workQueue.isBrokenOff(); i++) {
            int index = indexes.getInt(i);
            if (isRoutine(index) && finishRoutine(index, batch)) {
                continue;
            }
            routines.release(queries[index]);
            if (WorkQueue.isWarmAndOrdinary(ranks[index]) && queries[index].noticesJump()) {
                ranks[index] = rankOf(queries[index], here);
                addSearch(ranks[index], inBatch(own -> search(index, own)));
            } else {
                search(index, batch);
            }
        }
        findings.add(batch);
    }

    private void search(int index, Batch batch) {
        LocalQuery local = queries[index];
        if (local.trail != null) {
            searchTrail(index, local.trail, batch);
            return;
        }
        if (local.extraNanos > 0) {
            local.follow(here.engine.path(local.slot).points(), here.distance);
        }
        search(index, local.guess(here.watches, here.tick), batch);
    }

    private void search(int index, long guessDm, Batch batch) {
        LocalQuery local = queries[index];
        int k = local.k;
        Matches foundHere = local.search(here.watches, here.tick, guessDm, isBrokenOff);
        if (foundHere == null) {
            return;
        }
        PendingMerge pending = probe(index, foundHere.bar(k, guessDm));
        if (pending != null) {
            merge(pending, foundHere, 0, here.whole, batch);
        } else if (foundHere.size() == k || guessDm == Watch.NO_LIMIT) {
            local.found(Watch.NO_LIMIT, 0);
            finish(index, foundHere, here.whole, batch);
        } else {
            search(index, Watch.NO_LIMIT, batch);
        }
    }

    /** It needs no guess, since the measure's own limit keeps it near the trail. */
    private void searchTrail(int index, RiderTrail trail, Batch batch) {
        LocalQuery local = queries[index];
        trail.moveOn(here.engine.path(local.slot).points(), here.tick);
        Matches foundHere = local.searchTrail(here.watches, here.tick, trail.places(), isBrokenOff);
        if (foundHere == null) {
            return;
        }
        boolean whole = here.whole && here.trailsWhole;
        PendingMerge pending = probe(index, foundHere.bar(local.k, Measure.trailLimitDm(here.window)));
        if (pending != null) {
            merge(pending, foundHere, 0, whole, batch);
        } else {
            local.found(Watch.NO_LIMIT, 0);
            finish(index, foundHere, whole, batch);
        }
    }

    /** Null if the limit reaches no other region. */
    private @Nullable PendingMerge probe(int index, long limitDm) {
        LocalQuery local = queries[index];
        int[] reached = local.trail == null
                ? here.owners.reached(local, limitDm)
                : here.owners.reached(local.trail.places(), here.tick, limitDm);
        if (!reachesOthers(reached)) {
            return null;
        }
        Probe probe = probeOf(local, limitDm);
        PendingMerge pending = new PendingMerge(
                index,
                probe,
                Arrays.stream(reached).filter(other -> other != here.server).toArray());
        unsent.add(pending);
        return pending;
    }

    private boolean reachesOthers(int[] reached) {
        return reached.length > 1 || (reached.length == 1 && reached[0] != here.server);
    }

    private Probe probeOf(LocalQuery local, long limitDm) {
        return new Probe(
                local.id,
                local.tier,
                local.extraNanos,
                local.query.measure(),
                local.k,
                local.leftOut,
                limitDm,
                local.trail == null ? here.engine.path(local.slot).points() : local.trail.places());
    }

    /** The regions that will be new to a costly query get a notice, and so does its next owner, which needs its limit. */
    private void giveNotice(LocalQuery local, Owners next, long scoreDm) {
        int[] known = here.owners.reached(local, scoreDm);
        int owner = next.of(local);
        int[] servers = Arrays.stream(next.reached(local, scoreDm))
                .filter(server -> server != here.server && (server == owner || Arrays.binarySearch(known, server) < 0))
                .toArray();
        if (servers.length > 0) {
            byte[] notice = probeOf(local, scoreDm).encode();
            synchronized (notices) {
                Arrays.stream(servers)
                        .forEach(server -> notices.computeIfAbsent(server, _ -> new ByteWriter(1024))
                                .block(notice));
            }
        }
    }

    private void merge(PendingMerge pending, Matches matches, long extraNanos, boolean whole, Batch batch) {
        if (!pending.merge(matches, extraNanos, whole)) {
            return;
        }
        int index = pending.index;
        LocalQuery local = queries[index];
        if (pending.settled()) {
            local.found(pending.best.bar(local.k, Watch.NO_LIMIT), pending.remoteNanos);
            finish(index, pending.best, pending.whole, batch);
        } else {
            long raisedDm = local.raise(pending.limitDm);
            addSearch(ranks[index], inBatch(own -> search(index, raisedDm, own)));
        }
    }

    private void finish(int index, Matches best, boolean whole, Batch batch) {
        LocalQuery local = queries[index];
        if (here.next != null && local.extraNanos > 0 && local.trail == null) {
            giveNotice(local, here.next, best.bar(local.k, Watch.NO_LIMIT));
        }
        routines.offer(local, here.tick);
        batch.add(index, resultOf(local.id, local.slot, best, whole));
    }

    private Result resultOf(long query, int riderSlot, Matches best, boolean whole) {
        return new Result(
                query,
                here.tick,
                whole ? Status.EXACT : Status.INCOMPLETE,
                here.engine.silentTicks(riderSlot),
                best.vehicles(),
                best.scoresDm(),
                best.silentTicks(),
                best.lagTicks());
    }
}
