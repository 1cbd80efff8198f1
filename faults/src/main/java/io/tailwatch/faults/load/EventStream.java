package io.tailwatch.faults.load;

import io.tailwatch.faults.history.Event.Exchange;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One connection's server-sent events, each timed as it arrives. */
final class EventStream implements Flow.Subscriber<String>, AutoCloseable {
    sealed interface Item {}

    record Data(long atMs, long id, String text) implements Item {}

    record End(long atMs) implements Item {}

    record Silence() implements Item {}

    private static final int READ_AHEAD = 64;

    /** Holds at most READ_AHEAD events and an end, since a line is asked for only as one is used up. */
    private final BlockingQueue<Item> items = new LinkedBlockingQueue<>();

    private final CompletableFuture<Exchange> head = new CompletableFuture<>();
    private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
    private final CompletableFuture<?> response;
    private final long sentMs = System.currentTimeMillis();
    private final int server;
    private long id = -1;
    private @Nullable String data;

    EventStream(Wire wire, int server, HttpRequest.Builder request) {
        this.server = server;
        response = wire.start(request, this::bodyFor);
        var _ = response.whenComplete((_, failure) -> {
            head.complete(exchange(Exchange.NO_REPLY, String.valueOf(failure)));
            items.add(new End(System.currentTimeMillis()));
        });
    }

    private HttpResponse.BodySubscriber<Boolean> bodyFor(HttpResponse.ResponseInfo info) {
        if (info.statusCode() != 200) {
            return HttpResponse.BodySubscribers.mapping(
                    HttpResponse.BodySubscribers.ofString(StandardCharsets.UTF_8),
                    body -> head.complete(exchange(info.statusCode(), body)));
        }
        head.complete(exchange(200, ""));
        return HttpResponse.BodySubscribers.fromLineSubscriber(this, _ -> true, StandardCharsets.UTF_8, "\n");
    }

    private Exchange exchange(int status, String reply) {
        return new Exchange(server, sentMs, System.currentTimeMillis(), status, reply);
    }

    Exchange awaitHead(Duration patience) throws InterruptedException {
        try {
            return head.get(patience.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            return exchange(Exchange.NO_REPLY, e.toString());
        }
    }

    Item next(Duration patience) throws InterruptedException {
        Item item = items.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
        if (item instanceof Data) {
            subscription.join().request(1);
        }
        return item == null ? new Silence() : item;
    }

    @Override
    public void onSubscribe(Flow.Subscription lines) {
        subscription.complete(lines);
        lines.request(READ_AHEAD);
    }

    @Override
    public void onNext(String line) {
        if (line.isEmpty() && data != null) {
            items.add(new Data(System.currentTimeMillis(), id, data));
            data = null;
            return;
        }
        if (line.startsWith("id:")) {
            id = Long.parseLong(line.substring("id:".length()).strip());
        } else if (line.startsWith("data:")) {
            data = line.substring("data:".length()).strip();
        }
        subscription.join().request(1);
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onComplete() {}

    @Override
    public void close() {
        response.cancel(true);
    }
}
