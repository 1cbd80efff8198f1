package io.tailwatch.client.log;

import io.tailwatch.client.log.ServersFailed.Failure;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Asks the next server when one fails, and ever more while none has answered, so that those which hang cost a head start
 * and not their time limits.
 *
 * @param threads runs each attempt
 */
public record Race(Executor threads, Duration headStart) {
    /** It must end by itself. */
    public interface Attempt<T> {
        T at(URI server) throws IOException;
    }

    record Winner<T>(URI server, T answer) {}

    /** Never asks two servers at once. */
    public static Race inTurn(Executor threads) {
        return new Race(threads, Duration.ofMillis(Long.MAX_VALUE));
    }

    /** @param discard takes the answers that come after the first */
    <T> Winner<T> among(List<URI> servers, Attempt<T> attempt, Consumer<T> discard)
            throws ServersFailed, InterruptedException {
        var won = new CompletableFuture<Winner<T>>();
        List<Failure> failures = new CopyOnWriteArrayList<>();
        var ends = new Semaphore(0);
        Consumer<URI> ask = server -> {
            try {
                T answer = attempt.at(server);
                if (!won.complete(new Winner<>(server, answer))) {
                    discard.accept(answer);
                }
            } catch (IOException | RuntimeException e) {
                failures.add(new Failure(
                        server, e instanceof IOException failure ? failure : new IOException(server + ": " + e, e)));
            }
            ends.release();
        };
        try {
            for (int asked = 0, wanted = 1; !won.isDone() && failures.size() < servers.size(); ) {
                while (asked < Math.min(wanted, servers.size())) {
                    URI server = servers.get(asked++);
                    threads.execute(() -> ask.accept(server));
                }
                wanted = ends.tryAcquire(headStart.toMillis(), TimeUnit.MILLISECONDS) ? asked + 1 : 3 * asked;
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
        throw new ServersFailed(failures);
    }
}
