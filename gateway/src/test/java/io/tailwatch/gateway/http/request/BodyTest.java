package io.tailwatch.gateway.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BodyTest {
    @Test
    void readsOfAnySizeGiveThePiecesEndToEnd() {
        var random = new SplittableRandom(1);
        var sent = new ByteArrayOutputStream();
        var pieces = new ArrayList<Buffer>();
        for (int i = 0; i < 500; i++) {
            byte[] piece = new byte[random.nextInt(20)];
            random.nextBytes(piece);
            sent.writeBytes(piece);
            pieces.add(Buffer.buffer(piece));
        }

        var body = new Body(pieces);
        var read = new ByteArrayOutputStream();
        for (int next = body.read(); next >= 0; next = body.read()) {
            read.write(next);
            read.writeBytes(body.readNBytes(random.nextInt(50)));
            assertThat(body.available()).isEqualTo(sent.size() - read.size());
        }
        assertThat(read.toByteArray()).isEqualTo(sent.toByteArray());
    }
}
