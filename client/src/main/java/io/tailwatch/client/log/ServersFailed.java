package io.tailwatch.client.log;

import java.io.IOException;
import java.net.URI;
import java.util.Comparator;
import java.util.List;

/** Each of the servers was asked once, and none gave what was wanted. */
public final class ServersFailed extends IOException {
    /** One server's. */
    public record Failure(URI server, IOException cause) {}

    private final transient List<Failure> failures;

    ServersFailed(List<Failure> failures) {
        this.failures = failures.stream()
                .sorted(Comparator.comparingInt(failure -> vaguenessOf(failure.cause)))
                .toList();
    }

    /** From the one that says most. */
    public List<Failure> failures() {
        return failures;
    }

    /** The one that says most. A cluster is silent only if all of its servers are. */
    public IOException plainest() {
        return failures.isEmpty() ? new Exchange.Silence("no address of it is known") : failures.get(0).cause;
    }

    /** A refusal says more than a server's own trouble. */
    private static int vaguenessOf(IOException failure) {
        if (failure instanceof Exchange.Refused refused) {
            return refused.status() / 100;
        }
        return failure instanceof Exchange.Silence ? Integer.MAX_VALUE : Integer.MAX_VALUE - 1;
    }
}
