package io.tailwatch.region.tick;

import io.tailwatch.control.Backfill;
import io.tailwatch.control.steering.Progress;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Topic;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This server's live run and its backfill, if one is ordered, on one loop. It hands them their events. */
public final class TickDriver implements AutoCloseable {
    private record Catching(BackfillCourse course, Run run) {}

    private final TickParts parts;
    private final Loop loop;
    private final TickSource source;
    private final TickMeter meter;
    private final Barrier barrier;
    private final LiveCourse course;
    private final Run live;
    private @Nullable Catching backfill;
    private @Nullable Progress told;

    /** Reports are given on a worker. */
    public TickDriver(TickParts parts, Consumer<CostProfile> reports) {
        this.parts = parts;
        loop = parts.platform().newLoop("tick");
        Schedule schedule = parts.config().schedule();
        source = schedule.manual()
                ? new ManualSource(parts, loop, this::step)
                : new TickSource.Wall(schedule, parts.liveness());
        meter = new TickMeter(parts, reports);
        barrier = new Barrier(parts, loop);
        course = new LiveCourse(parts, source, meter);
        live = new Run(LiveCourse.RUN, course, Priority.MATCHING, parts, loop, barrier);
        parts.peers().serve(Topic.PROBE, (_, request) -> onLoop(reply -> route(new ByteReader(request), reply)));
        parts.peers()
                .serve(
                        Topic.REGION_DONE,
                        (server, request) -> onLoop(reply -> barrier.host(server, new ByteReader(request), reply)));
    }

    public void start() {
        parts.control().onChange(() -> loop.execute(this::step));
        loop.every(Timing.RECHECK, this::step);
    }

    /** The last ticks that this server's region finished, oldest first. */
    public List<TickStats> recentTicks() {
        return meter.recent();
    }

    /** Completes once this server's region has had positions. */
    public CompletableFuture<Void> whenBusy() {
        return course.busy;
    }

    public Phase livePhase() {
        return live.phase();
    }

    @Override
    public void close() {
        loop.execute(() -> {
            live.close();
            if (backfill != null) {
                backfill.run.close();
            }
        });
    }

    private CompletableFuture<byte[]> onLoop(Consumer<CompletableFuture<byte[]>> handler) {
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        loop.execute(() -> handler.accept(reply));
        return reply;
    }

    private void route(ByteReader in, CompletableFuture<byte[]> reply) {
        long id = in.unsigned();
        if (id == LiveCourse.RUN) {
            live.onProbe(in, reply);
        } else if (backfill == null || backfill.run.id() != id) {
            reply.complete(ProbeQueue.verdict(ProbeQueue.ASK_AGAIN));
        } else if (backfill.course.ended()) {
            reply.complete(ProbeQueue.verdict(ProbeQueue.TOO_LATE));
        } else {
            backfill.run.onProbe(in, reply);
        }
    }

    private void step() {
        live.step();
        follow(parts.control().layout().backfill());
        barrier.review();
        tell();
    }

    /** An ended backfill stays until the order is withdrawn, so that slower regions can learn that it has ended. */
    private void follow(@Nullable Backfill order) {
        if (backfill != null && (order == null || order.id() != backfill.run.id())) {
            backfill.run.close();
            backfill = null;
        }
        if (backfill == null
                && order != null
                && order.map().includes(parts.peers().self())) {
            BackfillCourse range = new BackfillCourse(order, parts.window());
            Priority priority = meter.hasAmpleRoom() ? Priority.RECOVERING : Priority.CATCHING_UP;
            backfill = new Catching(range, new Run(order.id(), range, priority, parts, loop, barrier));
        }
        if (backfill != null) {
            backfill.run.step();
        }
    }

    private void tell() {
        Progress progress = course.progress(backfill == null ? Progress.Backfilled.NONE : backfill.course.progress());
        if (!progress.equals(told)) {
            told = progress;
            source.tell(progress);
        }
    }
}
