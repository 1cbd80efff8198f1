package io.tailwatch.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChartValuesTest {
    @Test
    void theyHoldEveryChangeSoFarAlsoInAnEarlierReleasesFolder(@TempDir Path path) throws IOException {
        var folder = new ClusterFolder(path);
        folder.create(new ClusterConfig(2, "c", List.of(server(0), server(1), server(2)), 1, 6, Schedule.WALL, "cost"));
        assertThat(valuesOf(folder)).hasToString("{\"added\":{},\"retired\":[],\"zones\":{}}");
        folder.add(server(3));
        folder.retire(0);
        Files.delete(folder.chartValuesFile());

        folder.setZones(Map.of(1, "a", 2, "b", 3, "c"));
        folder.add(server(4).inZone("a"));
        folder.retire(1);

        JsonNode values = valuesOf(folder);
        assertThat(values.get("added").fieldNames()).toIterable().containsExactly("server-3", "server-4");
        assertThat(Json.MAPPER.readValue(values.at("/added/server-4").asText(), Member.class))
                .isEqualTo(server(4).inZone("a"));
        assertThat(values.get("retired")).hasToString("[0,1]");
        assertThat(values.get("zones")).hasToString("{\"1\":\"a\",\"2\":\"b\",\"3\":\"c\"}");
        folder.reinstate(1);
        assertThat(valuesOf(folder).get("retired")).hasToString("[0]");
    }

    private static Member server(int id) {
        return new Member(id, "tw-" + id, 7400, 7401);
    }

    private static JsonNode valuesOf(ClusterFolder folder) throws IOException {
        return Json.MAPPER.readTree(folder.chartValuesFile().toFile());
    }
}
