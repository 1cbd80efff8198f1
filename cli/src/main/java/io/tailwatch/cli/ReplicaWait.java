package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.consensus.placement.Placement;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The wait of {@code set-replicas}. */
final class ReplicaWait extends MoveWait {
    private final int count;

    ReplicaWait(int count, LongSupplier nanos, Consumer<String> out) {
        super("the count is set, but some group lacks a replica", nanos, out);
        this.count = count;
    }

    @Override
    boolean isDone(JsonNode status) {
        return status.path("replicas").asInt() == count
                && status.path("replicas_in_place").asBoolean();
    }

    /** No shard has more replicas than the control group may. */
    @Override
    boolean isPossible(List<Integer> up, List<Integer> down) {
        return up.size() >= Placement.CONTROL_VOTERS;
    }
}
