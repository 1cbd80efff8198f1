package io.tailwatch.simulation.standby;

import io.tailwatch.model.wire.Switch;
import io.tailwatch.simulation.cluster.SimulatedCluster;

/** The forms of the command {@code switch}. */
enum Wish {
    SWITCH,
    FORCE,
    ONLY_FOLLOW,
    ALLOW_FORCE,
    RELEASE,
    RELEASE_BY_FORCE;

    Switch.Order to(SimulatedCluster cluster) {
        return new Switch.Order(
                cluster.config.clusterId(),
                this == FORCE || this == RELEASE_BY_FORCE,
                this != SWITCH && this != FORCE,
                this == ALLOW_FORCE,
                this == RELEASE || this == RELEASE_BY_FORCE,
                false);
    }
}
