package io.tailwatch.gateway.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.vertx.core.http.HttpConnection;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps clients from using up the process's file descriptors, which the log and the other servers need too. */
final class ConnectionLimit {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionLimit.class);
    private static final int MOST = 80_000;

    private final int max;
    private final AtomicInteger open = new AtomicInteger();
    private final AcceptPace pace = new AcceptPace();

    ConnectionLimit(int max) {
        this.max = max;
    }

    static ConnectionLimit ofThisProcess() {
        long descriptors = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : MOST;
        return new ConnectionLimit((int) Math.min(MOST, descriptors - descriptors / 5));
    }

    /** Streams stop short of the limit, so that there are connections left to refuse them on, and for positions. */
    int maxStreams() {
        return max - max / 5;
    }

    void admit(HttpConnection connection) {
        pace.installBy(connection);
        connection
                .closeHandler(_ -> open.decrementAndGet())
                .exceptionHandler(failure -> LOG.debug("A client's connection broke", failure));
        if (open.incrementAndGet() > max) {
            connection.close();
        }
    }
}
