package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static io.tailwatch.client.FakeServer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueryChangeTest {
    private static final String QUERY = "{'query':7,'rider':5,'first_tick':3,'added_version':2";

    private final List<String> changes = new CopyOnWriteArrayList<>();

    /** Gives versions from 41 up, and answers the changes with these statuses. */
    private FakeServer answering(int... statuses) throws IOException {
        AtomicInteger version = new AtomicInteger(40);
        return new FakeServer((number, exchange) -> {
            if (exchange.getRequestURI().getPath().equals("/v1/queries/version")) {
                reply(exchange, 200, "{'version':" + version.incrementAndGet() + "}");
            } else {
                changes.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
                boolean adds = exchange.getRequestMethod().equals("POST");
                reply(exchange, statuses[changes.size() - 1], adds ? "[{'first_tick':3}]" : QUERY + ",'last_tick':9}");
            }
        });
    }

    @Test
    void everyCopyOfAChangeNamesTheVersionFromBeforeTheFirst() throws IOException, InterruptedException {
        try (FakeServer server = answering(504, 200, 503, 200, 200);
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThat(client.endQuery(7)).isEqualTo(9);
            assertThat(client.addQuery(Query.of(7, 5, 10)).firstTick()).isEqualTo(3);
            assertThat(client.endFeed("app 1")).isEqualTo(9);
        }
        assertThat(changes)
                .containsExactly(
                        "DELETE /v1/queries/7?unchanged_since=41",
                        "DELETE /v1/queries/7?unchanged_since=41",
                        "POST /v1/queries?unchanged_since=42",
                        "POST /v1/queries?unchanged_since=42",
                        "DELETE /v1/feeds/app%201/queries?unchanged_since=43");
    }

    @Test
    void anOvertakenChangeStartsAgainOnlyIfItCannotHaveTakenEffect() throws IOException, InterruptedException {
        try (FakeServer server = answering(412, 200, 504, 412);
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThat(client.endFeed("f")).isEqualTo(9);
            assertThatThrownBy(() -> client.endFeed("f")).hasMessageContaining("412");
        }
        assertThat(changes).map(change -> change.replaceAll(".*=", "")).containsExactly("41", "42", "43", "43");
    }

    @Test
    void anEndThatMayHaveTakenEffectStartsAgainOnlyIfItNamesItsQuery() throws IOException, InterruptedException {
        try (FakeServer server = answering(504, 412, 200, 504, 412);
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThat(client.endQuery(new StandingQuery(Query.of(7, 5, 10), 3, Query.FOREVER, 2)))
                    .isEqualTo(9);
            assertThatThrownBy(() -> client.request("DELETE", "/v1/queries/7", null))
                    .hasMessageContaining("412");
        }
        assertThat(changes)
                .map(change -> change.replaceAll(".*[?]|unchanged_since=", ""))
                .containsExactly("added_version=2&41", "added_version=2&41", "added_version=2&42", "43", "43");
    }

    @Test
    void anEndByIdThatADelayedAdditionOvertakesReportsTheDoubt() throws IOException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (exchange.getRequestURI().getPath().equals("/v1/queries/version")) {
                        reply(exchange, 200, "{'version':41}");
                    } else {
                        reply(exchange, exchange.getRequestMethod().equals("GET") ? 404 : 412, "{'error':'no'}");
                    }
                });
                TailwatchClient client = new TailwatchClient(options(server))) {
            assertThatThrownBy(() -> client.endQuery(7))
                    .hasMessageContaining("412")
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            e -> assertThat(e.mayHaveTakenEffect()).isTrue());
        }
    }

    @Test
    void aReplacementIsOneChangeThatNamesBothVersions() throws IOException, InterruptedException {
        try (FakeServer server = answering(200);
                TailwatchClient client = new TailwatchClient(options(server))) {
            Query next = Query.of(7, 5, 3);
            assertThat(client.replaceQuery(new StandingQuery(Query.of(7, 5, 10), 1, Query.FOREVER, 1), next))
                    .isEqualTo(new StandingQuery(next, 3, Query.FOREVER, 2));
        }
        assertThat(changes).containsExactly("PUT /v1/queries/7?added_version=1&unchanged_since=41");
    }
}
