package io.tailwatch.gateway.http.cases;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tailwatch.gateway.http.request.Headers;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds a case until its client has it, outside the archive's heap. The file has no name, so a crash leaves nothing behind. */
final class CaseFile {
    private final Path folder;
    private @Nullable FileChannel channel;
    private boolean isClosed;

    CaseFile(Path folder) {
        this.folder = folder;
    }

    /** Waits for the disk, and so holds no lock meanwhile. */
    OutputStream open() throws IOException {
        FileChannel opened =
                FileChannel.open(Files.createTempFile(folder, "case-", null), READ, WRITE, DELETE_ON_CLOSE);
        synchronized (this) {
            if (!isClosed) {
                channel = opened;
                return Channels.newOutputStream(opened);
            }
        }
        opened.close();
        throw new ClosedChannelException();
    }

    /** And then closes it. */
    synchronized Future<Void> sendTo(HttpServerResponse response) {
        return Future.succeededFuture(Objects.requireNonNull(channel))
                .compose(file ->
                        response.putHeader(Headers.CONTENT_TYPE, Headers.JSON).sendFile(file))
                .andThen(_ -> close());
    }

    synchronized void close() {
        isClosed = true;
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
