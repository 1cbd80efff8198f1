package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixedTickTest {
    private static FakeServer showing(String status) throws IOException {
        return new FakeServer((number, exchange) -> FakeServer.reply(exchange, 200, "{" + status + "}"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'majority':false,'fixed_through':3 | 'fixed_through':18",
                "'fixed_through':3,'now_ms':19000,'tick_ms':1000 | 'fixed_through':18",
                "'clock':'manual','fixed_through':3 | 'clock':'manual','fixed_through':18"
            })
    void aServerThatIsBehindDoesNotGiveIt(String old, String current) throws IOException, InterruptedException {
        try (FakeServer behind = showing(old).ready(false);
                FakeServer ready = showing(current).ready(true);
                TailwatchClient client = new TailwatchClient(FakeServer.options(behind, ready))) {
            assertThat(client.fixedThrough()).isEqualTo(18);
        }
    }
}
