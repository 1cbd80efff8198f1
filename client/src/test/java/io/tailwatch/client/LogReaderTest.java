package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogReaderTest {
    private static final URI A = URI.create("https://a.invalid");
    private static final URI B = URI.create("https://b.invalid");
    private static final URI C = URI.create("https://c.invalid");
    private static final ClientOptions GIVEN = ClientOptions.of(List.of(A)).withCredentials(null, "secret");

    private static LogDescription on(URI... servers) {
        return Json.MAPPER.convertValue(Map.of("servers", List.of(servers)), LogDescription.class);
    }

    @Test
    void followsAClusterWhoseServersAreAllReplaced() {
        try (var reader = new LogReader(GIVEN)) {
            assertThat(reader.serversOf(on(B, A))).containsExactly(A, B);
            assertThat(reader.serversOf(on(B, C))).containsExactly(A, B, C);
            assertThat(reader.serversOf(on(C))).containsExactly(A, C);
        }
    }

    @Test
    void keepsToALoadBalancer() {
        try (var reader = new LogReader(GIVEN)) {
            assertThat(reader.serversOf(on(B, C))).containsExactly(A);
        }
    }

    @Test
    void learnsNoAddressThatWouldGetItsTokenWithoutTls() {
        try (var reader = new LogReader(GIVEN)) {
            assertThat(reader.serversOf(on(A, URI.create("http://b.invalid")))).containsExactly(A);
        }
    }
}
