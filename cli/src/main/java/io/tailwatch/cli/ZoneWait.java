package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.transport.Zones;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The wait of {@code set-zones}. */
final class ZoneWait extends MoveWait {
    private final Zones zones;

    ZoneWait(Zones zones, LongSupplier nanos, Consumer<String> out) {
        super("the zones are set, but the cluster cannot survive the loss of one", nanos, out);
        this.zones = zones;
    }

    @Override
    boolean isDone(JsonNode status) {
        return status.path("survives_zone_loss").asBoolean()
                && status.path("servers")
                        .valueStream()
                        .allMatch(server -> server.path("zone")
                                .asText()
                                .equals(zones.nameOf(server.path("id").asInt())));
    }

    @Override
    boolean isPossible(List<Integer> up, List<Integer> down) {
        return up.size() - zones.sizes(up).getFirst() > (up.size() + down.size()) / 2;
    }
}
