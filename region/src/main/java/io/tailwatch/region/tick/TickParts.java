package io.tailwatch.region.tick;

import io.tailwatch.control.ControlView;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.TickClock;
import io.tailwatch.paths.Window;
import io.tailwatch.region.results.ResultStore;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;

/** What the tick driver needs from the rest of its server. */
public record TickParts(
        Platform platform,
        ClusterConfig config,
        RoadIndex roads,
        Peers peers,
        Liveness liveness,
        TickClock clock,
        PositionLog log,
        ControlView control,
        ResultStore results) {

    Window window() {
        return new Window(config.window());
    }

    Timing timing() {
        return new Timing(config.schedule().tickMillis());
    }
}
