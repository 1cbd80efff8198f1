package io.tailwatch.server.standby;

import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** The cluster that is being followed, as it last described itself. */
record SourceCluster(OtherCluster calls, LogDescription description) {
    /** Empty if those are still the cluster's addresses. */
    static Optional<Command> moveOf(LogDescription cluster, List<String> stored) {
        List<String> urls = cluster.servers().stream()
                .limit(Switch.URLS_KEPT)
                .map(URI::toString)
                .toList();
        return urls.isEmpty() || urls.equals(stored)
                ? Optional.empty()
                : Optional.of(new Command.Locate(cluster.cluster(), urls));
    }

    /** Whether some of the ticks that it keeps, from that one on, were served with another graph or window than it has. */
    static boolean hasUnlikeTicksFrom(long tick, LogDescription cluster) {
        LogDescription.Copies copies = cluster.copies();
        Long first = cluster.tenure().firstTick();
        return copies != null && !copies.alike() && (first == null || Math.max(tick, cluster.oldestTick()) < first);
    }

    /** Names the founding, and the tenure within it. */
    String nameOf(Tenure theirs) {
        return description.history() + " " + theirs.shown().name();
    }

    static boolean isOfOneFounding(Tenure.Feed copied, LogDescription cluster) {
        return copied.tenure().startsWith(cluster.history() + " ");
    }

    /** Whether it has named the tick at which that standby is to take over. */
    boolean hasLimitFor(String standby) {
        LogDescription.Limit limit = description.tenure().limit();
        return limit != null && limit.successor().equals(standby);
    }

    /** Its versions are two clusters', so they do not say which queries have changed. */
    String isNoOwner() {
        return "cluster %s is itself a standby, and feeds no other. Found a standby of the owner".formatted(id());
    }

    String id() {
        return description.cluster();
    }

    /** Why that standby will get no more ticks, if they are another cluster's. */
    Optional<String> strands(String standby) {
        if (description.tenure().firstTick() == null) {
            return Optional.of(isNoOwner());
        }
        return Optional.ofNullable(description.tenure().limit())
                .filter(limit -> description.tenure().hasHandedOver()
                        && !limit.successor().equals(standby))
                .map(limit -> ("this standby is stranded: cluster %s handed over to cluster %s at tick %d."
                                + " Found a new standby of that one")
                        .formatted(id(), limit.successor(), limit.tick()));
    }

    Schedule schedule() {
        return new Schedule(description.onManualClock(), description.tickMs(), description.closeDelayMs());
    }
}
