package io.tailwatch.gateway.http.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.runtime.Platform;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class UnpackerTest {
    private final Queue<Runnable> liveQueue = new ArrayDeque<>();
    private final Unpacker unpacker = new Unpacker((Platform) Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, method, _) -> method.getName().equals("width") ? (Object) 1 : (Executor) liveQueue::add));

    private static byte[] gzip(int... sizes) throws IOException {
        var bytes = new ByteArrayOutputStream();
        for (int size : sizes) {
            try (var out = new GZIPOutputStream(bytes)) {
                out.write(new byte[size]);
            }
        }
        return bytes.toByteArray();
    }

    private CompletableFuture<byte[]> unpack(byte[] packed) {
        return unpacker.unpack(packed, (_, _) -> {});
    }

    @Test
    void aFloodOfLargeBodiesTakesOneWorkerAndKeepsNoSmallOneWaiting() throws IOException {
        byte[] large = gzip(2 * Unpacker.SMALL_BYTES);
        List<CompletableFuture<byte[]>> flood =
                IntStream.range(0, 200).mapToObj(_ -> unpack(large)).toList();
        assertThat(liveQueue).hasSize(1);
        assertThat(flood).filteredOn(body -> !body.isDone()).hasSize(1 + Unpacker.MOST_LARGE_WAITING);
        assertThatThrownBy(flood.getLast()::join).hasMessageContaining("too many large gzip bodies");

        CompletableFuture<byte[]> small = unpack(gzip(100));
        liveQueue.remove().run();
        liveQueue.remove().run();
        assertThat(small.resultNow()).hasSize(100);
    }

    @Test
    void aBodyThatIsLargerThanItSaysGoesWithTheLargeOnes() throws IOException {
        CompletableFuture<byte[]> body = unpack(gzip(2 * Unpacker.SMALL_BYTES, 1));
        liveQueue.remove().run();
        assertThat(body).isNotDone();
        liveQueue.remove().run();
        assertThat(body.resultNow()).hasSize(2 * Unpacker.SMALL_BYTES + 1);
    }

    @Test
    void aLargeBodyPassesAFloodOfLargerOnes() throws IOException {
        byte[] larger = gzip(8 * Unpacker.SMALL_BYTES);
        IntStream.range(0, 200).forEach(_ -> {
            var _ = unpack(larger);
        });
        CompletableFuture<byte[]> body = unpack(gzip(2 * Unpacker.SMALL_BYTES));
        liveQueue.remove().run();
        liveQueue.remove().run();
        assertThat(body.resultNow()).hasSize(2 * Unpacker.SMALL_BYTES);
    }
}
