package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.connect.runtime.ConnectorConfig;
import org.apache.kafka.connect.runtime.SinkConnectorConfig;
import org.apache.kafka.connect.runtime.errors.DeadLetterQueueReporter;
import org.apache.kafka.connect.util.ConnectorTaskId;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connect looks for a sink's dead-letter topic before it starts the task, and a timeout fails that for good. */
@Timeout(120)
class DeadLetterStartTest {
    @ParameterizedTest
    @ValueSource(strings = {"positions", "rides"})
    void theExamplesSinksOutwaitTheWorkersTimeout(String example) throws Exception {
        var sink = new SinkConnectorConfig(
                null, Utils.propsToStringMap(Utils.loadProps("../examples/kafka/" + example + ".properties")));
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Map<String, Object> ofWorker = Map.of(
                    "bootstrap.servers", "127.0.0.1:" + silent.getLocalPort(),
                    "request.timeout.ms", 100,
                    "default.api.timeout.ms", 100);
            Map<String, Object> overridden = new HashMap<>(ofWorker);
            overridden.putAll(sink.originalsWithPrefix(ConnectorConfig.CONNECTOR_CLIENT_ADMIN_OVERRIDES_PREFIX));

            Future<?> patient = start(sink, overridden);
            try {
                assertThatThrownBy(start(sink, ofWorker)::get).hasMessageContaining("dead letter queue");
                assertThatThrownBy(() -> patient.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                patient.cancel(true);
            }
        }
    }

    private static Future<?> start(SinkConnectorConfig sink, Map<String, Object> admin) {
        var start = new FutureTask<>(() ->
                DeadLetterQueueReporter.createAndSetup(admin, new ConnectorTaskId("sink", 0), sink, Map.of(), null));
        Thread.ofPlatform().daemon().start(start);
        return start;
    }
}
