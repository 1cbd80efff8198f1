package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Which servers can have a region, by how long each has been up or lost. */
final class Fitness {
    /** A server that keeps coming and going must not drag paths to and fro. */
    static final Duration JOIN_AFTER = Duration.ofSeconds(2);

    /** A server that has only stalled is mostly back by then. The others' results do not wait meanwhile, and a new map cannot be undone. */
    static final Duration INHERIT_AFTER = Duration.ofMillis(300);

    /** While another team has every result. A server that is back by then catches up in one load, and its team would take ten ticks to be as it was. */
    static final Duration COVERED_INHERIT_AFTER = Duration.ofMillis(2500);

    private final Liveness liveness;
    private final Map<Integer, Long> upSinceNanos = new HashMap<>();
    private final Map<Integer, Long> lostSinceNanos = new HashMap<>();
    private long nowNanos;

    Fitness(Liveness liveness) {
        this.liveness = liveness;
    }

    /** On every server, so that one which takes over from a lost leader does not begin to wait only then. */
    void noteLosses(long nanos) {
        nowNanos = nanos;
        lostSinceNanos.keySet().removeIf(server -> !isLost(server));
        for (Member member : liveness.members()) {
            if (isLost(member.id())) {
                lostSinceNanos.putIfAbsent(member.id(), nanos);
            }
        }
    }

    /** On the leader. Gives the members that are up. */
    int[] noteUp(ClusterState state) {
        int[] up = state.membership().members().stream()
                .mapToInt(Member::id)
                .filter(liveness::isUp)
                .toArray();
        upSinceNanos.keySet().removeIf(server -> !liveness.isUp(server));
        for (int server : up) {
            upSinceNanos.putIfAbsent(server, nowNanos);
        }
        return up;
    }

    boolean hasBeenUp(int server) {
        return nowNanos - upSinceNanos.getOrDefault(server, nowNanos) > JOIN_AFTER.toNanos();
    }

    /** Whether it has ended its warm-up, and keeps its empty region up with the ticks. */
    boolean isWarm(int server, long tick) {
        return Progress.of(liveness, server).tick() >= tick && WarmUpStatus.of(liveness, server) == WarmUpStatus.WARM;
    }

    boolean isWilling(ClusterState state, int server) {
        return !Drain.of(liveness, server).givesUp(Drain.Work.REGION)
                && !state.membership().retiring().contains(server);
    }

    boolean stays(ClusterState state, int server, Duration patience) {
        return !isGone(server, patience) && isWilling(state, server);
    }

    boolean isWell(ClusterState state, int server) {
        return liveness.isUp(server) && isWilling(state, server);
    }

    boolean isGone(int server, Duration patience) {
        return isLost(server)
                && (liveness.hasEnded(server)
                        || nowNanos - lostSinceNanos.computeIfAbsent(server, _ -> nowNanos) >= patience.toNanos());
    }

    /** Its progress may look well, and yet say nothing of what gets through its link. */
    boolean isTooSlow(int server) {
        return Drain.of(liveness, server).isUrgent();
    }

    private boolean isLost(int server) {
        return liveness.verdict(server) == Liveness.Verdict.LOST;
    }
}
