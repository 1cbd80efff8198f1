package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.operator.LoadBoard;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LoadBoardTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.WALL);

    @Test
    void theLateResultsOfAFailoverAreNotOnTime() throws IOException {
        api.cluster.publish(990);
        api.cluster.book.addNow(List.of(Query.of(7, 5, 10)));
        api.cluster.publish(1000);

        EventStream resumed = api.stream("/v1/queries/7/results", "Last-Event-ID", "996");

        assertThat(List.of(resumed.nextSummary(), resumed.nextSummary(), resumed.nextSummary(), resumed.nextSummary()))
                .containsExactly("997 [LATE]", "998 [LATE]", "999 [LATE]", "1000 [EXACT]");
        await(
                "the counts are in",
                () -> api.get("/v1/status").json().at("/loads/0/on_time").asInt() == 1);
        assertThat(api.get("/v1/status").json().at("/loads/0/stale").asInt()).isEqualTo(3);
        assertThat(api.get("/metrics").body()).contains("tailwatch_results_total{status=\"overdue\"} 3.0");
    }

    @Test
    void aTickThatTookHalfAnHourToReachIsNotThousandsOfCores() {
        var catchingUp = new FakeCluster(Schedule.WALL, api.parts.self()) {
            @Override
            Object status() {
                return Map.of("ticks", List.of(Map.of("process_cpu_ms", 1_800_000)));
            }
        };
        var board = new LoadBoard(api.parts(api.parts.self(), catchingUp, api.parts.roads(), null, null));
        long cpuBefore = api.parts.platform().processCpuNanos();
        await("the process has worked", () -> api.parts.platform().processCpuNanos() > cpuBefore + 50_000_000);

        board.post();

        JsonNode load = Json.read(catchingUp.announced(0, "load").orElseThrow(), JsonNode.class);
        assertThat(load.get("cores").asDouble())
                .isBetween(0.0, 2.0 * Runtime.getRuntime().availableProcessors());
    }

    @Test
    void theCountsArePartialForAMinuteAfterAServerHasStoppedOrStarted() {
        var cluster = new FakeCluster(Schedule.WALL, api.parts.self());
        cluster.members.add(new Member(1, "127.0.0.1", 1, 2));
        var board = new LoadBoard(api.parts(api.parts.self(), cluster, api.parts.roads(), null, null));

        for (boolean isOtherUp : List.of(true, false, true)) {
            cluster.majority = isOtherUp;
            for (int second = 0; second <= 60; second++) {
                assertThat(board.isPartial()).isTrue();
                board.post();
            }
            assertThat(board.isPartial()).isFalse();
        }
    }
}
