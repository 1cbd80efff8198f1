package io.tailwatch.server.runs;

import io.tailwatch.control.Layout;
import io.tailwatch.control.MapPlan;
import io.tailwatch.log.PositionLog;
import io.tailwatch.net.Failures;
import io.tailwatch.paths.Holding;
import io.tailwatch.paths.RegionMap;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The run that follows the clock, under whichever region map the control group has planned for each tick. */
final class LiveRun implements AutoCloseable {
    static final long ID = 0;

    private static final Logger LOG = LoggerFactory.getLogger(LiveRun.class);
    private static final long IDLE_MILLIS = 20;
    private static final long AFTER_FAILURE_MILLIS = 200;

    private final RunParts parts;
    private final Run run;
    private final Pace pace;
    private final Silences silences;
    private final TickMeter meter;
    private final Thread thread;
    private volatile boolean closed;
    private volatile long finishedThrough = -1;
    /** The map under which the held tick was searched or skipped. */
    private long finishedMap;

    private int punctualRehearsals;
    private volatile long rehearsedMap;

    LiveRun(RunParts parts, int threads, Consumer<RegionReport> reports) {
        this.parts = parts;
        pace = Pace.of(parts);
        silences = new Silences(parts);
        run = new Run(ID, "match", threads, parts, pace::patience);
        meter = new TickMeter(parts, run.workers(), reports);
        thread = run.workers().newThread(this::loop);
    }

    void start() {
        thread.start();
    }

    Exchange exchange() {
        return run.exchange();
    }

    TickMeter meter() {
        return meter;
    }

    long finishedThrough() {
        return finishedThrough;
    }

    long rehearsedMap() {
        return rehearsedMap;
    }

    private void loop() {
        try {
            while (!closed) {
                try {
                    step();
                } catch (RuntimeException failure) {
                    // Nothing here is the truth: the region is read from the log again.
                    // A restarted server may set out from an old tick, while the control log is still being replayed.
                    boolean expected = closed || Failures.cause(failure) instanceof PositionLog.ExpiredException;
                    LOG.atLevel(expected ? Level.DEBUG : Level.WARN)
                            .setCause(failure)
                            .log("Rebuilding this server's region");
                    run.drop();
                    Thread.sleep(AFTER_FAILURE_MILLIS);
                }
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        } finally {
            run.close();
        }
    }

    private void step() throws InterruptedException {
        Layout layout = parts.control().layout();
        if (layout.plans().isEmpty() || (run.held() == null && !parts.liveness().hasMajority())) {
            Thread.sleep(IDLE_MILLIS);
            return;
        }
        long tick = nextTick();
        if (silences.cross(tick, () -> closed)) {
            run.drop();
            return;
        }
        MapPlan plan = layout.planFor(tick).orElseThrow();
        MapPlan latest = layout.latestPlan().orElseThrow();
        int self = parts.peers().self();
        if (plan.includes(self)) {
            parts.results().liveRunAt(tick);
            work(tick, plan);
        } else if (latest.includes(self)) {
            parts.results().liveRunAt(Math.min(latest.fromTick(), tick + 2));
            rehearse(tick, latest.map());
        } else {
            parts.results().liveRunAt(tick + 2);
            run.drop();
            Thread.sleep(IDLE_MILLIS);
        }
    }

    private long nextTick() {
        Holding held = run.held();
        if (held == null) {
            return pace.next(Math.max(pace.next(Pace.NOTHING_HELD), silences.crossedUntil()));
        }
        long following = isReplanned(held.tick()) ? held.tick() : held.tick() + 1;
        long tick = pace.next(following);
        if (tick != following) {
            run.drop();
        }
        return tick;
    }

    /** Whether the held tick was given a new map, as after a server's loss, and so has to be searched again. */
    private boolean isReplanned(long heldTick) {
        MapPlan plan = parts.control().layout().planFor(heldTick).orElseThrow();
        return plan.map().number() > finishedMap && plan.fromTick() <= heldTick;
    }

    /**
     * A map's first tick is searched under the next tick's epoch, whose key ticks its window also holds. After a loss,
     * regions may have moved on to that epoch already, and would otherwise hand paths back only to take them again.
     */
    private long epochFor(long tick, MapPlan plan) {
        return parts.window().epochOf(plan.fromTick() == tick ? tick + 1 : tick);
    }

    private RegionMap mapFor(long tick) {
        return parts.control().layout().planFor(tick).orElseThrow().map();
    }

    private void work(long tick, MapPlan plan) throws InterruptedException {
        RegionMap map = plan.map();
        Holding before = run.held();
        BooleanSupplier remapped = () -> closed || mapFor(tick).number() != map.number();
        BooleanSupplier overtaken = () -> remapped.getAsBoolean()
                || (before != null && before.tick() < tick && isReplanned(before.tick()))
                || pace.next(tick) != tick;
        finishedThrough = Math.max(finishedThrough, tick - 1);
        punctualRehearsals = 0;
        if (!run.loadEarly(new Holding(tick, epochFor(tick, plan), map), overtaken)) {
            return;
        }
        finishedMap = map.number();
        if (pace.abandons(tick)) {
            run.skip();
            // A region that is too large to keep up must still report, or it would never be relieved.
            meter.skipped(Objects.requireNonNull(run.region()));
            return;
        }
        meter.loaded(tick);
        run.search(() -> remapped.getAsBoolean() || pace.abandons(tick));
        meter.searched();
        if (remapped.getAsBoolean()) {
            return;
        }
        finish(tick);
        parts.results().liveRunAt(tick + 1);
        prepare(tick, mapFor(tick + 1), remapped);
        meter.finished(Objects.requireNonNull(run.region()));
    }

    /** A joining server follows its future region until it keeps up, so that it is warm when it takes over. */
    private void rehearse(long tick, RegionMap future) throws InterruptedException {
        BooleanSupplier replanned =
                () -> closed || mapFor(Long.MAX_VALUE).number() != future.number() || pace.next(tick) != tick;
        if (run.load(new Holding(tick, parts.window().epochOf(tick), future), replanned)) {
            finishedMap = future.number();
            finish(tick);
            run.skip();
            run.rehearse(() -> pace.presses(tick + 1));
            prepare(tick, future, replanned);
            punctualRehearsals = pace.presses(tick + 1) ? 0 : punctualRehearsals + 1;
            // A whole epoch, so that the planning at its end has been rehearsed too.
            if (punctualRehearsals >= parts.window().period()) {
                rehearsedMap = future.number();
            }
        }
    }

    private void finish(long tick) {
        finishedThrough = tick;
        pace.finished(tick, Objects.requireNonNull(run.region()).edition());
    }

    private void prepare(long tick, RegionMap nextMap, BooleanSupplier stop) throws InterruptedException {
        BooleanSupplier hurry = () -> stop.getAsBoolean() || pace.presses(tick + 1);
        if (nextMap.includes(parts.peers().self())) {
            run.changeOwners(nextMap, hurry);
            run.prepare(hurry);
        }
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
    }
}
