package io.tailwatch.simulation.standby;

import io.tailwatch.model.wire.Switch;
import io.tailwatch.simulation.cluster.SimulatedCluster;

/** The forms of the command {@code switch}. */
enum Wish {
    SWITCH,
    DROP_OFF_MAP,
    ONLY_FOLLOW,
    RELEASE;

    Switch.Order to(SimulatedCluster cluster) {
        return new Switch.Order(
                cluster.config.clusterId(),
                this == ONLY_FOLLOW || this == RELEASE,
                this == RELEASE,
                this == DROP_OFF_MAP);
    }
}
