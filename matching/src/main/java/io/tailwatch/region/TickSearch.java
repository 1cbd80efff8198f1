package io.tailwatch.region;

import io.tailwatch.matching.Engine;
import io.tailwatch.matching.Matches;
import io.tailwatch.matching.Watch;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.paths.Cover;
import io.tailwatch.paths.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The search for one tick's results of the queries at home in a region. Each query searches here first. Its k-th score
 * here is an upper bound on the true one, so only the regions which that score reaches are probed.
 *
 * <p>Searches here and cheap probes have a small budget. A query that overruns it goes on in costly batches of its own,
 * even to this region, so nothing cheap waits for it and the driver is free to {@link #giveUp}.
 *
 * <p>One thread drives it; any may read {@link #results}.
 */
public final class TickSearch {
    /** Cold queries go last and in slices, so a flood of them holds up neither the others nor their merges. */
    private static final int COLD_SLICE = 512;

    /** How much a k-th score is expected to rise in a tick: a quarter, plus this for scores near zero. */
    private static final long RISE_DM = 1000;

    private record Address(int server, int tier, long rider) {}

    private final Engine engine;
    private final Tiers tiers;
    private final Watches watches;
    private final Cover cover;
    private final int server;
    private final long tick;
    private final List<Home> homes;
    private final int warmCount;
    private final AtomicReferenceArray<Result> results;
    private final int[] neededTiers;

    /** The results that needed no other region, and so depend only on this one's paths. */
    private final @Nullable Result[] local;

    private final Map<Address, ProbeBatch> unsent = new LinkedHashMap<>();
    private int searched;
    private int inquiring;

    TickSearch(
            Engine engine, Watches watches, Tiers tiers, Cover cover, int server, long tick, List<Home> inCurveOrder) {
        this.engine = engine;
        this.watches = watches;
        this.tiers = tiers;
        this.cover = cover;
        this.server = server;
        this.tick = tick;
        homes = new ArrayList<>(inCurveOrder.size());
        List<Home> cold = new ArrayList<>();
        for (Home home : inCurveOrder) {
            (home.coldAt(tick) ? cold : homes).add(home);
        }
        warmCount = homes.size();
        homes.addAll(cold);
        neededTiers = new int[homes.size()];
        results = new AtomicReferenceArray<>(homes.size());
        local = new Result[homes.size()];
    }

    /**
     * A search of the amended tick, which keeps the results that the stragglers cannot have changed. An amendment takes
     * no rider away and moves no centre, so the queries at home can only have grown and each one's cover is as it was.
     */
    TickSearch revised(List<Home> inCurveOrder) {
        for (int index = 0; index < homes.size(); index++) {
            homes.get(index).onDraft = local[index];
        }
        TickSearch revised = new TickSearch(engine, watches, tiers, cover, server, tick, inCurveOrder);
        for (int index = 0; index < revised.homes.size(); index++) {
            Home home = revised.homes.get(index);
            revised.local[index] = home.onDraft;
            home.onDraft = null;
        }
        return revised;
    }

    public boolean hasUnsearched() {
        return searched < homes.size();
    }

    /** Whether every query at home has its result. */
    public boolean complete() {
        return !hasUnsearched() && inquiring == 0;
    }

    /** Searches the next slice of queries, and returns the probes that they need. */
    public List<ProbeBatch> advance(Workers workers) {
        int from = searched;
        searched = Math.min(homes.size(), Math.max(from, warmCount) + COLD_SLICE);
        Queue<Inquiry> inquiries = new ConcurrentLinkedQueue<>();
        Chunks.forEachRun(workers, searched - from, (first, end) -> {
            engine.expect(Home.watches(homes.subList(from + first, from + end)));
            for (int index = from + first; index < from + end; index++) {
                if (!keep(index)) {
                    search(index, guess(homes.get(index)), inquiries);
                }
            }
        });
        return send(inquiries);
    }

    /** Merges a region's reply, and returns the probes of the queries whose budget or guessed limit proved too low. */
    public List<ProbeBatch> accept(ProbeBatch batch, byte[] replies, Workers workers) {
        ByteReader in = new ByteReader(replies);
        List<Inquiry> answered = new ArrayList<>();
        for (Inquiry inquiry : batch.inquiries) {
            Reply reply = Reply.read(in);
            Ranked matches = reply.matches();
            neededTiers[inquiry.index] = Math.max(neededTiers[inquiry.index], reply.tier());
            if (matches == null) {
                Home home = homes.get(inquiry.index);
                home.tier = Math.max(home.tier, reply.tier());
                enlist(inquiry, batch.server());
            } else if (inquiry.merge(matches)) {
                inquiring--;
                if (batch.server() != server && inquiry.settled()) {
                    finish(inquiry.index, inquiry.best(), true);
                } else {
                    answered.add(inquiry);
                }
            }
        }
        Queue<Inquiry> inquiries = new ConcurrentLinkedQueue<>();
        Chunks.forEach(workers, answered, inquiry -> {
            if (batch.server() == server) {
                askOthers(inquiry.index, inquiry.limitDm, inquiry.best(), inquiries);
            } else {
                search(inquiry.index, Watch.NO_LIMIT, inquiries);
            }
        });
        return send(inquiries);
    }

    /** Ends the search once only costly probes are out. Their queries are incomplete, and no others. */
    public void giveUp() {
        for (int index = 0; index < homes.size(); index++) {
            if (results.get(index) == null) {
                Home home = homes.get(index);
                // It may have become cheaper, and would never find out from behind the costliest.
                home.tier = Math.max(Tiers.after(Tiers.CHEAP), home.tier - 1);
                results.setRelease(index, Result.incomplete(home.query.id(), tick));
            }
        }
        inquiring = 0;
    }

    /** The results so far. */
    public List<Result> results() {
        return resultsAt(IntStream.range(0, results.length()));
    }

    /** A view of the results that are still to come. */
    public Supplier<List<Result>> laterResults() {
        int[] missing = IntStream.range(0, results.length())
                .filter(index -> results.get(index) == null)
                .toArray();
        return () -> resultsAt(Arrays.stream(missing));
    }

    private List<Result> resultsAt(IntStream indexes) {
        return indexes.mapToObj(results::get).filter(Objects::nonNull).toList();
    }

    /** Where neighbours supply many of the matches, the k-th score here is far too high a limit: the last is better. */
    private static long guess(Home home) {
        long last = home.sharedKthDm;
        return last == Watch.NO_LIMIT ? last : last + last / 4 + RISE_DM;
    }

    private boolean keep(int index) {
        Result onDraft = local[index];
        Home home = homes.get(index);
        if (onDraft != null && home.stands() && silencesStand(onDraft, home)) {
            results.setRelease(index, onDraft);
            return true;
        }
        local[index] = null;
        return false;
    }

    /** A straggler that has not moved changes no score, but ends its vehicle's silence. None starts one. */
    private boolean silencesStand(Result onDraft, Home home) {
        for (int i = 0; i < onDraft.vehicles().length; i++) {
            if (onDraft.silentTicks()[i] > 0 && engine.silentTicks(engine.slotOf(onDraft.vehicles()[i])) == 0) {
                return false;
            }
        }
        return onDraft.riderSilentTicks() == engine.silentTicks(home.slot);
    }

    private void search(int index, long guessDm, Queue<Inquiry> inquiries) {
        Home home = homes.get(index);
        if (home.tier == Tiers.CHEAP) {
            Matches here = home.search(watches, tick, guessDm, tiers.budget(Tiers.CHEAP, home.query.k(), () -> false));
            if (here != null) {
                askOthers(index, guessDm, Ranked.of(here, engine), inquiries);
                return;
            }
            home.tier = Tiers.after(Tiers.CHEAP);
            neededTiers[index] = home.tier;
        }
        inquiries.add(inquiry(index, guessDm, new int[] {server}, Ranked.NONE));
    }

    private Inquiry inquiry(int index, long limitDm, int[] servers, Ranked here) {
        Home home = homes.get(index);
        long[] points = engine.path(home.slot).points();
        return new Inquiry(
                index, new Probe(home.query.id(), home.query.k(), home.leftOut, limitDm, points), servers, here);
    }

    private void askOthers(int index, long guessDm, Ranked here, Queue<Inquiry> inquiries) {
        Home home = homes.get(index);
        int k = home.query.k();
        long limitDm = here.size() == k ? here.scoresDm()[k - 1] : guessDm;
        int[] reached = cover.reached(home.centre, limitDm);
        if (reached.length > 1 || (reached.length == 1 && reached[0] != server)) {
            int[] others =
                    Arrays.stream(reached).filter(other -> other != server).toArray();
            inquiries.add(inquiry(index, limitDm, others, here));
        } else if (here.size() == k || guessDm == Watch.NO_LIMIT) {
            finish(index, here, false);
        } else {
            search(index, Watch.NO_LIMIT, inquiries);
        }
    }

    private void finish(int index, Ranked best, boolean shared) {
        Home home = homes.get(index);
        int k = home.query.k();
        home.sharedKthDm = shared && best.size() == k ? best.scoresDm()[k - 1] : Watch.NO_LIMIT;
        home.tier = neededTiers[index];
        int silentTicks = engine.silentTicks(home.slot);
        Result result = new Result(
                home.query.id(), tick, Status.EXACT, silentTicks, best.vehicles(), best.scoresDm(), best.silentTicks());
        local[index] = shared ? null : result;
        results.setRelease(index, result);
    }

    /** Batches the new inquiries, and takes the batches that may go now: costly ones wait for the last slice. */
    private List<ProbeBatch> send(Collection<Inquiry> inquiries) {
        for (Inquiry inquiry : inquiries) {
            inquiring++;
            for (int asked : inquiry.servers) {
                enlist(inquiry, asked);
            }
        }
        List<ProbeBatch> ready = unsent.values().stream()
                .filter(batch -> !batch.costly() || !hasUnsearched())
                .sorted(Comparator.comparing(ProbeBatch::costly))
                .toList();
        unsent.values().removeIf(batch -> !batch.costly() || !hasUnsearched());
        return ready;
    }

    private void enlist(Inquiry inquiry, int asked) {
        Home home = homes.get(inquiry.index);
        Address address = new Address(asked, home.tier, home.tier == Tiers.CHEAP ? 0 : home.query.rider());
        unsent.computeIfAbsent(address, _ -> new ProbeBatch(asked, home.tier)).add(inquiry);
    }
}
