package io.tailwatch.server.drain;

import io.tailwatch.consensus.HandoverTime;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.steering.TeamCover;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Drain.Cause;
import io.tailwatch.transport.Drain.Work;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A server that has been told to stop, from then until nothing depends on it. It keeps its replicas, to come back to. */
final class Departure {
    /** Leaves time to close, within the 25 s that are promised. */
    private static final Duration LONGEST = Duration.ofSeconds(18);

    /** For its clients to move, and for it to hear if a server of the other team has been stopped too. */
    private static final Duration SHORTEST_IF_COVERED = Duration.ofSeconds(3);

    private final Drainer.Parts parts;
    private final long startNanos;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Set<Work> work = EnumSet.of(Work.REGION, Work.CLIENTS);

    Departure(Drainer.Parts parts) {
        this.parts = parts;
        startNanos = parts.platform().nanos();
    }

    CompletableFuture<Void> done() {
        return done;
    }

    /** @param sick what the server would give up if it stayed */
    Drain review(Drain sick) {
        if (sick.givesUp(Work.LEADS) || isBetweenTicks()) {
            work.add(Work.LEADS);
        }
        if (!majorityStays()
                || (work.contains(Work.LEADS) && !isNeeded())
                || parts.platform().nanos() - startNanos >= LONGEST.toNanos()) {
            done.complete(null);
        }
        return sick.isUrgent() ? sick : new Drain(Cause.STOPPING, EnumSet.copyOf(work));
    }

    private boolean isBetweenTicks() {
        return HandoverTime.isGood(parts.clock().schedule(), parts.liveness().nowMillis());
    }

    /** Otherwise the whole cluster is stopping, or stops with this server, and nobody can take its work. */
    private boolean majorityStays() {
        Liveness liveness = parts.liveness();
        long staying = liveness.counted().stream()
                .mapToInt(Member::id)
                .filter(server -> server != parts.self()
                        && liveness.isUp(server)
                        && Drain.of(liveness, server).cause() != Cause.STOPPING)
                .count();
        return staying > liveness.counted().size() / 2;
    }

    /** On the manual clock a lost region costs nothing but time, and no tick may come in which to move it. */
    private boolean isNeeded() {
        return parts.groups().current(parts.shards()).anyMatch(this::isNeededBy)
                || (!parts.clock().manual()
                        && hasANeededRegion(parts.clusterState().get()));
    }

    /** A team that another covers keeps the region for this server's return. A move that has begun is seen through. */
    private boolean hasANeededRegion(ClusterState state) {
        boolean covered = parts.platform().nanos() - startNanos >= SHORTEST_IF_COVERED.toNanos()
                // Just before a close, every seal would wait in vain for this gateway's last word.
                && isBetweenTicks()
                && !state.withoutRegion().contains(parts.self())
                && new TeamCover(state, parts.liveness(), parts.clock().closed()).covers(parts.self());
        return !covered && state.usesRegionOf(parts.self(), parts.clock().published());
    }

    /**
     * A replica that is catching up, as after the restart before this one, cannot yet stand in for the one here. One that is down may
     * return or be replaced in time, which matters if the others are no majority.
     */
    private boolean isNeededBy(int group) {
        HostedGroups groups = parts.groups();
        return groups.leads(group)
                || (groups.replicas(group).contains(parts.self())
                        && (groups.absentFrom(group).stream().anyMatch(parts.liveness()::isUp)
                                || isInEveryMajorityOf(groups.replicas(group), groups.absentFrom(group))));
    }

    private boolean isInEveryMajorityOf(List<Integer> replicas, List<Integer> absent) {
        long others = replicas.stream()
                .filter(server -> server != parts.self() && !absent.contains(server))
                .count();
        return !absent.isEmpty() && 2 * others <= replicas.size();
    }
}
