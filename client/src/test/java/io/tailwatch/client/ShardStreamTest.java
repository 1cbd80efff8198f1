package io.tailwatch.client;

import static io.tailwatch.client.FakeServer.options;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import io.tailwatch.model.Query;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.LogDescription.Tenure;
import io.tailwatch.model.wire.ShardTickCodec;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShardStreamTest {
    private static final Tenure OWNING = new Tenure("owning", 0L, 0L, null);

    private static LogDescription description(Tenure tenure) {
        List<URI> leaders = Collections.singletonList(URI.create("http://leader.invalid"));
        return new LogDescription(
                ShardTickCodec.FORMAT, "c", "c", null, "h", "g", 1, 60, 1, 0, "wall", 0, 0, tenure, List.of(), leaders);
    }

    private static void beginStream(HttpExchange exchange) throws IOException {
        exchange.getResponseHeaders().add(ApiNames.CLUSTER_HEADER, "c");
        exchange.getResponseHeaders().add(ApiNames.HISTORY_HEADER, "h");
        exchange.getResponseHeaders().add(ApiNames.TENURE_HEADER, OWNING.name());
        SubscriptionTest.write(exchange, new byte[0]);
    }

    private static byte[] empty(long tick) {
        return ShardTickCodec.encode(tick, 0, (index, out) -> {}, ShardTick.Mark.WHOLE);
    }

    /** Each stream ends in good order after one tick, as a proxy ends one whose server has died. */
    @Test
    void believesAnEndOnlyOnceTheClusterSaysThatItHasHandedOver() throws Exception {
        Tenure handedOver = new Tenure("handed_over", 0L, 0L, new LogDescription.Limit(3, "next", List.of()));
        List<Long> ticks = new ArrayList<>();
        try (FakeServer proxy = new FakeServer((number, exchange) -> {
                    String query = exchange.getRequestURI().getQuery();
                    if (query == null) {
                        SubscriptionTest.write(exchange, Json.write(description(number < 2 ? OWNING : handedOver)));
                    } else {
                        beginStream(exchange);
                        exchange.getResponseBody().write(empty(Long.parseLong(query.replaceAll("\\D", ""))));
                    }
                });
                LogReader log = new LogReader(options(proxy));
                ShardStream stream = log.open(description(OWNING), 0, 0, Query.FOREVER)) {
            for (var tick = stream.next(); tick.isPresent(); tick = stream.next()) {
                ticks.add(tick.get().tick());
            }
        }
        assertThat(ticks).containsExactly(0L, 1L, 2L);
    }

    @Test
    void waitsForATickThatIsFurtherAheadThanItsTimeForRepeats() throws Exception {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    beginStream(exchange);
                    Thread.sleep(number == 0 ? Long.MAX_VALUE : 0);
                    exchange.getResponseBody().write(empty(7));
                });
                LogReader log = new LogReader(
                        options(server).withGiveUpAfter(Duration.ofSeconds(1)).withClock(() -> Instant.EPOCH));
                ShardStream stream = log.open(description(OWNING), 0, 7, 7)) {
            assertThat(stream.next()).map(ShardTick::tick).hasValue(7L);
        }
    }
}
