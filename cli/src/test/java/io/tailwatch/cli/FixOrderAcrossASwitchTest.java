package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.model.fix.BatchTime;
import io.tailwatch.model.wire.Json;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FixOrderAcrossASwitchTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSuccessorRefusesAnOlderFixAndKnowsARepeat(boolean hasFollowedLong) throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 300 --seed 1 --out @/g");
        try (var _ = start("old", "--tick-ms 500 --window 2 --shards 2");
                var _ = start("new", "--standby-of @/old --shards 3")) {
            Run.succeeding(folder, "switch --to @/new --only-follow");
            // A fix may be saved up to this long before its time, and the successor must have every such tick to say
            // that it was not.
            Thread.sleep(hasFollowedLong ? BatchTime.MOST_AHEAD_MILLIS + 2500 : 0);
            long made = System.currentTimeMillis();
            long first = answer("old", made - 2000, 1).path("tick").asLong();
            assertThat(answer("old", made, 2).path("tick").asLong()).isGreaterThan(first);

            Run.succeeding(folder, "switch --to @/new");

            JsonNode refusal = answer("new", made - 1000, 3).at("/rejected/0");
            if (hasFollowedLong) {
                assertThat(refusal.toString())
                        .contains("late", "a newer fix of this vehicle is saved in an earlier tick");
            } else {
                assertThat(refusal.path("reason").asText()).isIn("late", "expired");
            }
            assertThat(answer("new", made - 2000, 1).path("accepted").asInt()).isOne();
        }
    }

    /** Sends a fix with no tick until it has a verdict of its own, which a tick that is taken or has closed does not give. */
    private JsonNode answer(String cluster, long madeMillis, int offsetDm) throws IOException, InterruptedException {
        ClientOptions options = Credentials.clientOptions(cluster(cluster));
        String body = "{'max_age_ms':600000,'positions':[{'vehicle':'cab','edge':0,'offset_m':0.%d,'time':%d}]}"
                .formatted(offsetDm, madeMillis);
        HttpRequest request = HttpRequest.newBuilder(
                        options.servers().getFirst().resolve("/v1/positions"))
                .header("Authorization", "Bearer " + options.token())
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        try (HttpClient http = options.newHttpClient()) {
            while (true) {
                JsonNode reply = Json.read(
                        http.send(request, HttpResponse.BodyHandlers.ofByteArray())
                                .body(),
                        JsonNode.class);
                JsonNode refusal = reply.at("/rejected/0");
                if (reply.path("accepted").asInt() > 0
                        || refusal.path("reason").asText().equals("expired")
                        || (refusal.path("reason").asText().equals("late") && refusal.has("detail"))) {
                    return reply;
                }
                Thread.sleep(100);
            }
        }
    }

    private Server start(String name, String options) {
        Run.succeeding(
                folder, "init --hosts 127.0.0.1:%d --out @/%s %s".formatted(Ports.freeRun(2, 0, 0), name, options));
        return Server.start(new ServerOptions(
                cluster(name).configFile(), 0, folder.resolve("g"), folder.resolve(name + "-data"), 1, null));
    }

    private ClusterFolder cluster(String name) {
        return new ClusterFolder(folder.resolve(name));
    }
}
