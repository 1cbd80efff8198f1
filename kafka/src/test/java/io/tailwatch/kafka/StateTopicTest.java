package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class StateTopicTest {
    @Test
    @Timeout(120)
    void everyCallReturnsWhileTheBrokersAreSilentAlsoTheFirst() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                StateTopic state = new StateTopic(Records.settings(
                        Settings.definition(), Map.of(Settings.BROKERS, "127.0.0.1:" + silent.getLocalPort())))) {
            state.add(Entry.ofDevice("ana"));
            assertThat(state.write(State.PATIENCE)).isFalse();
            assertThat(state.catchUp(entry -> {})).isFalse();
        }
    }

    /** With the whole patience for each call, it would take 200 s. */
    @Test
    @Timeout(30)
    void aTaskWithOtherWorkDoesNotWaitForATopicThatItHasNeverReached() throws Exception {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                StateTopic state = new StateTopic(Records.settings(
                        Settings.definition(), Map.of(Settings.BROKERS, "127.0.0.1:" + silent.getLocalPort())))) {
            state.add(Entry.ofDevice("ana"));
            for (int poll = 0; poll < 50; poll++) {
                state.readOn(entry -> {});
                assertThat(state.write(State.A_MOMENT)).isFalse();
            }
        }
    }
}
