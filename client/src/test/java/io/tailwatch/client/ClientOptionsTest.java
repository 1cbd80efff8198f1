package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientOptionsTest {
    @Test
    void aPathThatRequestsWouldLoseIsRefused() {
        assertThatThrownBy(() -> ClientOptions.of(List.of(URI.create("https://site.invalid/staging/"))))
                .hasMessageContaining("/staging/' has a path");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "/", "/v1", "/v1/"})
    void theRootAndTheApisOwnPathAreTaken(String path) {
        URI url = URI.create("https://site.invalid" + path);
        assertThat(ClientOptions.of(List.of(url)).servers()).containsExactly(url);
    }
}
