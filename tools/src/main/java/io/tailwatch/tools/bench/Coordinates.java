package io.tailwatch.tools.bench;

import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Phones;
import io.tailwatch.simulator.Receivers;
import java.util.stream.IntStream;

/** Turns generated positions into phones' fixes. Thread-safe. */
final class Coordinates {
    private final long tickMillis;
    private final Receivers receivers;

    Coordinates(RoadGraph graph, long tickMillis) {
        this.tickMillis = tickMillis;
        receivers = new Receivers(graph);
    }

    CoordinateBatch.Fix fixOf(PositionBatch batch, int index) {
        Fix fix = receivers.fixOf(batch, index);
        long vehicle = batch.vehicles()[index];
        return new CoordinateBatch.Fix(
                vehicle,
                fix.lat(),
                fix.lon(),
                fix.bearing(),
                Double.NaN,
                null,
                batch.name(index),
                Phones.madeMillis(vehicle, batch.tick(), tickMillis));
    }

    CoordinateBatch of(PositionBatch batch) {
        return new CoordinateBatch(
                batch.tick(),
                IntStream.range(0, batch.size()).mapToObj(i -> fixOf(batch, i)).toList());
    }
}
