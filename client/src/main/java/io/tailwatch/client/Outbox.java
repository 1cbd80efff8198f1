package io.tailwatch.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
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

    /** An errand's virtual thread costs about as much memory as this many positions. */
    private static final int ERRAND_WEIGHT = 112;

    /** By this age a batch's tick has usually closed. It is repeated only to learn its outcome, which can wait. */
    private static final Duration OLD = Duration.ofMillis(1500);

    /** Each is listed in the reply. More at once would take the client's and the servers' cores from the open ticks. */
    private static final int OLD_POSITIONS_AT_ONCE = 4 * Bundle.MAX_POSITIONS;

    /** As many again as can be under way wait for a permit, so that the newest tick can go first. */
    private static final int MOST_PLATFORM_THREADS = 4 * REQUEST_PERMITS;

    private final Router router;
    private final Lanes errands;
    private final Backlog old = new Backlog();
    private final Consumer<Delivery> forget = old::remove;

    /** The newest tick goes first. */
    private final PrioritySemaphore permits = new PrioritySemaphore(REQUEST_PERMITS);

    /** Counted in positions. */
    private final Semaphore room;

    /**
     * An old request holds turns for its positions through an attempt and the pause after it. An outage leaves thousands of them, and
     * without turns they would greet the recovering cluster with many times its usual load.
     */
    private final Semaphore turns = new Semaphore(OLD_POSITIONS_AT_ONCE, true);

    /** Batches in a thread's hands cannot give way to new ones, so only one thread waits for turns with some. */
    private final Lock nextInTurn = new ReentrantLock();

    private final BodyLimit bodyLimit = new BodyLimit();
    private final Closes closes = new Closes();
    private final Hedges hedges = new Hedges(System::nanoTime);

    /** The newest tick that a reply has shown to be closed. */
    private final AtomicLong closed = new AtomicLong(Long.MIN_VALUE);

    /** Of each kind, the newest errand that has yet to leave. */
    private final Map<Payload.Kind, Errand> boarding = new HashMap<>();

    Outbox(Router router) {
        this(router, MAX_POSITIONS);
    }

    Outbox(Router router, int mostPositions) {
        this.router = router;
        room = new Semaphore(mostPositions);
        errands = router.newLanes(NewerJava.mostRequestThreads(MOST_PLATFORM_THREADS));
    }

    /** Nobody may change the batch afterwards. To cancel the future ends the repeats. */
    CompletableFuture<Receipt> send(Payload batch, Consumer<Receipt> soFar) {
        return send(batch, soFar, null);
    }

    /** @param isCancelled by index, the positions that no further attempt is to have */
    CompletableFuture<Receipt> send(Payload batch, Consumer<Receipt> soFar, @Nullable IntPredicate isCancelled) {
        if (takeRoom(ERRAND_WEIGHT + Delivery.weight(batch.size(), batch.weight()), batch.tick())) {
            Delivery delivery = new Delivery(batch, soFar, isCancelled, room, router.newBackoff(), forget);
            try {
                CompletableFuture<Receipt> receipt = delivery.begin();
                board(delivery, batch.size());
                return receipt;
            } catch (RejectedExecutionException | OutOfMemoryError noThread) {
                room.release(ERRAND_WEIGHT);
                delivery.finish();
            }
        }
        return router.isClosed()
                ? CompletableFuture.failedFuture(Router.closed())
                : CompletableFuture.completedFuture(Delivery.unsent(batch));
    }

    /** Gives up batches of earlier ticks for it if need be, the oldest first. */
    private boolean takeRoom(int weight, long tick) {
        while (!room.tryAcquire(weight)) {
            Optional<Delivery> oldest = old.oldestBefore(tick);
            if (oldest.isEmpty()) {
                return false;
            }
            old.remove(oldest.get());
            oldest.get().finish();
        }
        return true;
    }

    private synchronized void board(Delivery batch, int size) {
        Errand errand = boarding.get(batch.kind);
        if (errand == null || errand.size + size > Bundle.MAX_POSITIONS) {
            errand = new Errand(batch.kind);
            errands.execute(errand::run);
            boarding.put(batch.kind, errand);
        } else {
            room.release(ERRAND_WEIGHT);
        }
        errand.batches.add(batch);
        errand.size += size;
    }

    /** Nothing can join the errand after this. */
    private synchronized void depart(Errand errand) {
        boarding.remove(errand.kind, errand);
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

    private Reply ask(Call call, Backoff backoff) throws InterruptedException {
        long sentNanos = System.nanoTime();
        boolean mayRepeat = !router.options.giveUpAfter().isZero();
        Reply reply = router.ask(
                call, backoff, mayRepeat ? hedges.of(call, closes.lastNanos(call.tick())) : Hedges.Hedge.NONE);
        reply.closesInMillis().ifPresent(millis -> closes.learn(call.tick(), sentNanos, Duration.ofMillis(millis)));
        return reply;
    }

    private interface Stage {
        void run() throws InterruptedException;
    }

    /** A thread that sends some batches while they are young, and then works on the old ones if too few others do. */
    private final class Errand {
        private final Payload.Kind kind;
        private final Backoff youth = new Backoff(OLD);

        /** Those in its hands. Until it departs, the outbox's lock guards them. */
        private List<Delivery> batches = new ArrayList<>();

        private int size;

        Errand(Payload.Kind kind) {
            this.kind = kind;
        }

        void run() {
            carry(this::whileYoung);
            room.release(ERRAND_WEIGHT);
            for (boolean hasWork = old.hire(); hasWork; ) {
                int weight = takeOldBatches();
                hasWork = !batches.isEmpty();
                if (hasWork) {
                    carry(this::inTurn);
                }
                turns.release(weight);
            }
        }

        /** Returns the turns that it has taken for them. */
        private int takeOldBatches() {
            batches.clear();
            nextInTurn.lock();
            try {
                batches = old.take();
                int weight =
                        Math.min(batches.stream().mapToInt(Delivery::unsettled).sum(), OLD_POSITIONS_AT_ONCE);
                turns.acquireUninterruptibly(weight);
                return weight;
            } finally {
                nextInTurn.unlock();
            }
        }

        /** Whatever is thrown, each batch afterwards has ended or is among the old. */
        private void carry(Stage stage) {
            try {
                try {
                    if (router.isClosed()) {
                        throw Router.closed();
                    }
                    stage.run();
                } finally {
                    depart(this);
                }
                batches.forEach(old::add);
            } catch (InterruptedException stopped) {
                batches.forEach(batch -> batch.fail(Router.closed()));
            } catch (RuntimeException | Error e) {
                batches.forEach(batch -> batch.fail(e));
            }
        }

        private void whileYoung() throws InterruptedException {
            long tick = kind.tick();
            if (shouldLinger(tick)) {
                Thread.sleep(LINGER.toMillis());
            }
            boolean hasPermit = (router.hasLongHadNoReply() && permits.overdraw(REQUEST_PERMITS))
                    || permits.enter(tick, youth.left());
            while (hasPermit) {
                if (tick <= closed.get()) {
                    permits.leave();
                    return;
                }
                depart(this);
                hasPermit = attempt(tick) && !youth.left().isNegative() && permits.enter(tick, youth.left());
            }
        }

        private void inTurn() throws InterruptedException {
            long tick = batches.get(0).kind.tick();
            if (permits.enter(tick, OLD)) {
                attempt(tick);
            }
        }

        /** Uses and gives back the permit that it has taken. Returns whether to try again, having paused if so. */
        private boolean attempt(long tick) throws InterruptedException {
            Reply reply;
            Backoff backoff;
            try {
                Bundle bundle = new Bundle(batches);
                if (bundle.isEmpty()) {
                    return false;
                }
                backoff = bundle.backoff();
                boolean seemedClosed = tick <= closed.get();
                reply = bundle.send(router.options.json(), bodyLimit, call -> ask(call, backoff));
                if (bundle.foundClosed(reply)) {
                    closed.accumulateAndGet(tick, Math::max);
                } else if (seemedClosed && reply.closesInMillis().orElse(0) > 0) {
                    // A cluster that was restored with longer ticks has lower numbers.
                    closed.set(tick - 1);
                }
                bundle.learn(reply);
            } finally {
                permits.leave();
            }
            batches.removeIf(Delivery::hasEnded);
            return !batches.isEmpty() && backoff.pauseAfter(reply);
        }
    }
}
