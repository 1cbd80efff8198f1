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
import java.util.function.Consumer;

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
    private final Room room;
    private final Backlog old = new Backlog();
    private final Consumer<Delivery> forget = old::remove;

    /** The newest tick goes first. */
    private final Turnstile permits = new Turnstile(REQUEST_PERMITS);

    /**
     * An old request holds turns for its positions through an attempt and the pause after it. An outage leaves thousands of them, and
     * without turns they would greet the recovering cluster with many times its usual load.
     */
    private final Semaphore turns = new Semaphore(OLD_POSITIONS_AT_ONCE, true);

    private final Closes closes = new Closes();

    /** The newest tick for which a position has been refused as late. */
    private final AtomicLong closed = new AtomicLong(Long.MIN_VALUE);

    /** Of each kind, the newest errand that has yet to leave. */
    private final Map<Cargo.Kind, Errand> boarding = new HashMap<>();

    Outbox(Router router) {
        this(router, Room.ofThisProcess());
    }

    Outbox(Router router, Room room) {
        this.router = router;
        this.room = room;
        errands = router.newLanes(NewerJava.mostRequestThreads(MOST_PLATFORM_THREADS));
    }

    /** Nobody may change the batch afterwards. To cancel the future ends the repeats. */
    CompletableFuture<Receipt> send(Cargo batch, Consumer<Receipt> soFar) {
        Optional<Room.Charge> charge = room.take(Delivery.weight(batch.size(), batch.size()));
        if (charge.isPresent()) {
            Delivery delivery = new Delivery(batch, soFar, charge.get(), router.newBackoff(), forget);
            try {
                CompletableFuture<Receipt> receipt = delivery.begin();
                if (board(delivery, batch.size())) {
                    return receipt;
                }
                delivery.finish();
            } catch (RejectedExecutionException | OutOfMemoryError noThread) {
                delivery.finish();
            }
        }
        return router.isClosed()
                ? CompletableFuture.failedFuture(Router.closed())
                : CompletableFuture.completedFuture(Delivery.unsent(batch));
    }

    /** False if it needs a new errand, and there is no room for one. */
    private synchronized boolean board(Delivery batch, int size) {
        Errand errand = boarding.get(batch.kind);
        if (errand == null || errand.size + size > Bundle.MAX_POSITIONS) {
            Optional<Room.Charge> charge = room.take(ERRAND_WEIGHT);
            if (charge.isEmpty()) {
                return false;
            }
            errand = new Errand(batch.kind, charge.get());
            errand.start();
            boarding.put(batch.kind, errand);
        }
        errand.batches.add(batch);
        errand.size += size;
        return true;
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

    private interface Stage {
        void run() throws InterruptedException;
    }

    /** A thread that sends some batches while they are young, and then works on the old ones if too few others do. */
    private final class Errand {
        private final Cargo.Kind kind;
        private final Room.Charge charge;
        private final Backoff youth = new Backoff(OLD);

        /** Those in its hands. Until it departs, the outbox's lock guards them. */
        private List<Delivery> batches = new ArrayList<>();

        private int size;

        Errand(Cargo.Kind kind, Room.Charge charge) {
            this.kind = kind;
            this.charge = charge;
        }

        void start() {
            try {
                errands.execute(this::run);
            } catch (RejectedExecutionException | OutOfMemoryError noThread) {
                charge.release();
                throw noThread;
            }
        }

        private void run() {
            carry(this::whileYoung);
            charge.release();
            if (old.hire()) {
                for (batches = old.take(); !batches.isEmpty(); batches = old.take()) {
                    carry(this::inTurn);
                }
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
                for (Delivery batch : batches) {
                    if (batch.countAsOld()) {
                        old.add(batch);
                    } else {
                        batch.finish();
                    }
                }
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
            int weight = Math.min(batches.stream().mapToInt(Delivery::unsettled).sum(), OLD_POSITIONS_AT_ONCE);
            turns.acquire(weight);
            try {
                if (permits.enter(tick, OLD)) {
                    attempt(tick);
                }
            } finally {
                turns.release(weight);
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
                long sentNanos = System.nanoTime();
                reply = router.ask(bundle.call(router.options.json()), backoff);
                reply.closesInMillis().ifPresent(millis -> closes.learn(tick, sentNanos, Duration.ofMillis(millis)));
                bundle.learn(reply);
                if (bundle.foundLate()) {
                    closed.accumulateAndGet(tick, Math::max);
                }
            } finally {
                permits.leave();
            }
            batches.removeIf(Delivery::hasEnded);
            return !batches.isEmpty() && backoff.pauseAfter(reply);
        }
    }
}
