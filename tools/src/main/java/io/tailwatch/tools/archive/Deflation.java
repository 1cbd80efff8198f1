package io.tailwatch.tools.archive;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The JDK's deflate, on arrays. */
final class Deflation {
    private Deflation() {}

    static byte[] ofText(byte[] plain) {
        return deflate(plain, Deflater.DEFAULT_STRATEGY);
    }

    /** For numbers that repeat no phrases: it only gives the usual bytes shorter codes, which is several times quicker. */
    static byte[] ofBytesAlone(byte[] plain) {
        return deflate(plain, Deflater.HUFFMAN_ONLY);
    }

    private static byte[] deflate(byte[] plain, int strategy) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
            deflater.setStrategy(strategy);
            try (OutputStream out = new DeflaterOutputStream(packed, deflater, 64 << 10)) {
                out.write(plain);
            }
        } catch (IOException inMemory) {
            throw new UncheckedIOException(inMemory);
        }
        return packed.toByteArray();
    }

    static byte[] undo(byte[] packed) throws IOException {
        try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
            return in.readAllBytes();
        }
    }
}
