package io.tailwatch.server.standby;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.LogDescription;
import java.util.Optional;

/** The cluster that is being followed, as it last described itself. */
record Source(OtherCluster calls, LogDescription description) {
    String id() {
        return description.cluster();
    }

    /** Why that standby will get no more ticks, if the cluster has handed them to another. */
    Optional<String> strands(String standby) {
        return Optional.ofNullable(description.tenure().limit())
                .filter(limit -> description.tenure().hasHandedOver()
                        && !limit.successor().equals(standby))
                .map(limit -> ("this standby is stranded: cluster %s handed over to cluster %s at tick %d."
                                + " Found a new standby of that one. Forcing this one would make two owners")
                        .formatted(id(), limit.successor(), limit.tick()));
    }

    Schedule schedule() {
        return new Schedule(description.onManualClock(), description.tickMs(), description.closeDelayMs());
    }
}
