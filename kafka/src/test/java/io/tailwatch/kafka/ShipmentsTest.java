package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.TailwatchClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ShipmentsTest {
    @Test
    void aRenewalMakesRoomOnceAndSettlesNothing() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Settings settings = Records.settings(
                    PositionsSink.definition(), Map.of(Settings.SERVERS, "http://127.0.0.1:" + silent.getLocalPort()));
            try (TailwatchClient client = settings.newClient();
                    Tally tally = new Tally(settings, null)) {
                Shipments shipments = new Shipments(client, tally);
                send(shipments, 8, 9, 10);
                shipments.setAsideBefore(10);
                assertThat(shipments.size()).isEqualTo(1);

                send(shipments, 9);
                shipments.setAsideBefore(10);
                assertThat(shipments.size()).isEqualTo(2);
                assertThat(shipments.unsettled()).hasSize(4);
            }
        }
    }

    private static void send(Shipments shipments, long... ticks) {
        for (long tick : ticks) {
            shipments.add(tick, new Position(Records.of("{}"), "1", 1, 1000 * tick, null, 3, 0), false);
        }
        shipments.send();
    }
}
