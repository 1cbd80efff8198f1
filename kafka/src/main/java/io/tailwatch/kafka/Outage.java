package io.tailwatch.kafka;

import io.tailwatch.client.ClientException;
import java.time.Duration;
import java.util.Set;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells a failure that a task outwaits from one that ends it, and says why a task waits. Not thread-safe. */
final class Outage {
    private static final Logger LOG = LoggerFactory.getLogger(Outage.class);
    private static final Duration LOG_PERIOD = Duration.ofSeconds(10);

    /** A refused token, and a certificate that is not trusted. */
    private static final Set<Integer> STATUSES_OF_CREDENTIALS = Set.of(401, 403, 495);

    private final String awaited;
    private long loggedNanos = System.nanoTime() - LOG_PERIOD.toNanos();

    Outage(String awaited) {
        this.awaited = awaited;
    }

    /** Whether the API itself calls the request bad. A proxy that has lost its servers may give any status. */
    static boolean isBadRequest(Throwable failure) {
        return isFromTheApi(failure, 400);
    }

    static boolean isFromTheApi(Throwable failure, int status) {
        return failure instanceof ClientException refusal
                && refusal.status() == status
                && String.valueOf(refusal.getMessage()).contains("{\"error\":");
    }

    /** Such a failure is a wrong setting if the task has never had an answer. Later it is a change at the servers, which can be undone. */
    static boolean isOfCredentials(Throwable failure) {
        return failure instanceof ClientException refusal && STATUSES_OF_CREDENTIALS.contains(refusal.status());
    }

    /** Throws only if no wait can mend it, since Connect restarts no task that has failed. */
    void outwait(Throwable failure) {
        if (failure instanceof Error
                || failure instanceof AuthenticationException
                || failure instanceof AuthorizationException
                || isFromTheApi(failure, 403)
                || isFromTheApi(failure, 413)) {
            throw new ConnectException(failure.getMessage(), failure);
        }
        note(failure.toString());
    }

    void note(String why) {
        if (System.nanoTime() - loggedNanos >= LOG_PERIOD.toNanos()) {
            loggedNanos = System.nanoTime();
            LOG.warn("Waiting for {}: {}", awaited, why);
        }
    }
}
