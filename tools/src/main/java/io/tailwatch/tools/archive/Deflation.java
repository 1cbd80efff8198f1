package io.tailwatch.tools.archive;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;

/** The JDK's deflate, on arrays. */
final class Deflation {
    private static final int USUAL_GAIN = 3;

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
        try (Inflater inflater = new Inflater()) {
            inflater.setInput(packed);
            byte[] plain = new byte[USUAL_GAIN * packed.length];
            int size = 0;
            while (!inflater.finished()) {
                plain = size < plain.length ? plain : Arrays.copyOf(plain, 2 * size + 1);
                int more = inflater.inflate(plain, size, plain.length - size);
                if (more == 0 && !inflater.finished()) {
                    throw new EOFException("deflated bytes are cut short");
                }
                size += more;
            }
            return Arrays.copyOf(plain, size);
        } catch (DataFormatException e) {
            throw new IOException(e);
        }
    }
}
