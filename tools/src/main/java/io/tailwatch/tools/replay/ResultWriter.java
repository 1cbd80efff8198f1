package io.tailwatch.tools.replay;

import io.tailwatch.client.ResultListener;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.wire.ResultJson;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes a feed's results as lines, and lets the sender wait for them. */
final class ResultWriter implements ResultListener {
    private static final Duration MAX_WAIT = Duration.ofMinutes(10);

    private final OutputStream out;
    private final LongConsumer onTickWritten;
    private long writtenThrough = -1;
    private long lines;
    private long stale;
    private @Nullable Throwable failure;

    ResultWriter(OutputStream out, LongConsumer onTickWritten) {
        this.out = out;
        this.onTickWritten = onTickWritten;
    }

    @Override
    public void onEvent(FeedEvent event, long receivedMillis) {
        List<byte[]> texts =
                event.results().parallelStream().map(ResultJson::writeResult).toList();
        try {
            for (byte[] text : texts) {
                out.write(text);
                out.write('\n');
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        onTickWritten.accept(event.tick());
        count(event);
    }

    private synchronized void count(FeedEvent event) {
        lines += event.results().size();
        stale += event.results().stream()
                .filter(result -> result.status().isStale())
                .count();
        writtenThrough = event.tick();
        notifyAll();
    }

    synchronized void fail(Throwable cause) {
        failure = cause;
        notifyAll();
    }

    synchronized void awaitTick(long tick) throws InterruptedException, IOException {
        long giveUpNanos = System.nanoTime() + MAX_WAIT.toNanos();
        while (writtenThrough < tick) {
            if (failure != null) {
                throw new CompletionException(failure);
            }
            if (System.nanoTime() - giveUpNanos > 0) {
                throw new IOException(
                        "no results came for tick %d in %d minutes".formatted(tick, MAX_WAIT.toMinutes()));
            }
            wait(1000);
        }
    }

    synchronized long lines() {
        return lines;
    }

    synchronized long stale() {
        return stale;
    }
}
