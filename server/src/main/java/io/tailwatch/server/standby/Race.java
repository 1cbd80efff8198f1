package io.tailwatch.server.standby;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Asks ever more servers while none has answered, so that those which hang cost a moment and not their time limits. */
final class Race {
    /** It must end by itself. */
    interface Attempt<T> {
        T at(URI server) throws IOException;
    }

    record Winner<T>(URI server, T answer) {}

    private static final Duration HEAD_START = Duration.ofMillis(250);

    private Race() {}

    /** @param discard takes the answers that come after the first */
    static <T> Winner<T> among(List<URI> servers, Attempt<T> attempt, Consumer<T> discard)
            throws IOException, InterruptedException {
        var won = new CompletableFuture<Winner<T>>();
        List<IOException> failures = new CopyOnWriteArrayList<>();
        var ends = new Semaphore(0);
        Consumer<URI> ask = server -> {
            try {
                T answer = attempt.at(server);
                if (!won.complete(new Winner<>(server, answer))) {
                    discard.accept(answer);
                }
            } catch (IOException | RuntimeException e) {
                failures.add(e instanceof IOException failure ? failure : new IOException(server + ": " + e, e));
            }
            ends.release();
        };
        try {
            for (int asked = 0, wanted = 1; !won.isDone() && failures.size() < servers.size(); ) {
                while (asked < Math.min(wanted, servers.size())) {
                    URI server = servers.get(asked++);
                    Thread.startVirtualThread(() -> ask.accept(server));
                }
                wanted = ends.tryAcquire(HEAD_START.toMillis(), TimeUnit.MILLISECONDS) ? asked + 1 : 3 * asked;
            }
        } catch (InterruptedException e) {
            if (!won.cancel(false)) {
                discard.accept(won.join().answer);
            }
            throw e;
        }
        if (won.isDone()) {
            return won.join();
        }
        throw failures.stream()
                .min(Comparator.comparingInt(Race::vaguenessOf))
                .orElseGet(() -> new OtherCluster.Silence("no address of it is known"));
    }

    /** A refusal says more than a server's own trouble. A cluster is silent only if all of its servers are. */
    private static int vaguenessOf(IOException failure) {
        return switch (failure) {
            case Exchange.Refused refused -> refused.status / 100;
            case OtherCluster.Silence _ -> Integer.MAX_VALUE;
            default -> Integer.MAX_VALUE - 1;
        };
    }
}
