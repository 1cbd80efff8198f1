package io.tailwatch.server.runs;

import io.tailwatch.control.Waits;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Holding;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.region.QuerySet;
import io.tailwatch.region.Region;
import io.tailwatch.region.TickSearch;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The steps of a tick for one region: load, search with the others' help, prepare. One thread drives it. */
final class Run implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);
    /** Most costly queries end this soon, and a tick that is kept in one piece costs gateways one request. */
    private static final long HOLD_NANOS = Duration.ofMillis(40).toNanos();

    private final RunParts parts;
    private final WorkerPool workers;
    private final CostlyLane costly;
    private final LongFunction<BooleanSupplier> patience;
    private final Exchange exchange;
    private @Nullable Region region;

    /** The reads that will complete the held tick, while it is a draft. */
    private @Nullable ShardReads<byte[]> amendments;

    private QuerySet queries = QuerySet.EMPTY;
    private long queriesTick = Long.MAX_VALUE;

    /** {@code patience} is as {@link Pace#patience}. */
    Run(long id, String name, int threads, RunParts parts, LongFunction<BooleanSupplier> patience) {
        this.parts = parts;
        workers = new WorkerPool(name, threads);
        // Under deadlines, half of the cores stay free for cheap probes, positions and streams.
        costly = new CostlyLane(
                parts.config().schedule().manual() ? threads : Math.max(1, threads / 2), workers::newThread);
        this.patience = patience;
        exchange = new Exchange(id, parts.peers(), workers, costly);
    }

    WorkerPool workers() {
        return workers;
    }

    Exchange exchange() {
        return exchange;
    }

    @Nullable
    Region region() {
        return region;
    }

    @Nullable
    Holding held() {
        return region == null ? null : region.held();
    }

    /** Forgets all paths; the next load may be of any tick. */
    void drop() {
        exchange.shut(exchange.stage().in(Stage.Phase.LEFT));
        forget();
    }

    /** Loads a tick, which is the held one, the next, or any if none is held. False if told to stop first. */
    boolean load(Holding want, BooleanSupplier stop) throws InterruptedException {
        return load(want, false, stop);
    }

    /** The same, but it may take a draft, so the caller must go on to {@link #search}, {@link #skip} or load again. */
    boolean loadEarly(Holding want, BooleanSupplier stop) throws InterruptedException {
        return load(want, true, stop);
    }

    private boolean load(Holding want, boolean early, BooleanSupplier stop) throws InterruptedException {
        long tick = want.tick();
        Stage loading = new Stage(tick, want.map().number(), 0, Stage.Phase.LOADING);
        Holding held = held();
        // Until the next tick is loaded, a recovery may bring all regions back to the held one.
        exchange.shut(
                held == null || held.tick() == tick ? loading : exchange.stage().in(Stage.Phase.LEFT));
        return fetch(want, early, stop, () -> exchange.shut(loading));
    }

    /** Hands over and takes on the paths that change owner for the next tick, before that tick closes. */
    void changeOwners(RegionMap nextMap, BooleanSupplier stop) throws InterruptedException {
        long tick = Objects.requireNonNull(held()).tick();
        fetch(new Holding(tick, parts.window().epochOf(tick + 1), nextMap), false, stop, () -> {});
    }

    /** All shards' replies are applied together or not at all, so the region always holds one whole tick. */
    private boolean fetch(Holding want, boolean early, BooleanSupplier stop, Runnable beforeChange)
            throws InterruptedException {
        Region target = region != null
                ? region
                : new Region(
                        parts.roads(),
                        parts.window(),
                        parts.config().shards(),
                        parts.peers().self(),
                        new SplittableRandom().nextLong(Long.MAX_VALUE));
        region = target;
        if (amendments != null && !amendments.await(stop)) {
            return false;
        }
        amend(target);
        Holding held = target.held();
        if (held != null
                && held.tick() == want.tick()
                && held.epoch() == want.epoch()
                && held.map().number() == want.map().number()) {
            return true;
        }
        PositionLog log = parts.log();
        boolean takesDraft = early && target.takesDraft(want);
        ShardReads<byte[]> reads = new ShardReads<>(
                IntStream.range(0, parts.config().shards()),
                shard -> takesDraft
                        ? log.readPathsEarly(shard, want.tick(), target.request(shard, want))
                        : log.readPaths(shard, want.tick(), target.request(shard, want)));
        if (!reads.await(stop)) {
            reads.cancel();
            return false;
        }
        trace("read");
        beforeChange.run();
        target.load(want, bytesOf(reads), workers);
        int[] drafts = target.drafts();
        if (drafts.length > 0) {
            amendments = new ShardReads<>(
                    IntStream.of(drafts), shard -> log.readPaths(shard, want.tick(), target.amendmentRequest(shard)));
        }
        trace("loaded");
        return true;
    }

    /** Applies the amendments, if any were asked for. They must have come. */
    private void amend(Region holder) {
        if (amendments != null) {
            holder.amend(bytesOf(amendments), workers);
            amendments = null;
            trace("amended");
        }
    }

    /** Searches the loaded tick, keeps what results it gets before it is told to stop, and waits for the others. */
    void search(BooleanSupplier stop) throws InterruptedException {
        Region holder = Objects.requireNonNull(region);
        Holding held = Objects.requireNonNull(holder.held());
        startAnswering(holder, held);
        if (Waits.until(parts.control().whenFixed(held.tick()), stop)) {
            search(holder, held, queriesAt(held.tick()), stop);
            trace("searched");
        }
        exchange.open(exchange.stage().in(Stage.Phase.FINISHED), holder);
        exchange.awaitOthers(held.map(), stop);
        trace("released");
        exchange.shut(exchange.stage().in(Stage.Phase.LEFT));
    }

    private void startAnswering(Region holder, Holding held) {
        exchange.open(new Stage(held.tick(), held.map().number(), holder.edition(), Stage.Phase.SEARCHING), holder);
    }

    /** Nothing that was found on a draft is kept before the seal has confirmed it. */
    private void search(Region holder, Holding held, QuerySet asked, BooleanSupplier stop) throws InterruptedException {
        TickSearch search = holder.search(asked, workers);
        ShardReads<byte[]> awaited = amendments;
        try (Probing probing = new Probing(search, exchange, workers)) {
            // Once the tick has closed, the amendments are only a round trip away.
            if (awaited != null
                    && !(hasClosed(held.tick()) ? awaited.await(stop) : probing.workUntil(awaited.ended(), stop))) {
                return;
            }
            if (awaited == null || !holder.hasStragglers(bytesOf(awaited))) {
                amend(holder);
                finish(search, probing, held, stop);
                return;
            }
        }
        exchange.shut(exchange.stage().in(Stage.Phase.LOADING));
        amend(holder);
        startAnswering(holder, held);
        TickSearch revised = holder.revise(search, asked, workers);
        try (Probing probing = new Probing(revised, exchange, workers)) {
            finish(revised, probing, held, stop);
        }
    }

    private static byte[][] bytesOf(ShardReads<byte[]> reads) {
        return reads.replies().toArray(byte[][]::new);
    }

    private boolean hasClosed(long tick) {
        return parts.liveness().nowMillis() >= parts.config().schedule().closeMillis(tick);
    }

    /** Keeps the cheap queries' results without waiting long for the costly ones, and gives those up in time. */
    private void finish(TickSearch search, Probing probing, Holding held, BooleanSupplier stop)
            throws InterruptedException {
        Supplier<List<Result>> unkept = search::results;
        parts.results().inProgress(held.tick(), unkept);
        boolean cheapComplete = probing.finishCheap(stop);
        BooleanSupplier outOfTime = patience.apply(held.tick());
        BooleanSupplier giveUp = () -> stop.getAsBoolean() || outOfTime.getAsBoolean();
        long sinceNanos = System.nanoTime();
        if (!probing.finishCostly(() -> giveUp.getAsBoolean() || System.nanoTime() - sinceNanos > HOLD_NANOS)) {
            parts.results().add(held.tick(), held.map(), unkept.get(), false);
            unkept = search.laterResults();
            parts.results().inProgress(held.tick(), unkept);
            probing.finishCostly(giveUp);
        }
        // What a fault has left unfinished stays open, to be computed again.
        if (cheapComplete && !search.complete() && !stop.getAsBoolean() && outOfTime.getAsBoolean()) {
            search.giveUp();
        }
        parts.results().add(held.tick(), held.map(), unkept.get(), search.complete());
    }

    /** Leaves the loaded tick without searching it. */
    void skip() {
        exchange.shut(exchange.stage().in(Stage.Phase.LEFT));
    }

    void rehearse(BooleanSupplier hurry) {
        Objects.requireNonNull(region).rehearse(queries, workers, hurry);
    }

    void prepare(BooleanSupplier hurry) {
        if (amendments != null) {
            // Plans would outlive the draft that they were made from.
            return;
        }
        long next = Objects.requireNonNull(held()).tick() + 1;
        Objects.requireNonNull(region)
                .prepare(next <= parts.control().closed() ? queriesAt(next) : queries, workers, hurry);
        trace("prepared");
    }

    private void trace(String step) {
        Holding held = held();
        if (held != null && LOG.isDebugEnabled()) {
            LOG.debug("Tick {} map {}: {}", held.tick(), held.map().number(), step);
        }
    }

    /** The queries of a fixed tick. */
    private QuerySet queriesAt(long tick) {
        if (tick < queriesTick || parts.control().nextTurn(queriesTick) <= tick) {
            queries = new QuerySet(parts.control().queriesAt(tick));
        }
        queriesTick = tick;
        return queries;
    }

    private void forget() {
        region = null;
        if (amendments != null) {
            amendments.cancel();
            amendments = null;
        }
    }

    @Override
    public void close() {
        exchange.shut(new Stage(Long.MAX_VALUE / 2, 0, 0, Stage.Phase.LEFT));
        forget();
        workers.close();
        costly.close();
    }
}
