package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneWaitTest {
    private static final int NONE = -1;

    private final List<String> said = new ArrayList<>();
    private long nanos;

    @Test
    void namesADeadServerThatIsNeededAndGivesUp() {
        ZoneWait wait = waitOf(6);
        nanos += ZoneWait.PATIENCE.toNanos();
        assertThat(wait.isOver(status(6, NONE, false))).isFalse();
        assertThat(wait.isOver(status(6, 5, false))).isFalse();
        assertThat(said).singleElement().asString().contains("[5] are down");

        nanos += ZoneWait.PATIENCE.toNanos();
        assertThatThrownBy(() -> wait.isOver(status(6, 5, false))).hasMessageContaining("servers [5] are down");
    }

    @Test
    void outlastsOneThatIsNotNeeded() {
        ZoneWait wait = waitOf(9);
        nanos += ZoneWait.PATIENCE.toNanos();
        assertThat(wait.isOver(status(9, 5, false))).isFalse();
        assertThat(wait.isOver(status(9, 5, true))).isTrue();
    }

    private ZoneWait waitOf(int servers) {
        var zones = new Zones(IntStream.range(0, servers).boxed().collect(Collectors.toMap(id -> id, this::zoneOf)));
        return new ZoneWait(zones, () -> nanos, said::add);
    }

    private String zoneOf(int server) {
        return "z" + server % 3;
    }

    private JsonNode status(int servers, int down, boolean survives) {
        var listed = IntStream.range(0, servers)
                .mapToObj(id -> Map.of("id", id, "zone", zoneOf(id), "up", id != down))
                .toList();
        return Json.MAPPER.valueToTree(Map.of("survives_zone_loss", survives, "servers", listed));
    }
}
