package io.tailwatch.server.tick;

import io.tailwatch.control.ControlView;
import io.tailwatch.log.PositionLog;
import io.tailwatch.net.ClusterConfig;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.Peers;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Platform;
import io.tailwatch.server.results.ResultStore;

/** What the tick driver needs from the rest of its server. */
public record TickParts(
        Platform platform,
        ClusterConfig config,
        RoadIndex roads,
        Peers peers,
        Liveness liveness,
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
