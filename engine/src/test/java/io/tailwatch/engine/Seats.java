package io.tailwatch.engine;

import io.tailwatch.model.PositionBatch;
import java.util.HashMap;
import java.util.Map;

/** Numbers vehicles for good, riders first, as batches come in a new order every tick. */
public final class Seats {
    private final Map<Long, Integer> byVehicle = new HashMap<>();

    public Seats(long[] riders) {
        for (long rider : riders) {
            byVehicle.putIfAbsent(rider, byVehicle.size());
        }
    }

    public int of(PositionBatch batch, int index) {
        return byVehicle.computeIfAbsent(batch.vehicles()[index], _ -> byVehicle.size());
    }
}
