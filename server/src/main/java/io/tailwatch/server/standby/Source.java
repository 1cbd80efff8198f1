package io.tailwatch.server.standby;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.LogDescription;

/** The cluster that is being followed, as it last described itself. */
record Source(OtherCluster calls, LogDescription description) {
    String id() {
        return description.cluster();
    }

    Schedule schedule() {
        return new Schedule(description.onManualClock(), description.tickMs(), description.closeDelayMs());
    }
}
