package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class QueuedOutputTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nobodyWaitsForALogThatHangsAndWhatDidNotFitIsCounted() throws IOException {
        var wakes = new CompletableFuture<Void>();
        var disk = new ByteArrayOutputStream() {
            @Override
            public void flush() {
                wakes.join();
            }
        };
        var log = new QueuedOutput(disk);
        log.write("first ".getBytes(UTF_8));
        log.write(new byte[QueuedOutput.MAX_WAITING_BYTES]);
        log.write("second".getBytes(UTF_8));
        log.drain(Duration.ofMillis(10));

        wakes.complete(null);
        log.drain(Duration.ofSeconds(30));
        assertThat(disk.toString(UTF_8)).startsWith("first second").contains("1048576 bytes of this log were dropped");
    }
}
