package io.tailwatch.region.tick;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.paths.RegionView;
import io.tailwatch.region.Region;
import io.tailwatch.region.TickSearch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Failures;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one region through the ticks of a {@link Course}, in step with the same run on other servers. Every event only
 * calls {@link #step}, which looks at how things stand and moves through the {@link Phase}s as far as it can.
 */
final class Run {
    private static final Logger LOG = LoggerFactory.getLogger(Run.class);

    private final long id;
    private final Course course;
    private final Priority priority;
    private final TickParts parts;
    private final Loop loop;
    private final Barrier barrier;
    private final Jobs jobs;
    private final ProbeQueue answers;
    private final SlicedSearch.Means means;

    private volatile Phase phase = Phase.IDLE;
    private @Nullable HeldRegion held;

    /** The task whose tick the region holds. */
    private @Nullable Task loaded;

    private @Nullable Task task;
    private @Nullable SlicedSearch search;
    private CompletableFuture<Void> released = new CompletableFuture<>();

    /** When the task's tick was in hand and known to be sealed. */
    private long sealedMillis = Course.NEVER;

    private long handoverMillis;
    private long alarmMillis = Course.NEVER;
    private boolean resting;
    private boolean closed;

    Run(long id, Course course, Priority priority, TickParts parts, Loop loop, Barrier barrier) {
        this.id = id;
        this.course = course;
        this.priority = priority;
        this.parts = parts;
        this.loop = loop;
        this.barrier = barrier;
        jobs = new Jobs(parts.platform(), priority, loop, this::step, this::fail);
        answers = new ProbeQueue(jobs);
        means = new SlicedSearch.Means(
                id, parts.peers(), loop, jobs, parts.timing().slice(), this::step);
    }

    long id() {
        return id;
    }

    /** For any thread. */
    Phase phase() {
        return phase;
    }

    void onProbe(ByteReader in, CompletableFuture<byte[]> reply) {
        answers.add(in, parts.platform().nanos(), reply);
        step();
    }

    void close() {
        closed = true;
        drop();
        answers.closeUntil(RegionVersion.LAST);
        step();
    }

    void step() {
        try {
            for (Phase next = advance(); next != phase; next = advance()) {
                enter(next);
            }
            dispatch();
        } catch (RuntimeException failure) {
            fail(failure);
        }
        answers.sweep(parts.platform().nanos());
    }

    /** Starts what the next phase begins with and names it, or names the present one to wait. */
    private Phase advance() {
        Task now = task;
        if (now == null) {
            return resting || closed || !jobs.idle() ? Phase.IDLE : begin();
        }
        // A load is never cut short, and what it has brought decides what can follow.
        if (phase == Phase.LOADING && !jobs.idle()) {
            return phase;
        }
        if (!course.wants(now)) {
            return abandon();
        }
        return switch (phase) {
            case IDLE -> throw new IllegalStateException("an idle run has a task");
            case READING -> read(now);
            case LOADING -> now.rehearsal() ? rehearse(now) : beginSearch(now);
            case SEARCHING -> search(now);
            case FINISHED -> released.isDone() || mustLeave(now) ? leaveTick(now) : phase;
            case REHEARSING -> awaitJob(now) ? leaveTick(now) : phase;
            case DELIVERING -> hasCome(handoverMillis) ? handOver(now) : phase;
            case HANDING_OVER -> awaitPaths(now);
            case PLANNING -> awaitJob(now) ? Phase.IDLE : phase;
        };
    }

    private void enter(Phase next) {
        phase = phase.to(next);
        Task now = Objects.requireNonNull(task);
        LOG.debug("Run {}, tick {}, map {}: {}", id, now.tick(), now.map().number(), next);
        if (next == Phase.IDLE) {
            leave();
        }
    }

    private Phase begin() {
        Task next = course.after(loaded);
        if (next == null || (loaded != null && next.tick() != loaded.tick() && next.tick() != loaded.tick() + 1)) {
            drop();
        }
        if (next == null) {
            return Phase.IDLE;
        }
        if (held == null) {
            held = new HeldRegion(parts, priority, loop, this::step);
        }
        task = next;
        held.read(next.holding());
        return Phase.READING;
    }

    /** Until now the next tick's probes have not been refused: a recovery may bring all regions back to the held one. */
    private Phase read(Task now) {
        HeldRegion target = held();
        byte[][] replies = target.takeReplies();
        if (replies == null) {
            return phase;
        }
        answers.closeUntil(new RegionVersion(now.tick(), now.map().number(), false));
        loaded = now;
        jobs.startAlone(_ -> target.load(replies, jobs.workers()));
        return Phase.LOADING;
    }

    private Phase beginSearch(Task now) {
        HeldRegion holder = held();
        Region region = holder.region();
        RegionVersion stage = new RegionVersion(now.tick(), now.map().number(), false);
        search = new SlicedSearch(means, stage, () -> region.search(holder.queriesAt(now.tick()), jobs.workers()));
        answers.open(stage, region);
        course.loaded(now, holder.region().pathCount());
        return Phase.SEARCHING;
    }

    private Phase search(Task now) {
        SlicedSearch own = Objects.requireNonNull(search);
        boolean certain = isFixed(now);
        if (certain && sealedMillis == Course.NEVER) {
            sealedMillis = parts.liveness().nowMillis();
            parts.results().inProgress(now.tick(), own::results);
        }
        boolean outOfTime = hasCome(stopMillis(now));
        if (outOfTime || hasCome(course.lastSliceMillis(now))) {
            own.beginNoMore();
        }
        if (!certain) {
            return outOfTime ? abandon() : phase;
        }
        return own.ended() || (outOfTime && !own.busy()) ? finish(now, own) : phase;
    }

    /**
     * What is given up for lack of time is stored as incomplete. What a fault has left stays open, to be done again, and
     * so does a tick that came too late to begin: it says nothing of what its queries cost.
     */
    private Phase finish(Task now, SlicedSearch own) {
        boolean givesUp = own.hasUnsearched() || !own.ended();
        boolean overloaded = own.hasUnsearched() || (givesUp && !jobs.idle());
        course.searched(now, overloaded);
        own.close();
        TickSearch found = own.begun();
        if (found != null) {
            jobs.start(_ -> store(now, found, givesUp), _ -> {});
        }
        released = barrier.arrive(id, now);
        var _ = released.thenRun(this::step);
        return Phase.FINISHED;
    }

    private boolean store(Task now, TickSearch found, boolean givesUp) {
        if (givesUp) {
            found.giveUp();
        }
        parts.results().add(now.holding(), found.results(), found.complete());
        return true;
    }

    private boolean mustLeave(Task now) {
        return hasCome(Math.max(stopMillis(now), course.yieldMillis(now)));
    }

    private Phase rehearse(Task now) {
        HeldRegion holder = held();
        course.loaded(now, holder.region().pathCount());
        jobs.startAlone(hurry -> holder.region().rehearse(holder.queriesAt(now.tick()), jobs.workers(), hurry));
        return Phase.REHEARSING;
    }

    private Phase leaveTick(Task now) {
        answers.close();
        jobs.cancel();
        // The results must be in the store before it is told that the tick has passed.
        if (!jobs.idle()) {
            return phase;
        }
        course.finished(now);
        handoverMillis = course.handoverMillis(now);
        return held().holds(nextHolding(now)) ? plan(now, null) : Phase.DELIVERING;
    }

    /** Asks for the paths that change owner for the next tick, so that they move before it closes. */
    private Phase handOver(Task now) {
        held().read(nextHolding(now));
        return Phase.HANDING_OVER;
    }

    private RegionView nextHolding(Task now) {
        return new RegionView(now.tick(), parts.window().epochOf(now.tick() + 1), course.nextMap(now));
    }

    private Phase awaitPaths(Task now) {
        byte[][] replies = held().takeReplies();
        return replies == null ? phase : plan(now, replies);
    }

    /** It runs at the run's own priority: on a thread that can starve, it would keep the region from the next tick. */
    private Phase plan(Task now, byte @Nullable [][] replies) {
        HeldRegion holder = held();
        jobs.startAlone(hurry -> {
            if (replies != null) {
                holder.load(replies, jobs.workers());
            }
            holder.region().prepare(holder.queriesAt(now.tick() + 1), jobs.workers(), hurry);
            course.measure(now, holder.region());
        });
        return Phase.PLANNING;
    }

    /** Whether a job that can be hurried has ended. */
    private boolean awaitJob(Task now) {
        if (hasCome(course.yieldMillis(now))) {
            jobs.cancel();
        }
        return jobs.idle();
    }

    /** Gives free threads the cheapest work there is. Probes win a tie, as their queries are half paid for. */
    private void dispatch() {
        SlicedSearch own = task != null && isFixed(task) ? search : null;
        while (jobs.hasRoom()) {
            int theirs = answers.nextCost();
            if (own != null && own.nextCost() < theirs) {
                own.work(theirs);
            } else if (theirs != SlicedSearch.NO_WORK) {
                answers.answerNext();
            } else {
                return;
            }
        }
    }

    private Phase abandon() {
        if (phase == Phase.READING || phase == Phase.HANDING_OVER) {
            held().cancelRead();
        }
        return Phase.IDLE;
    }

    private void leave() {
        if (search != null) {
            search.close();
        }
        answers.close();
        jobs.cancel();
        released.cancel(false);
        task = null;
        search = null;
        sealedMillis = Course.NEVER;
    }

    /** Nothing here is the truth: after a pause, the region is read from the log again. */
    private void fail(Throwable failure) {
        course.failed(Failures.cause(failure));
        drop();
        resting = true;
        loop.after(Timing.RECHECK, () -> {
            resting = false;
            step();
        });
    }

    private void drop() {
        leave();
        phase = Phase.IDLE;
        if (held != null) {
            held.cancelRead();
        }
        held = null;
        loaded = null;
    }

    private long stopMillis(Task now) {
        return course.stopMillis(now, Math.min(sealedMillis, parts.liveness().nowMillis()));
    }

    private boolean isFixed(Task now) {
        return parts.control().closed() >= now.tick();
    }

    /** The driver steps every run often, so an alarm is set only for a time that may come before it next does. */
    private boolean hasCome(long millis) {
        long left = millis - parts.liveness().nowMillis();
        if (left > 0 && left <= Timing.RECHECK.toMillis() && millis != alarmMillis) {
            alarmMillis = millis;
            loop.after(Duration.ofMillis(left), this::step);
        }
        return left <= 0;
    }

    private HeldRegion held() {
        return Objects.requireNonNull(held);
    }
}
