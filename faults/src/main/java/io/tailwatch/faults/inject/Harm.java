package io.tailwatch.faults.inject;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Slows or hangs a running server's disk, and shifts its clocks, through {@code harm.c}. Each server reads a file of four longs. */
record Harm(Path folder) {
    private static final int SYNC_MILLIS = 0;
    private static final int HUNG = 8;
    private static final int MONOTONIC_NANOS = 16;
    private static final int WALL_NANOS = 24;
    private static final int BYTES = 32;

    /** Needs a C compiler. */
    static Harm in(Path folder) throws IOException, InterruptedException {
        var harm = new Harm(Files.createDirectories(folder.resolve("harm")));
        Path source = harm.folder.resolve("harm.c");
        try (InputStream text = Objects.requireNonNull(Harm.class.getResourceAsStream("/harm.c"))) {
            Files.copy(text, source);
        }
        Tools.run("cc", "-shared", "-fPIC", "-O2", "-Wall", "-o", harm.library().toString(), source.toString(), "-ldl");
        return harm;
    }

    Map<String, String> environment(int server) throws IOException {
        Files.write(file(server), new byte[BYTES]);
        return Map.of(
                "LD_PRELOAD",
                library().toString(),
                "TAILWATCH_HARM",
                file(server).toString());
    }

    void slowSyncs(int server, Duration each) throws IOException {
        put(server, SYNC_MILLIS, each.toMillis());
    }

    /** Writes and syncs wait for as long as this is set. */
    void hangDisk(int server, boolean hung) throws IOException {
        put(server, HUNG, hung ? 1 : 0);
    }

    void shiftMonotonicClock(int server, Duration by) throws IOException {
        long before = ByteBuffer.wrap(Files.readAllBytes(file(server)))
                .order(ByteOrder.nativeOrder())
                .getLong(MONOTONIC_NANOS);
        put(server, MONOTONIC_NANOS, before + by.toNanos());
    }

    void setWallClockError(int server, Duration error) throws IOException {
        put(server, WALL_NANOS, error.toNanos());
    }

    private void put(int server, int offset, long value) throws IOException {
        try (FileChannel channel = FileChannel.open(file(server), StandardOpenOption.WRITE)) {
            channel.write(
                    ByteBuffer.allocate(Long.BYTES)
                            .order(ByteOrder.nativeOrder())
                            .putLong(0, value),
                    offset);
        }
    }

    private Path library() {
        return folder.resolve("harm.so");
    }

    private Path file(int server) {
        return folder.resolve("server-" + server);
    }
}
