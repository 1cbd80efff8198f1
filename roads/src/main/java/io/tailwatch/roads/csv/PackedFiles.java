package io.tailwatch.roads.csv;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.InputFiles;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Opens text files that may be compressed. Unlike the JDK's gzip reader, this does not drop bytes after the data. */
public final class PackedFiles {
    public interface Growth {
        void by(int bytes, int bytesSoFar);
    }

    private PackedFiles() {}

    /** Unpacks the file if its name ends in {@code .gz} or {@code .bz2}. */
    public static InputStream open(Path file) throws IOException {
        String name = file.toString().toLowerCase(Locale.ROOT);
        InputStream bytes = new BufferedInputStream(Files.newInputStream(InputFiles.requireRegular(file)), 1 << 16);
        try {
            if (name.endsWith(".gz")) {
                return gunzip(bytes);
            }
            return name.endsWith(".bz2") ? new BZip2CompressorInputStream(bytes, true) : plain(bytes);
        } catch (IOException e) {
            bytes.close();
            throw e;
        }
    }

    private static InputStream plain(InputStream bytes) throws IOException {
        String packing;
        try {
            packing = CompressorStreamFactory.detect(bytes);
        } catch (CompressorException _) {
            return bytes;
        }
        throw new IOException(
                packing.equals(CompressorStreamFactory.GZIP)
                        ? "it is gzipped; unpack it, or end its name in .gz"
                        : "it is compressed with " + packing + "; unpack it");
    }

    /** Unpacks gzip data. Before each piece is kept, {@code growth} hears of it and may throw. */
    public static byte[] gunzip(byte[] packed, Growth growth) {
        var plain = new ByteArrayOutputStream();
        try (InputStream in = gunzip(new ByteArrayInputStream(packed))) {
            for (byte[] piece = in.readNBytes(1 << 16); piece.length > 0; piece = in.readNBytes(1 << 16)) {
                growth.by(piece.length, plain.size());
                plain.writeBytes(piece);
            }
            return plain.toByteArray();
        } catch (IOException e) {
            throw new BadInputException("cannot be unpacked: " + cause(e), e);
        }
    }

    private static InputStream gunzip(InputStream bytes) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(bytes)
                .setDecompressConcatenated(true)
                .get();
    }

    /** The cause of a failure to read, in the user's terms. */
    public static String cause(Throwable failure) {
        if (failure instanceof EOFException) {
            return "the gzip data is cut off";
        }
        String message = String.valueOf(failure.getMessage());
        return message.contains("after a valid") ? "other bytes follow the compressed data" : message;
    }
}
