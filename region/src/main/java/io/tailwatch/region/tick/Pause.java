package io.tailwatch.region.tick;

import io.tailwatch.control.QuerySet;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.Region;
import io.tailwatch.runtime.TickTrace.Step;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What a region does for later ticks: it fetches the paths that it will gain, and plans. Those are the last {@link Phase}s of a
 * tick, but a region that others keep waiting does them sooner. For the loop.
 */
final class Pause {
    private final TickParts parts;
    private final TickSequence tickSequence;
    private final RegionInput input;
    private final Jobs jobs;
    private final Deadlines deadlines;
    private final TickMeter meter;
    private boolean workedAhead;
    private boolean reported;
    private volatile boolean onlyPlans;
    private long aheadMillis;
    private long handoverMillis;
    private TickMeter.Timeline timeline = new TickMeter.Timeline(0, 0);

    Pause(
            TickParts parts,
            TickSequence tickSequence,
            RegionInput input,
            Jobs jobs,
            Deadlines deadlines,
            TickMeter meter) {
        this.parts = parts;
        this.tickSequence = tickSequence;
        this.input = input;
        this.jobs = jobs;
        this.deadlines = deadlines;
        this.meter = meter;
    }

    /** The region has loaded a task, and all of its pause is yet to be done. */
    void expect() {
        workedAhead = false;
        reported = false;
        aheadMillis = Long.MAX_VALUE;
    }

    /**
     * For a region that has stored its results and has no job. It goes on holding its tick, so cancel the job for a probe, and call
     * this again afterwards. The manual clock's pauses are as long as they need to be.
     */
    void workAhead(RegionView now) {
        aheadMillis = Math.min(
                aheadMillis, parts.liveness().nowMillis() + parts.timing().patienceMillis());
        long earliestMillis =
                parts.clock().afterClose(now.tick(), parts.timing().earliestPlanMillis());
        if (parts.clock().manual() || workedAhead || !deadlines.hasCome(Math.max(aheadMillis, earliestMillis))) {
            return;
        }
        // Paths that came after the plan would undo it.
        startFetch(now);
        if (input.isReading() && !input.hasReplies()) {
            return;
        }
        Consumer<Workers> handover = hasFetched() ? input.takeLoad() : _ -> {};
        Region region = input.region();
        QuerySet queries = queriesAfter(now);
        Runnable report = reportOnce(now);
        // Broken off at once for every probe, it would never get anywhere.
        BooleanSupplier hadItsTurn = jobs.after(parts.timing().slice());
        jobs.startAlone(
                cancelled -> {
                    BooleanSupplier hurry = () -> cancelled.getAsBoolean() && hadItsTurn.getAsBoolean();
                    handover.accept(jobs.workers());
                    report.run();
                    region.prepare(queries, jobs.workers(), hurry);
                    return !hurry.getAsBoolean();
                },
                done -> workedAhead = done);
    }

    /** Late searches leave a short pause, and all of it would go in waiting for a fetch that started then. */
    void fetchIfLate(RegionView now) {
        if (deadlines.hasCome(deadlines.latestFetchMillis(now.tick()))) {
            startFetch(now);
        }
    }

    /** Once the searches are over, and no job runs. */
    Phase begin(RegionView now, TickMeter.Timeline times) {
        timeline = times;
        handoverMillis = parts.clock().manual()
                ? 0
                : Math.min(
                        parts.liveness().nowMillis() + parts.timing().deliveryMillis(),
                        deadlines.latestFetchMillis(now.tick()));
        if (input.isReading()) {
            return Phase.HANDING_OVER;
        }
        Region region = input.region();
        RegionView later = tickSequence.handoverAfter(now).orElse(null);
        if (isOver(now) || later == null) {
            return plan(now);
        }
        return region.fetchRequests(later).isEmpty()
                ? plan(now, workers -> region.fetch(later, Map.of(), workers))
                : Phase.DELIVERING;
    }

    Phase deliver(RegionView now) {
        if (!deadlines.hasCome(handoverMillis)) {
            return Phase.DELIVERING;
        }
        startFetch(now);
        return input.isReading() ? Phase.HANDING_OVER : plan(now);
    }

    /** The next tick does not wait for a fetch, and one that has no room is dropped. What is missing comes in a later pause, or with the tick that needs it. */
    Phase awaitFetch(RegionView now) {
        boolean replied = input.hasReplies();
        if (replied && hasFetched()) {
            return plan(now, input.takeLoad());
        }
        if (replied || isOver(now)) {
            input.cancel();
            return plan(now);
        }
        return Phase.HANDING_OVER;
    }

    /** A plan may take long to break off, so the next tick is read meanwhile. */
    Phase awaitPlan(RegionView now) {
        boolean over = isOver(now);
        if (over) {
            jobs.cancel();
        }
        return jobs.idle() || (over && onlyPlans) ? Phase.IDLE : Phase.PLANNING;
    }

    /** Whether the region's one job is a plan, which changes nothing that a request for paths is made from. */
    boolean onlyPlans() {
        return onlyPlans;
    }

    /** Asks for paths that are about to change owner, so that they move while no result waits for them. */
    private void startFetch(RegionView now) {
        if (!input.isReading() && !jobs.isChanging()) {
            tickSequence.handoverAfter(now).ifPresent(later -> input.fetch(later, now.tick()));
        }
    }

    private boolean hasFetched() {
        return input.hasReplies() && input.weigh() == RegionInput.Fit.FITS;
    }

    private Phase plan(RegionView now) {
        onlyPlans = true;
        return plan(now, _ -> {});
    }

    /** It runs at matching's priority: on a thread that can starve, it would keep the region from the next tick. */
    private Phase plan(RegionView now, Consumer<Workers> handover) {
        Region region = input.region();
        region.keepWithin(parts.queryRoom().get());
        QuerySet queries = queriesAfter(now);
        TickMeter.Timeline times = timeline;
        Runnable report = reportOnce(now);
        jobs.startAlone(
                hurry -> {
                    handover.accept(jobs.workers());
                    onlyPlans = true;
                    report.run();
                    region.prepare(queries, jobs.workers(), hurry);
                    meter.measure(region, times);
                    return true;
                },
                _ -> endPlan(now));
        return Phase.PLANNING;
    }

    private void endPlan(RegionView now) {
        onlyPlans = false;
        if (isOver(now) && now.map().includes(parts.peers().self())) {
            parts.platform().trace().mark(Step.START, now.tick() + 1);
        }
    }

    /** For a job, before it warms any query: those first searches say nothing of later ticks' cost. */
    private Runnable reportOnce(RegionView now) {
        if (reported) {
            return () -> {};
        }
        reported = true;
        Region region = input.region();
        double stretch = jobs.takeStretch();
        boolean isPlanned = tickSequence.isPlanned(now);
        return () -> meter.report(region, stretch, isPlanned);
    }

    private boolean isOver(RegionView now) {
        return deadlines.pauseIsOver(now.tick(), timeline.searchedMs());
    }

    /** The next tick's queries if it is fixed, or else those of the last one that is. */
    private QuerySet queriesAfter(RegionView now) {
        return parts.control()
                .querySetAt(Math.min(now.tick() + 1, parts.control().closed()));
    }
}
