package io.tailwatch.client;

import io.tailwatch.model.PositionBatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when a client's unsettled batches are sent. Only a few requests are under way at once, and batches that have
 * to wait share a request. So the further a client falls behind, the less each position costs it and the servers.
 */
final class Outbox {
    /** Twice what the city keeps busy. With more, an overload makes queues in the servers, where the newest cannot go first. */
    static final int REQUEST_PERMITS = 256;

    /**
     * A bundle waits this long for company once half of the permits are taken. All replies wait for an election, and the
     * permits must last until it is over: a position that has reached a server by the close is in time. So they are
     * doubled while no server replies.
     */
    private static final Duration LINGER = Duration.ofMillis(20);

    /** A tenth of the heap, and at least 400 MB, which is seven seconds of a city. */
    private static final int MAX_POSITIONS =
            (int) Math.min(1 << 28, Math.max(1 << 24, Runtime.getRuntime().maxMemory() / 256));

    private static final int MAX_OLD_POSITIONS = MAX_POSITIONS / 3 * 2;

    /** A batch's thread costs about as much memory as this many positions. */
    private static final int THREAD_WEIGHT = 128;

    /** A settled position keeps two bytes of the 22 that an open one takes. */
    private static final int SETTLED_PER_OPEN = 11;

    /** By this age a batch's tick has usually closed. It is repeated only to learn its outcome, which can wait. */
    private static final Duration OLD = Duration.ofMillis(1500);

    /** Each is listed in the reply. More at once would take the client's and the servers' cores from the open ticks. */
    private static final int OLD_POSITIONS_AT_ONCE = 4 * Bundle.MAX_POSITIONS;

    private static final int OLD_REQUESTS_AT_ONCE = 32;

    private final Router router;

    /** The newest tick goes first. */
    private final Turnstile permits = new Turnstile(REQUEST_PERMITS);

    /** Counted in positions. */
    private final Semaphore room = new Semaphore(MAX_POSITIONS);

    /**
     * An old request holds turns for its positions through an attempt and the pause after it. An outage leaves thousands of them, and
     * without turns they would greet the recovering cluster with many times its usual load.
     */
    private final Semaphore turns = new Semaphore(OLD_POSITIONS_AT_ONCE, true);

    private final AtomicLong oldPositions = new AtomicLong();

    /** The newest tick for which a position has been refused as late. */
    private final AtomicLong closed = new AtomicLong(Long.MIN_VALUE);

    /** By tick, the newest bundle that has yet to leave. */
    private final Map<Long, Bundle> boarding = new HashMap<>();

    Outbox(Router router) {
        this.router = router;
    }

    CompletableFuture<Receipt> send(PositionBatch batch) {
        int lasting = THREAD_WEIGHT + batch.size() / SETTLED_PER_OPEN;
        if (!room.tryAcquire(lasting + batch.size())) {
            return CompletableFuture.completedFuture(new Delivery(batch).receipt());
        }
        try {
            CompletableFuture<Receipt> receipt = board(batch);
            // On a copy, so that a caller who cancels it frees no room.
            return receipt.whenComplete((outcomes, failure) -> room.release(lasting))
                    .copy();
        } catch (ClientException shut) {
            room.release(lasting + batch.size());
            return CompletableFuture.failedFuture(shut);
        }
    }

    private synchronized CompletableFuture<Receipt> board(PositionBatch batch) {
        Bundle waiting = boarding.get(batch.tick());
        if (waiting != null && waiting.hasRoomFor(batch)) {
            return waiting.add(batch);
        }
        Bundle bundle = new Bundle(batch.tick());
        Future<?> unused = router.start(() -> deliver(bundle));
        boarding.put(batch.tick(), bundle);
        return bundle.add(batch);
    }

    /** Nothing can join the bundle after this. */
    private synchronized void depart(Bundle bundle) {
        boarding.remove(bundle.tick(), bundle);
    }

    private void deliver(Bundle bundle) {
        try {
            Backoff backoff = new Backoff(router.options.giveUpAfter());
            boolean hasPermit;
            try {
                if (permits.free() <= REQUEST_PERMITS / 2) {
                    Thread.sleep(LINGER.toMillis());
                }
                hasPermit = (router.hasLongHadNoReply() && permits.overdraw(REQUEST_PERMITS))
                        || permits.enter(bundle.tick(), backoff.left());
            } finally {
                depart(bundle);
            }
            Delivery delivery = new Delivery(bundle.takePositions());
            try {
                if (hasPermit) {
                    repeatUntilSettled(delivery, backoff);
                }
            } finally {
                room.release(delivery.unsettled());
            }
            bundle.complete(delivery.receipt());
        } catch (InterruptedException stopped) {
            bundle.fail(Router.closed());
        } catch (RuntimeException e) {
            bundle.fail(e);
        }
    }

    /** The caller has taken a permit. */
    private void repeatUntilSettled(Delivery delivery, Backoff backoff) throws InterruptedException {
        boolean again = true;
        while (again && delivery.tick() > closed.get()) {
            again = attempt(delivery, backoff);
            if (again && backoff.spent().compareTo(OLD) >= 0) {
                repeatInTurn(delivery, backoff);
                return;
            }
            again = again && permits.enter(delivery.tick(), backoff.left());
        }
        if (again) {
            permits.leave();
            repeatInTurn(delivery, backoff);
        }
    }

    /** Gives up if old requests would leave too little room for new ones. */
    private void repeatInTurn(Delivery delivery, Backoff backoff) throws InterruptedException {
        int positions = delivery.unsettled();
        int weight = Math.max(OLD_POSITIONS_AT_ONCE / OLD_REQUESTS_AT_ONCE, Math.min(positions, OLD_POSITIONS_AT_ONCE));
        try {
            boolean again = oldPositions.addAndGet(positions) <= MAX_OLD_POSITIONS;
            while (again && turns.tryAcquire(weight, backoff.left().toNanos(), TimeUnit.NANOSECONDS)) {
                try {
                    again = permits.enter(delivery.tick(), backoff.left()) && attempt(delivery, backoff);
                } finally {
                    turns.release(weight);
                }
            }
        } finally {
            oldPositions.addAndGet(-positions);
        }
    }

    /** Uses and gives back the permit that the caller has taken. Returns whether to try again, having paused if so. */
    private boolean attempt(Delivery delivery, Backoff backoff) throws InterruptedException {
        int unsettled = delivery.unsettled();
        Reply reply;
        try {
            reply = router.ask(delivery.call(router.options.json()));
            delivery.learn(reply);
            if (delivery.foundLate()) {
                closed.accumulateAndGet(delivery.tick(), Math::max);
            }
        } finally {
            permits.leave();
        }
        room.release(unsettled - delivery.unsettled());
        return delivery.unsettled() > 0 && backoff.pauseAfter(reply);
    }
}
