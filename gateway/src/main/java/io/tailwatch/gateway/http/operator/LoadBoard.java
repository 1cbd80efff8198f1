package io.tailwatch.gateway.http.operator;

import io.tailwatch.gateway.http.positions.FixCounts;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.streams.Streams;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Every server's recent load, so that any one server's status shows the whole cluster. Each gateway posts its own
 * with the heartbeats, which costs no further connection or request.
 */
public final class LoadBoard {
    public static final long POST_MILLIS = 1000;

    private static final String SUBJECT = "load";
    private static final int CPU_TICKS = 10;
    private static final int CPU_POSTS = 10;
    private static final int RESULT_POSTS = 60;

    /**
     * One server's load.
     *
     * @param matchCpuMs its mean a tick, over its last ten ticks
     * @param cores the whole process's CPU time over the last ten seconds. Not by tick, since one that is catching up skips many
     * @param onTime results that it wrote to subscribers in the last minute, exact or with no path
     * @param fixes of that minute too
     */
    record Load(int server, double matchCpuMs, double cores, long onTime, long stale, FixCounts fixes) {}

    private record Totals(long onTime, long stale, FixCounts fixes, long cpuNanos, long nanos) {}

    private final GatewayParts parts;
    private final List<Totals> history = new ArrayList<>();
    private volatile List<Integer> upAtLastPost = List.of();
    private volatile long postsSinceChange;

    public LoadBoard(GatewayParts parts) {
        this.parts = parts;
        history.add(totals());
    }

    private Totals totals() {
        Streams streams = parts.streams();
        return new Totals(
                streams.delivered(Status.EXACT) + streams.delivered(Status.NO_PATH),
                streams.delivered(Status.LATE) + streams.deliveredOverdue() + streams.delivered(Status.INCOMPLETE),
                FixCounts.of(parts.registry()),
                parts.platform().processCpuNanos(),
                parts.platform().nanos());
    }

    public synchronized void post() {
        List<Integer> up = serversUp();
        postsSinceChange = up.equals(upAtLastPost) ? postsSinceChange + 1 : 0;
        upAtLastPost = up;
        Totals now = totals();
        Totals cpuBefore = history.get(Math.max(0, history.size() - CPU_POSTS));
        history.add(now);
        Totals before = history.size() > RESULT_POSTS ? history.removeFirst() : history.getFirst();
        Load load = new Load(
                parts.self().id(),
                recentMean(parts.matchCpuMs().get()),
                Math.round(100.0
                                * (double) (now.cpuNanos - cpuBefore.cpuNanos)
                                / (double) Math.max(1, now.nanos - cpuBefore.nanos))
                        / 100.0,
                now.onTime - before.onTime,
                now.stale - before.stale,
                now.fixes.minus(before.fixes));
        parts.liveness().gossip(SUBJECT, Json.write(load));
    }

    /** The loads of the servers that are up. */
    List<Load> read() {
        return serversUp().stream()
                .flatMap(server -> parts.liveness().announced(server, SUBJECT).stream())
                .map(json -> Json.read(json, Load.class))
                .toList();
    }

    /** Whether the loads may lack some of the last minute. A server that stops takes its counts with it, and starts with none. */
    public boolean isPartial() {
        return !serversUp().equals(upAtLastPost) || postsSinceChange < RESULT_POSTS;
    }

    private List<Integer> serversUp() {
        Liveness liveness = parts.liveness();
        return liveness.members().stream()
                .map(Member::id)
                .filter(server ->
                        liveness.isUp(server) || server == parts.self().id())
                .toList();
    }

    private static double recentMean(double[] ticks) {
        double mean = Arrays.stream(ticks, Math.max(0, ticks.length - CPU_TICKS), ticks.length)
                .average()
                .orElse(0);
        return Math.round(mean * 10) / 10.0;
    }
}
