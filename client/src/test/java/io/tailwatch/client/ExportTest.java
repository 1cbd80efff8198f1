package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.PositionBatchCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExportTest {
    private final List<String> requests = new CopyOnWriteArrayList<>();

    private static PositionBatch batchOf(int size) {
        return new PositionBatch(5, new long[size], new int[size], new int[size]);
    }

    @Test
    void anExportWaitsForAnOpenTickPastItsTimeToGiveUp() throws IOException, InterruptedException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    if (exchange.getRequestURI().getPath().equals("/v1/status")) {
                        FakeServer.reply(exchange, 200, "{'clock':'manual','fixed_through':4}");
                    } else {
                        Thread.sleep(number == 0 ? Long.MAX_VALUE : 0);
                        exchange.sendResponseHeaders(200, 0);
                        exchange.getResponseBody().write(PositionBatchCodec.encode(batchOf(0)));
                    }
                });
                TailwatchClient client =
                        new TailwatchClient(FakeServer.options(server).withGiveUpAfter(Duration.ZERO));
                PositionExport export = client.export(5, 5)) {
            assertThat(export.next().tick()).isEqualTo(5);
        }
    }

    @Test
    void anExportReadsAgainTheTickThatWasCutOff() throws IOException, InterruptedException {
        try (FakeServer server = new FakeServer((number, exchange) -> {
                    requests.add(exchange.getRequestURI().getQuery());
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write(PositionBatchCodec.encode(batchOf(2)));
                    exchange.getResponseBody().write(PositionBatchCodec.encode(batchOf(0)), 0, number == 0 ? 7 : 12);
                });
                TailwatchClient client = new TailwatchClient(FakeServer.options(server));
                PositionExport export = client.export(5, Query.FOREVER)) {
            assertThat(export.next().size()).isEqualTo(2);
            assertThat(requests).containsExactly("from=5", "from=5");
        }
    }
}
