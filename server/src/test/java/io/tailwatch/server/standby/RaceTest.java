package io.tailwatch.server.standby;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RaceTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anyOtherFailureOutranksSilenceWhicheverCameFirst(int answering) {
        List<URI> servers = List.of(URI.create("a"), URI.create("b"), URI.create("c"));
        IOException handshake = new IOException("the handshake failed");
        Race.Attempt<String> attempt = server -> {
            throw server.equals(servers.get(answering)) ? handshake : new OtherCluster.Silence("no answer");
        };

        assertThatThrownBy(() -> Race.among(servers, attempt, _ -> {})).isSameAs(handshake);
    }
}
