package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.paths.Cover;
import io.tailwatch.paths.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The search for one tick's results of the queries at home in a region. Each query searches here first. Its k-th score
 * here is an upper bound on the true one, so only the regions which that score reaches are probed.
 *
 * <p>Queries go in slices, those that were cheapest in the last tick first. So a driver that runs out of time can
 * {@link #giveUp} between any two, and has finished as many whole queries as it could.
 *
 * <p>One thread drives it; any may read {@link #results}.
 */
public final class TickSearch {
    private final Engine engine;
    private final Watches watches;
    private final Cover cover;
    private final int server;
    private final long tick;
    private final List<LocalQuery> homes;
    private final AtomicReferenceArray<Result> results;
    private final int[] ranks;

    private int searched;
    private int inquiring;

    TickSearch(Engine engine, Watches watches, Cover cover, int server, long tick, List<LocalQuery> inCurveOrder) {
        this.engine = engine;
        this.watches = watches;
        this.cover = cover;
        this.server = server;
        this.tick = tick;
        homes = new ArrayList<>(inCurveOrder.size());
        ranks = new int[inCurveOrder.size()];
        List<LocalQuery> left = inCurveOrder;
        for (int rank = 0; !left.isEmpty(); rank++) {
            List<LocalQuery> costlier = new ArrayList<>();
            for (LocalQuery home : left) {
                ranks[homes.size()] = rank;
                (home.rankAt(tick) <= rank ? homes : costlier).add(home);
            }
            left = costlier;
        }
        results = new AtomicReferenceArray<>(homes.size());
    }

    public boolean hasUnsearched() {
        return searched < homes.size();
    }

    /** Whether every query at home has its result. */
    public boolean complete() {
        return !hasUnsearched() && inquiring == 0;
    }

    /** The rank of the next slice's queries, if there is one: 0 if they are ordinary, and higher the more they cost. */
    public int nextCost() {
        return hasUnsearched() ? ranks[searched] : 0;
    }

    /** Searches all queries of the next rank, and returns the probes that they need. */
    public List<ProbeBatch> advance(Workers workers) {
        return advance(workers, () -> false);
    }

    /** The same, but the slice ends soon after there has been enough, whatever its queries turn out to cost. */
    public List<ProbeBatch> advance(Workers workers, BooleanSupplier enough) {
        int from = searched;
        int rank = nextCost();
        int until = from;
        while (until < ranks.length && ranks[until] == rank) {
            until++;
        }
        Queue<PendingMerge> inquiries = new ConcurrentLinkedQueue<>();
        searched += Chunks.forFirstRuns(workers, until - from, rank, enough, (first, end) -> {
            engine.expect(LocalQuery.watches(homes.subList(from + first, from + end)));
            for (int index = from + first; index < from + end; index++) {
                search(index, homes.get(index).guess(watches, tick), inquiries);
            }
        });
        return send(inquiries, rank);
    }

    /** Merges a region's reply, and returns the probes of the queries whose guessed limit proved too low. */
    public List<ProbeBatch> accept(ProbeBatch batch, byte[] replies, Workers workers) {
        ByteReader in = new ByteReader(replies);
        List<PendingMerge> unsettled = new ArrayList<>();
        for (PendingMerge inquiry : batch.inquiries) {
            homes.get(inquiry.index).extraNanos += in.unsigned();
            if (inquiry.merge(Matches.read(in))) {
                inquiring--;
                if (inquiry.settled()) {
                    finish(inquiry.index, inquiry.best(), true);
                } else {
                    unsettled.add(inquiry);
                }
            }
        }
        Queue<PendingMerge> inquiries = new ConcurrentLinkedQueue<>();
        Chunks.forEach(
                workers,
                unsettled,
                inquiry -> search(inquiry.index, homes.get(inquiry.index).raise(inquiry.limitDm), inquiries));
        return send(inquiries, ranks[batch.inquiries.getFirst().index]);
    }

    /** Ends the search, when no other call is under way. The queries that have no result yet are incomplete. */
    public void giveUp() {
        for (int index = 0; index < homes.size(); index++) {
            if (results.get(index) == null) {
                LocalQuery home = homes.get(index);
                // It may have become cheaper, and would never find out from behind the costliest.
                home.extraNanos /= 2;
                results.setRelease(index, Result.incomplete(home.query.id(), tick));
            }
        }
        searched = homes.size();
        inquiring = 0;
    }

    /** The results so far. */
    public List<Result> results() {
        return IntStream.range(0, results.length())
                .mapToObj(results::get)
                .filter(Objects::nonNull)
                .toList();
    }

    private void search(int index, long guessDm, Queue<PendingMerge> inquiries) {
        LocalQuery home = homes.get(index);
        int k = home.query.k();
        Matches here = home.search(watches, tick, guessDm);
        long limitDm = here.bar(k, guessDm);
        int[] reached = cover.reached(home.centre, limitDm);
        if (reached.length > 1 || (reached.length == 1 && reached[0] != server)) {
            int[] others =
                    Arrays.stream(reached).filter(other -> other != server).toArray();
            Probe probe = new Probe(
                    home.query.id(),
                    k,
                    home.leftOut,
                    limitDm,
                    engine.path(home.slot).points());
            inquiries.add(new PendingMerge(index, probe, others, here));
        } else if (here.size() == k || guessDm == Watch.NO_LIMIT) {
            finish(index, here, false);
        } else {
            search(index, Watch.NO_LIMIT, inquiries);
        }
    }

    private void finish(int index, Matches best, boolean shared) {
        LocalQuery home = homes.get(index);
        home.found(tick, best.bar(home.query.k(), Watch.NO_LIMIT), shared);
        int silentTicks = engine.silentTicks(home.slot);
        Result result = new Result(
                home.query.id(), tick, Status.EXACT, silentTicks, best.vehicles(), best.scoresDm(), best.silentTicks());
        results.setRelease(index, result);
    }

    private List<ProbeBatch> send(Collection<PendingMerge> inquiries, int rank) {
        Map<Integer, ProbeBatch> batches = new LinkedHashMap<>();
        for (PendingMerge inquiry : inquiries) {
            inquiring++;
            for (int asked : inquiry.servers) {
                batches.computeIfAbsent(asked, _ -> new ProbeBatch(asked, rank)).add(inquiry);
            }
        }
        return List.copyOf(batches.values());
    }
}
