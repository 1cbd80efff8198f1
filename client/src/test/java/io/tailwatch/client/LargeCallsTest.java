package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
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

    @Test
    void oneQueryThatDoesNotFitFailsTheCall() throws Exception {
        try (FakeServer server = takingQueries(0);
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThatThrownBy(() -> client.addQueries(QUERIES)).hasMessageContaining("413");
        }
    }
}
