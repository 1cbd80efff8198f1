package io.tailwatch.faults.load;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Topic;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Follows one topic from a tick to a tick, over as many connections as that takes. */
final class RecordingSubscriber {
    enum Habit {
        /** Stays with a server while it works, as a real client would. */
        STEADY,
        /** Moves to another server every few events. */
        RESTLESS,
        /** Only ever uses one server, so that each server's streams are watched. */
        PINNED
    }

    private static final AtomicLong STREAMS = new AtomicLong();
    private static final Duration LONG_PATIENCE = Duration.ofSeconds(10);
    private static final int RESTLESS_EVENTS = 7;

    private final LoadContext context;
    private final Topic topic;
    private final Habit habit;
    private final long firstTick;
    private final LongSupplier lastTick;
    private volatile int server;
    private long nextTick;
    private String identity = "";

    RecordingSubscriber(
            LoadContext context, Topic topic, Habit habit, int server, long firstTick, LongSupplier lastTick) {
        this.context = context;
        this.topic = topic;
        this.habit = habit;
        this.server = server;
        this.firstTick = firstTick;
        this.lastTick = lastTick;
        nextTick = firstTick;
    }

    /** For an id that is used again. */
    RecordingSubscriber knowing(long version) {
        identity = "&added_version=" + version;
        return this;
    }

    int server() {
        return server;
    }

    void run() throws InterruptedException {
        try {
            while (wantsMore()) {
                long before = nextTick;
                int status = connect();
                if (status == 404 || status == 204) {
                    return;
                }
                if (nextTick == before) {
                    Thread.sleep(100);
                }
                if (habit != Habit.PINNED) {
                    server = context.wire.anyServer();
                }
            }
        } catch (InterruptedException e) {
            context.record(new Event.Starved(topic, nextTick));
            throw e;
        }
    }

    private boolean wantsMore() {
        return nextTick <= lastTick.getAsLong()
                && (habit != Habit.PINNED || context.wire.servers().contains(server));
    }

    /** Reads one connection to its end, and returns its status. */
    private int connect() throws InterruptedException {
        long number = STREAMS.incrementAndGet();
        String path = topic.wholeFeed() ? "/v1/feeds/" + topic.feed() : "/v1/queries/" + topic.query();
        // The first tick stays in the URL, as with a browser's EventSource, so Last-Event-ID has to win over it.
        HttpRequest.Builder request = context.wire.request(server, path + "/results?from=" + firstTick + identity);
        if (nextTick != firstTick) {
            request.header("Last-Event-ID", Long.toString(nextTick - 1));
        }
        try (EventStream stream = new EventStream(context.wire, server, request)) {
            Exchange head = stream.awaitHead(Duration.ofSeconds(habit == Habit.STEADY ? 1 : 3));
            context.record(new Event.Opened(number, topic, nextTick, habit == Habit.STEADY, head));
            if (head.isOk()) {
                context.record(read(number, stream));
            } else {
                context.wire.shun(server);
            }
            return head.status();
        }
    }

    private Event.Closed read(long number, EventStream stream) throws InterruptedException {
        for (int live = 0; wantsMore() && (habit != Habit.RESTLESS || live < RESTLESS_EVENTS); ) {
            switch (stream.next(patience())) {
                case EventStream.Data data -> {
                    context.record(new Event.Received(number, data.atMs(), data.id(), data.text()));
                    nextTick = data.id() + 1;
                    live++;
                }
                case EventStream.End end -> {
                    return new Event.Closed(number, end.atMs(), true);
                }
                case EventStream.Silence _ -> {
                    context.wire.shun(server);
                    return new Event.Closed(number, System.currentTimeMillis(), false);
                }
            }
        }
        return new Event.Closed(number, System.currentTimeMillis(), false);
    }

    /** A working server sends something by each deadline. One that is already behind gets longer. */
    private Duration patience() {
        long leftMs = context.schedule.deadlineMillis(nextTick) - System.currentTimeMillis();
        return habit == Habit.STEADY
                ? Duration.ofMillis(leftMs > 0 ? leftMs + 100 : 3000)
                : LONG_PATIENCE.plusMillis(Math.max(0, leftMs));
    }
}
