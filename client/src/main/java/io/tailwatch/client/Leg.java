package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link Subscription}, read on a thread of its own. */
final class Leg implements Runnable {
    private static final Duration LONGEST_QUEUING = Duration.ofSeconds(10);

    /** More than any keep-alive has. */
    private static final int LEAST_PART_OF_AN_EVENT = 64;

    private static final long NOT_BEGUN = Long.MIN_VALUE;

    /**
     * What it asks for.
     *
     * @param addedVersion the one that the target names
     */
    record Request(
            String target,
            long firstTick,
            @Nullable String lastEventId,
            @Nullable Long addedVersion) {}

    final Endpoint endpoint;
    final Request request;
    final Credential credential;
    final BlockingQueue<Reply> firstReply = new ArrayBlockingQueue<>(1);

    // Guarded by the subscription.
    long heardMillis;
    boolean queuing = true;

    /** Whether it is in the middle of an event that is taking too long. */
    boolean crawls;

    volatile boolean isAnswered;

    private final Router router;
    private final Subscription subscription;
    private volatile boolean dropped;

    // Guarded by this. Neither is set while the listener runs, which must not be interrupted.
    private @Nullable Thread reader;
    private @Nullable StreamConnection unanswered;

    // Of what is being read. Only its own thread uses them.
    private long frameBytes;
    private long frameBeganMillis = NOT_BEGUN;

    Leg(
            Subscription subscription,
            Router router,
            Endpoint endpoint,
            Request request,
            Credential credential,
            long nowMillis) {
        this.credential = credential;
        this.subscription = subscription;
        this.router = router;
        this.endpoint = endpoint;
        this.request = request;
        heardMillis = nowMillis;
    }

    /** On Java 17 a reader that has had its answer goes on to the next keep-alive, or to its read timeout. */
    synchronized void drop() {
        dropped = true;
        if (reader != null) {
            reader.interrupt();
        }
        if (unanswered != null && !NewerJava.interruptClosesStream()) {
            Background.run(unanswered::close);
        }
    }

    /** Says whether it is still wanted. */
    private synchronized boolean setInterruptible(boolean interruptible) {
        reader = interruptible ? Thread.currentThread() : null;
        // Left by a drop, or by the listener.
        Thread.interrupted();
        return !dropped;
    }

    private synchronized void setUnanswered(@Nullable StreamConnection connection) {
        unanswered = connection;
    }

    @Override
    public void run() {
        try {
            if (setInterruptible(true)) {
                subscription.ended(this, read());
            }
        } catch (InterruptedException stopped) {
            subscription.ended(this, Reply.streamEnded(endpoint.url));
        } catch (EOFException e) {
            subscription.ended(this, Reply.streamEnded(endpoint.url));
        } catch (IOException e) {
            subscription.ended(this, router.judgeTrust(endpoint, Reply.failed(endpoint.url, e), credential));
        } catch (RuntimeException | Error e) {
            subscription.failed(this, e);
        } finally {
            setInterruptible(false);
        }
    }

    private Reply read() throws IOException, InterruptedException {
        if (!endpoint.openings.enter(LONGEST_QUEUING)) {
            return Reply.noTurn(endpoint.url);
        }
        try (StreamConnection connection = ask()) {
            isAnswered = true;
            Reply reply = router.judgeTrust(endpoint, subscription.answered(this, connection), credential);
            if (reply.status() != 200) {
                return reply;
            }
            EventReader events = EventReader.of(
                    new Arrivals(connection.body()), router.options.json(), connection.text("Content-Type"));
            for (byte[] bytes = events.next(); !dropped && !subscription.isOver(); bytes = events.next()) {
                long receivedMillis = router.options.clock().millis();
                frameBytes = 0;
                frameBeganMillis = NOT_BEGUN;
                subscription.keptAlive(this);
                if (bytes.length > 0 && !deliver(events.decode(bytes), receivedMillis)) {
                    break;
                }
            }
            return Reply.streamEnded(endpoint.url);
        }
    }

    /** @param event null for an early piece of one */
    private boolean deliver(@Nullable FeedEvent event, long receivedMillis) {
        if (event == null) {
            subscription.progressed(receivedMillis);
            return true;
        }
        if (setInterruptible(false)) {
            subscription.deliver(this, event, receivedMillis);
        }
        return setInterruptible(true);
    }

    /** A large event takes a while. Meanwhile its bytes are signs of life, and a leg that is dropped must leave the link to the others. */
    private final class Arrivals extends FilterInputStream {
        Arrivals(InputStream body) {
            super(body);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (dropped) {
                return -1;
            }
            if (frameBytes >= LEAST_PART_OF_AN_EVENT) {
                long nowMillis = router.options.clock().millis();
                frameBeganMillis = frameBeganMillis == NOT_BEGUN ? nowMillis : frameBeganMillis;
                subscription.arriving(Leg.this, frameBeganMillis, nowMillis);
            }
            int count = in.read(bytes, offset, length);
            frameBytes += count;
            return count;
        }
    }

    private StreamConnection ask() throws IOException {
        try {
            subscription.admitted(this);
            StreamConnection connection = router.http.stream(
                    endpoint.url.resolve(request.target()),
                    EventReader.mediaType(router.options.json()),
                    request.lastEventId(),
                    credential);
            setUnanswered(connection);
            return connection.ask();
        } finally {
            setUnanswered(null);
            endpoint.openings.leave();
        }
    }
}
