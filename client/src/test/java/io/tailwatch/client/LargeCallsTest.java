package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls that have more bytes than a server or a proxy takes in one request. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeCallsTest {
    private static final List<Query> QUERIES =
            LongStream.range(0, 25).mapToObj(id -> Query.of(id, 1, 1)).toList();

    /** A query's added version is its id. */
    private static FakeServer takingQueries(int most) throws IOException {
        return new FakeServer((number, exchange) -> {
            if (exchange.getRequestMethod().equals("GET")) {
                reply(exchange, 200, "{'version':1}");
                return;
            }
            List<String> lives = new ArrayList<>();
            Json.read(exchange.getRequestBody().readAllBytes(), JsonNode.class)
                    .forEach(query -> lives.add("{'added_version':" + query.path("query") + "}"));
            reply(exchange, lives.size() > most ? 413 : 200, lives.toString());
        });
    }

    @Test
    void queriesAreDividedUntilTheyFit() throws Exception {
        try (FakeServer server = takingQueries(4);
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThat(client.addQueries(QUERIES))
                    .map(StandingQuery::addedVersion)
                    .isEqualTo(QUERIES.stream().map(Query::id).toList());
        }
    }

    /** Calls every third vehicle invalid, and notes each request's vehicles. */
    private static FakeServer takingPositions(int mostBytes, List<long[]> taken) throws IOException {
        return new FakeServer((number, exchange) -> {
            byte[] body = exchange.getRequestBody().readAllBytes();
            if (body.length > mostBytes) {
                reply(exchange, 413, "{}");
                return;
            }
            long[] vehicles = PositionBatchCodec.decode(body).vehicles();
            taken.add(vehicles);
            String digits = LongStream.of(vehicles)
                    .mapToObj(vehicle -> Byte.toString(outcomeOf(vehicle).code()))
                    .collect(Collectors.joining());
            reply(exchange, 200, "{'outcomes':'" + digits + "'}");
        });
    }

    private static Outcome outcomeOf(long vehicle) {
        return vehicle % 3 == 0 ? Outcome.INVALID : Outcome.ACCEPTED;
    }

    /** Each vehicle is in it twice, far apart. */
    private static PositionBatch batch() {
        PositionBatch.Builder batch = new PositionBatch.Builder(1);
        IntStream.range(0, 200).forEach(i -> batch.add(i * 37L % 100, 1, i));
        return batch.build();
    }

    @Test
    void positionsAreDividedByVehicleUntilTheyFit() throws Exception {
        List<long[]> taken = new CopyOnWriteArrayList<>();
        try (FakeServer server = takingPositions(500, taken);
                TailwatchClient client = new TailwatchClient(options(server))) {
            PositionBatch batch = batch();
            Receipt receipt = client.send(batch).join();

            assertThat(IntStream.range(0, batch.size()).mapToObj(receipt::outcome))
                    .isEqualTo(LongStream.of(batch.vehicles())
                            .mapToObj(LargeCallsTest::outcomeOf)
                            .toList());
            assertThat(taken)
                    .allMatch(vehicles -> 2 * LongStream.of(vehicles).distinct().count() == vehicles.length);
            int refused = server.requests() - taken.size();
            client.send(batch).join();
            assertThat(server.requests() - taken.size()).isEqualTo(refused);
        }
    }

    @Test
    void onePositionThatDoesNotFitFailsTheBatch() throws Exception {
        try (FakeServer server = takingPositions(0, new ArrayList<>());
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThatThrownBy(client.send(batch())::join).hasMessageContaining("413");
        }
    }

    @Test
    void oneQueryThatDoesNotFitFailsTheCall() throws Exception {
        try (FakeServer server = takingQueries(0);
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThatThrownBy(() -> client.addQueries(QUERIES)).hasMessageContaining("413");
        }
    }
}
