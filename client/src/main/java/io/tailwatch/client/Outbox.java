package io.tailwatch.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    /** With time to spare it waits once so many are under way, since a request costs a server as much as hundreds of positions. */
    private static final int BUSY_REQUESTS = 8;

    /** A tenth of the heap, and at least 400 MB, which is seven seconds of a city. */
    private static final int MAX_POSITIONS =
            (int) Math.min(1 << 28, Math.max(1 << 24, Runtime.getRuntime().maxMemory() / 256));

    private static final int MAX_OLD_POSITIONS = MAX_POSITIONS / 3 * 2;

    /** A batch and its futures cost about as much memory as this many positions. */
    private static final int BATCH_WEIGHT = 16;

    /** And so does a bundle's virtual thread. */
    private static final int BUNDLE_WEIGHT = 112;

    /** A settled position keeps two bytes of the 22 that an open one takes. */
    private static final int SETTLED_PER_OPEN = 11;

    /** By this age a batch's tick has usually closed. It is repeated only to learn its outcome, which can wait. */
    private static final Duration OLD = Duration.ofMillis(1500);

    /** Each is listed in the reply. More at once would take the client's and the servers' cores from the open ticks. */
    private static final int OLD_POSITIONS_AT_ONCE = 4 * Bundle.MAX_POSITIONS;

    private static final int OLD_REQUESTS_AT_ONCE = 32;

    /** As many again as can be under way wait for a permit, so that the newest tick can go first. */
    private static final int MOST_PLATFORM_THREADS = 4 * REQUEST_PERMITS;

    private final Router router;
    private final Lanes young;

    /** An old bundle has a thread only for one attempt and the pause after it. */
    private final Lanes old;

    /** The newest tick goes first. */
    private final Turnstile permits = new Turnstile(REQUEST_PERMITS);

    /** Counted in positions. */
    private final Semaphore room = new Semaphore(MAX_POSITIONS);

    /**
     * An old request holds turns for its positions through an attempt and the pause after it. An outage leaves thousands of them, and
     * without turns they would greet the recovering cluster with many times its usual load.
     */
    private final Semaphore turns = new Semaphore(OLD_POSITIONS_AT_ONCE, true);

    private final Closes closes = new Closes();
    private final AtomicLong oldPositions = new AtomicLong();

    /** The newest tick for which a position has been refused as late. */
    private final AtomicLong closed = new AtomicLong(Long.MIN_VALUE);

    /** By tick, the newest bundle that has yet to leave. */
    private final Map<Long, Bundle> boarding = new HashMap<>();

    Outbox(Router router) {
        this.router = router;
        young = router.newLanes(NewerJava.mostRequestThreads(MOST_PLATFORM_THREADS));
        old = router.newLanes(OLD_REQUESTS_AT_ONCE);
    }

    /** The future ends on one of the client's own threads. To cancel it ends the repeats. */
    CompletableFuture<Receipt> send(Cargo batch, Consumer<Receipt> soFar) {
        int lasting = BATCH_WEIGHT + batch.size() / SETTLED_PER_OPEN;
        if (!room.tryAcquire(BUNDLE_WEIGHT + lasting + batch.size())) {
            return CompletableFuture.completedFuture(new Delivery(batch).receipt());
        }
        try {
            CompletableFuture<Receipt> receipt = board(batch, soFar);
            var unused = receipt.whenComplete((outcomes, failure) -> room.release(lasting));
            return receipt;
        } catch (RejectedExecutionException shut) {
            room.release(BUNDLE_WEIGHT + lasting + batch.size());
            return CompletableFuture.failedFuture(Router.closed());
        } catch (OutOfMemoryError noThread) {
            room.release(BUNDLE_WEIGHT + lasting + batch.size());
            return CompletableFuture.completedFuture(new Delivery(batch).receipt());
        }
    }

    private synchronized CompletableFuture<Receipt> board(Cargo batch, Consumer<Receipt> soFar) {
        Bundle waiting = boarding.get(batch.tick());
        if (waiting != null && waiting.hasRoomFor(batch)) {
            room.release(BUNDLE_WEIGHT);
            return waiting.add(batch, soFar);
        }
        Bundle bundle = new Bundle(batch.tick());
        Errand errand = new Errand(bundle);
        young.execute(() -> errand.run(errand::whileYoung));
        boarding.put(batch.tick(), bundle);
        return bundle.add(batch, soFar);
    }

    /** Nothing can join the bundle after this. */
    private synchronized void depart(Bundle bundle) {
        boarding.remove(bundle.tick(), bundle);
    }

    /** Never just before the close, when the wait would make the positions late. */
    private boolean shouldLinger(long tick) {
        int underWay = REQUEST_PERMITS - permits.free();
        return switch (closes.distance(tick, System.nanoTime())) {
            case UNKNOWN -> underWay >= REQUEST_PERMITS / 2;
            case NEAR -> false;
            case FAR -> underWay >= BUSY_REQUESTS;
        };
    }

    private interface Stage {
        /** Returns whether to try again, as an old request. */
        boolean run() throws InterruptedException;
    }

    /** One bundle on its way to an outcome, which it gets whatever is thrown. One thread has it at a time. */
    private final class Errand {
        private final Bundle bundle;
        private final Backoff backoff = router.newBackoff();
        private @Nullable Delivery delivery;

        /** What it has added to the count of old positions. */
        private int counted;

        Errand(Bundle bundle) {
            this.bundle = bundle;
        }

        void run(Stage stage) {
            try {
                if (router.isClosed()) {
                    throw new InterruptedException();
                }
                if (stage.run() && isWanted() && hasRoomAsOld()) {
                    awaitTurn();
                } else {
                    finish(null);
                }
            } catch (InterruptedException | RejectedExecutionException stopped) {
                finish(delivery == null ? Router.closed() : Router.closed().afterAnEffect());
            } catch (RuntimeException | Error e) {
                finish(e);
            }
        }

        private Delivery delivery() {
            if (delivery == null) {
                depart(bundle);
                delivery = new Delivery(bundle.takePositions());
            }
            return delivery;
        }

        boolean whileYoung() throws InterruptedException {
            if (shouldLinger(bundle.tick())) {
                Thread.sleep(LINGER.toMillis());
            }
            boolean hasPermit = (router.hasLongHadNoReply() && permits.overdraw(REQUEST_PERMITS)) || takePermit();
            for (; hasPermit; hasPermit = takePermit()) {
                if (bundle.tick() <= closed.get()) {
                    permits.leave();
                    return true;
                }
                boolean again = attempt();
                if (!again || backoff.spent().compareTo(OLD) >= 0) {
                    return again;
                }
            }
            return false;
        }

        /** An attempt that had no time at all would only hide that nothing was saved. */
        private boolean takePermit() throws InterruptedException {
            return !backoff.leftForAttempt().isNegative() && permits.enter(bundle.tick(), backoff.left());
        }

        private boolean isWanted() {
            depart(bundle);
            return bundle.isWanted();
        }

        /** It gives up if old requests would leave too little room for new ones. */
        private boolean hasRoomAsOld() {
            if (counted > 0) {
                return true;
            }
            counted = delivery().unsettled();
            return oldPositions.addAndGet(counted) <= MAX_OLD_POSITIONS;
        }

        private void awaitTurn() {
            AtomicBoolean taken = new AtomicBoolean();
            Future<?> expiry = Background.after(backoff.leftForAttempt(), () -> {
                if (!taken.getAndSet(true)) {
                    finish(null);
                }
            });
            try {
                old.execute(() -> {
                    if (!taken.getAndSet(true)) {
                        expiry.cancel(false);
                        run(this::inTurn);
                    }
                });
            } catch (RejectedExecutionException | OutOfMemoryError noThread) {
                if (!taken.getAndSet(true)) {
                    throw noThread;
                }
            }
        }

        private boolean inTurn() throws InterruptedException {
            int weight = Math.min(counted, OLD_POSITIONS_AT_ONCE);
            if (!turns.tryAcquire(weight, TimeUnit.NANOSECONDS.convert(backoff.left()), TimeUnit.NANOSECONDS)) {
                return false;
            }
            try {
                return takePermit() && attempt();
            } finally {
                turns.release(weight);
            }
        }

        /** Uses and gives back the permit that it has taken. Returns whether to try again, having paused if so. */
        private boolean attempt() throws InterruptedException {
            Reply reply;
            try {
                Delivery open = delivery();
                int unsettled = open.unsettled();
                long sentNanos = System.nanoTime();
                reply = router.ask(open.call(router.options.json()), backoff);
                reply.closesInMillis()
                        .ifPresent(millis -> closes.learn(open.tick(), sentNanos, Duration.ofMillis(millis)));
                open.learn(reply);
                room.release(unsettled - open.unsettled());
                if (open.unsettled() > 0 && open.unsettled() < unsettled) {
                    bundle.tellSoFar(open.receipt());
                }
                if (open.foundLate()) {
                    closed.accumulateAndGet(open.tick(), Math::max);
                }
            } finally {
                permits.leave();
            }
            return delivery().unsettled() > 0 && backoff.pauseAfter(reply);
        }

        private void finish(@Nullable Throwable failure) {
            depart(bundle);
            oldPositions.addAndGet(-counted);
            room.release(BUNDLE_WEIGHT + (delivery == null ? bundle.size() : delivery.unsettled()));
            try {
                if (failure == null) {
                    bundle.complete(delivery().receipt());
                } else {
                    bundle.fail(failure);
                }
            } catch (RuntimeException | Error e) {
                bundle.fail(e);
            }
        }
    }
}
