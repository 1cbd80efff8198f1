package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SendingNamesTest {
    private static final String AWKWARD = "B\u00e4r \"7\"\n\\ \ud83d\ude95" + "x".repeat(245);

    @SuppressWarnings("ArrayRecordComponent")
    private record Request(String type, byte[] body) {}

    private final List<Request> requests = new CopyOnWriteArrayList<>();

    private FakeServer answeringFirst(String first) throws IOException {
        return new FakeServer((number, exchange) -> {
            requests.add(new Request(
                    exchange.getRequestHeaders().getFirst("Content-Type"),
                    exchange.getRequestBody().readAllBytes()));
            reply(exchange, 200, number == 0 ? first : "{'rejected':[]}");
        });
    }

    private static PositionBatch batchOf(String... vehicles) {
        PositionBatch.Builder batch = new PositionBatch.Builder(7);
        for (String vehicle : vehicles) {
            batch.add(vehicle, 1, 2);
        }
        return batch.build();
    }

    @Test
    void aRepeatKeepsEachNameWithItsPosition() throws IOException {
        try (FakeServer server =
                        answeringFirst("{'rejected':[{'index':1,'reason':'unknown'},{'index':2,'reason':'unknown'}]}");
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)))) {
            assertThat(client.send(batchOf("007", "5", AWKWARD)).join().count(Outcome.ACCEPTED))
                    .isEqualTo(3);
        }
        assertThat(requests).extracting(Request::type).containsOnly(PositionBatchCodec.NAMED_MEDIA_TYPE);
        assertThat(PositionBatchCodec.decodeNamed(requests.get(0).body).names()).containsExactly("007", null, AWKWARD);
        PositionBatch repeat = PositionBatchCodec.decodeNamed(requests.get(1).body);
        assertThat(repeat.names()).containsExactly(null, AWKWARD);
        assertThat(repeat.vehicles()).containsExactly(5, Names.number(AWKWARD));
    }

    @Test
    void theBatcherSendsPlainNumbersAsBeforeAndNamesByName() throws IOException {
        try (FakeServer server = answeringFirst("{'rejected':[]}");
                TailwatchClient client = new TailwatchClient(options(server).withPatience(Duration.ofMinutes(1)));
                PositionBatcher batcher = new PositionBatcher(client)) {
            assertThat(batcher.add(7, "5", 1, 2).join()).isEqualTo(Outcome.ACCEPTED);
            assertThat(batcher.add(7, "cab-5", 1, 2).join()).isEqualTo(Outcome.ACCEPTED);
        }
        assertThat(requests.get(0).type).isEqualTo(PositionBatchCodec.MEDIA_TYPE);
        assertThat(PositionBatchCodec.decodeNamed(requests.get(1).body).names()).containsExactly("cab-5");
    }

    @Test
    void aNameStaysTextInJson() {
        for (byte[] body : List.of(
                PositionsJsonWriter.write(batchOf(AWKWARD)),
                PositionsJsonWriter.write(new Payload.AtCoordinates(
                        new CoordinateBatch(7, List.of(new CoordinateBatch.Fix(AWKWARD, 1, 2))))))) {
            JsonNode position = Json.read(body, JsonNode.class).at("/positions/0");
            assertThat(position.path("vehicle_name").asText()).isEqualTo(AWKWARD);
            assertThat(position.path("vehicle").asLong()).isEqualTo(Names.number(AWKWARD));
        }
    }

    @Test
    void textThatIsNoNameNeverReachesARequestThatOthersShare() {
        for (String text : List.of("", "x".repeat(257), "half \ud83d")) {
            var batch = new PositionBatch(7, new long[1], new int[1], new int[1], new String[] {text});
            assertThatThrownBy(() -> Payload.OnEdges.copyOf(batch)).isInstanceOf(BadInputException.class);
            assertThatThrownBy(() -> new CoordinateBatch.Fix(1, 1, 2, 0, 0, null, text))
                    .isInstanceOf(BadInputException.class);
        }
    }

    @Test
    void namesCountAgainstTheMemoryForUnsettledPositions() {
        assertThat(new Payload.OnEdges(batchOf("5")).weight()).isEqualTo(1);
        assertThat(new Payload.OnEdges(batchOf(AWKWARD)).weight()).isGreaterThan(25);
    }
}
