package io.tailwatch.faults.load;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Topic;
import io.tailwatch.faults.history.RecordedReplies;
import io.tailwatch.model.Query;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * Uses one query id again and again, for one rider after another. It tries its own server first and soon turns to
 * another, so a fault there leaves old copies of its changes behind.
 */
final class Reuser {
    enum Style {
        /** Names a version. It leaves every copy open, and sends some again long after. */
        VERSIONED,
        /** Names none until a server asks for one, and hangs up before it repeats a change. */
        PLAIN
    }

    private static final Duration HASTY = Duration.ofMillis(100);
    private static final Duration PATIENT = Duration.ofSeconds(4);
    private static final Duration LEFT_OPEN = Duration.ofSeconds(20);
    private static final int LONGEST_DELAY_MS = 5000;

    private final LoadContext context;
    private final Style style;
    private final int home;
    private final long id;
    private final String feed;
    private final long[] riders;
    private final SplittableRandom random;

    Reuser(LoadContext context, Style style, int home, long id, String feed, long[] riders, SplittableRandom random) {
        this.context = context;
        this.style = style;
        this.home = home;
        this.id = id;
        this.feed = feed;
        this.riders = riders;
        this.random = random;
    }

    void run() throws InterruptedException {
        for (int use = 0; !context.isFinishing() && context.wire.servers().contains(home); use++) {
            // Two uses in a row have one body, so that not even the body tells their changes apart.
            Query query = new Query(
                    id, riders[(use / 2 + home) % riders.length], 3, feed, List.of(), Query.AT_ONCE, Query.FOREVER);
            Exchange added = settle(query, use, false);
            // Most are brief, since a short pause must meet a change.
            Thread.sleep(random.nextInt(12) == 0 ? random.nextInt(4000) : random.nextInt(100));
            Exchange ended = settle(query, use, true);
            if (added.isOk() && ended.isOk()) {
                long first = RecordedReplies.json(added).required("first_tick").asLong();
                long last = RecordedReplies.json(ended).required("last_tick").asLong();
                if (first < last) {
                    resume(
                            use,
                            RecordedReplies.json(added)
                                    .required("added_version")
                                    .asLong(),
                            first,
                            random.nextLong(first, last + 1),
                            last);
                }
            }
        }
    }

    /** Comes back to a query once its id has been taken over, and asks for a tick more than it has. */
    private void resume(int use, long addedVersion, long first, long from, long last) {
        context.start(() -> {
            context.sleepUntil(last + 2, 0);
            Topic topic = new Topic(feed, id, first);
            new RecordingSubscriber(
                            context,
                            topic,
                            RecordingSubscriber.Habit.RESTLESS,
                            context.wire.anyServer(),
                            from,
                            () -> last + 1)
                    .knowing(addedVersion)
                    .run();
            if (use > 0) {
                resumeWithNoVersion(use, from);
            }
        });
    }

    private void resumeWithNoVersion(int use, long after) throws InterruptedException {
        int server = context.wire.anyServer();
        HttpRequest.Builder request = context.wire
                .request(server, "/v1/queries/" + id + "/results")
                .header("Last-Event-ID", Long.toString(after));
        try (EventStream stream = new EventStream(context.wire, server, request)) {
            context.record(new Event.NoVersion(id, use, "a resume after tick " + after, stream.awaitHead(PATIENT)));
        }
    }

    /** Repeats a change until a reply settles it. */
    private Exchange settle(Query query, int use, boolean ends) throws InterruptedException {
        return settle(query, use, ends, style == Style.VERSIONED);
    }

    private Exchange settle(Query query, int use, boolean ends, boolean namesVersion) throws InterruptedException {
        String path = "/v1/queries/" + id + (namesVersion ? "?unchanged_since=" + version() : "");
        BlockingQueue<Exchange> settled = new ArrayBlockingQueue<>(1);
        for (int attempt = 0; ; attempt++) {
            boolean hasty = attempt == 0 && random.nextBoolean();
            int server = hasty ? home : context.wire.anyServer();
            Duration timeout = style == Style.VERSIONED ? LEFT_OPEN : hasty ? HASTY : PATIENT;
            LoadContext.Job send = () -> {
                Exchange exchange = send(server, path, query, use, ends, timeout);
                if (!namesVersion && use > 0) {
                    context.record(new Event.NoVersion(id, use, ends ? "DELETE" : "PUT", exchange));
                }
                if (exchange.isOk() || (exchange.status() / 100 == 4 && exchange.status() != 429)) {
                    var _ = settled.offer(exchange);
                }
            };
            if (style == Style.VERSIONED) {
                context.start(send);
            } else {
                send.run();
            }
            long waitMs = attempt > 1 ? 500 : style == Style.VERSIONED ? HASTY.toMillis() : 0;
            Exchange exchange = settled.poll(waitMs, TimeUnit.MILLISECONDS);
            // In the first use no version may be asked for. That refusal settles the change, and is a breach.
            if (exchange != null && exchange.status() == 428 && !namesVersion && use > 0) {
                return settle(query, use, ends, true);
            }
            if (exchange != null) {
                if (style == Style.VERSIONED && random.nextInt(8) == 0) {
                    int delayMs = random.nextInt(LONGEST_DELAY_MS);
                    context.start(() -> {
                        Thread.sleep(delayMs);
                        send(context.wire.anyServer(), path, query, use, ends, PATIENT);
                    });
                }
                context.record(new Event.Reused(query, use, ends, true, exchange));
                return exchange;
            }
        }
    }

    private Exchange send(int server, String path, Query query, int use, boolean ends, Duration timeout)
            throws InterruptedException {
        Exchange exchange = ends
                ? context.wire.call(server, "DELETE", path, timeout)
                : context.wire.call(server, "PUT", path, Askers.body(query), timeout);
        context.record(new Event.Reused(query, use, ends, false, exchange));
        return exchange;
    }

    private long version() throws InterruptedException {
        for (int attempt = 0; ; attempt++) {
            Exchange exchange = context.wire.call(
                    context.wire.anyServer(), "GET", "/v1/queries/version", attempt < 2 ? HASTY : PATIENT);
            if (exchange.isOk()) {
                return RecordedReplies.json(exchange).required("version").asLong();
            }
            Thread.sleep(attempt < 2 ? 0 : 500);
        }
    }
}
