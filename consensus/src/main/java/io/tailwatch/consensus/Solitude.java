package io.tailwatch.consensus;

import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.Liveness;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * That this server has started as the cluster's only one, and no other has vouched for its disk since. The disk may be
 * from before the cluster grew, and its logs then differ from the others' under the same terms. So until others have
 * vouched, it tells them nothing and changes no voters. The file {@code alone} keeps this across restarts.
 */
final class Solitude {
    private static final String SUBJECT = "alone";

    private final Path file;
    private final Liveness liveness;
    private volatile long startedAtMillis;

    Solitude(Path folder, Liveness liveness) throws IOException {
        this.liveness = liveness;
        file = folder.resolve("alone");
        try {
            startedAtMillis = ByteBuffer.wrap(DurableFiles.read(file)).getLong();
        } catch (NoSuchFileException never) {
            startedAtMillis = 0;
        } catch (DurableFiles.DamagedException unknown) {
            startedAtMillis = Long.MAX_VALUE;
        }
        if (lasts()) {
            announce();
        }
    }

    /** Nothing may be read from such a server. */
    boolean isAnnouncedBy(int server) {
        return liveness.announced(server, SUBJECT).filter(said -> said[0] == 1).isPresent();
    }

    boolean lasts() {
        return startedAtMillis > 0;
    }

    /** The last start alone, or 0. */
    long startedAtMillis() {
        return startedAtMillis;
    }

    void begin(long nowMillis) throws IOException {
        byte[] time = ByteBuffer.allocate(Long.BYTES).putLong(nowMillis).array();
        DurableFiles.replace(file, DurableFiles.seal(time));
        startedAtMillis = nowMillis;
        announce();
    }

    void end() throws IOException {
        Files.deleteIfExists(file);
        DurableFiles.sync(file.resolveSibling("."));
        startedAtMillis = 0;
        announce();
    }

    private void announce() {
        liveness.announce(SUBJECT, new byte[] {(byte) (lasts() ? 1 : 0)});
    }
}
