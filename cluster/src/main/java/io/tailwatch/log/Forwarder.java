package io.tailwatch.log;

import io.tailwatch.model.Outcome;
import io.tailwatch.net.Failures;
import io.tailwatch.net.NotSentException;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The gateway's side of saving: sends each leader one message for many requests, and retries through its changes. */
final class Forwarder implements Coalescer.Work<List<Parcel>> {
    /** A message that waits for its reply. It counts as answered once it has left {@link #flights}. */
    private static final class Flight {
        final int server;
        final List<Parcel> parts;
        final CompletableFuture<Void> landed = new CompletableFuture<>();
        final long sentAt = System.nanoTime();
        volatile boolean copied;

        Flight(int server, List<Parcel> parts) {
            this.server = server;
            this.parts = parts;
        }
    }

    /** Another gateway's part. It gets one attempt: that gateway does the retrying. */
    private record Relayed(int shard, PackedPositions batch, CompletableFuture<Verdict> verdict) implements Parcel {
        @Override
        public boolean settle(Verdict outcome, boolean lastChance) {
            verdict.complete(outcome);
            return true;
        }
    }

    /** How long a leader's word that it is crowded holds. */
    private static final long CROWDED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    private static final long TEND_MILLIS = 20;
    private static final Duration TIMEOUT = Save.PATIENCE.multipliedBy(2);
    /** A whole tick of the city through one gateway, in about 40 MB. */
    private static final long MAX_WAITING_POSITIONS = 2_500_000;
    /** A request's bookkeeping, in positions. */
    private static final int REQUEST_WEIGHT = 50;

    private final Shards shards;
    private final Closings closings;
    private final Peers peers;
    private final Slots slots;
    private final Coalescer<List<Parcel>> coalescer = new Coalescer<>("log-forward", this);
    private final AtomicLong waiting = new AtomicLong();
    private final Set<Flight> flights = ConcurrentHashMap.newKeySet();
    private final ConcurrentLinkedQueue<Parcel> retries = new ConcurrentLinkedQueue<>();
    private volatile long crowdedUntil = System.nanoTime();
    private volatile boolean closed;

    Forwarder(Shards shards, Closings closings, Peers peers) {
        this.shards = shards;
        this.closings = closings;
        this.peers = peers;
        slots = new Slots(shards.liveness(), closings.schedule().manual(), peers.self());
    }

    void start() {
        coalescer.start();
    }

    CompletableFuture<byte[]> save(long tick, long[] vehicles, long[] points) {
        if (vehicles.length > PackedPositions.MAX_COUNT) {
            throw new IllegalArgumentException(vehicles.length + " positions in one request");
        }
        if (closings.isEarly(tick)) {
            return CompletableFuture.completedFuture(Save.invalidOr(Outcome.EARLY, vehicles, points));
        }
        long weight = (long) vehicles.length + REQUEST_WEIGHT;
        // The larger a request, the sooner it is refused, so a flood of large ones leaves room for the rest.
        if (waiting.addAndGet(weight) > MAX_WAITING_POSITIONS - 4 * weight) {
            waiting.addAndGet(-weight);
            return CompletableFuture.failedFuture(
                    new PositionLog.OverloadedException("too many positions are waiting at this server"));
        }
        var save = new Save(shards, tick, vehicles, points);
        var _ = save.result().whenComplete((_, _) -> waiting.addAndGet(-weight));
        boolean urgent = closings.isClosing(tick);
        int[] relays = !urgent && !closed && expectsCompany() ? slots.relays() : new int[0];
        if (relays.length == 0) {
            enqueue(save.parts(), urgent);
        } else {
            passOn(save.parts(), relays);
        }
        return save.result();
    }

    private void passOn(List<Parcel> parts, int[] relays) {
        var byRelay = new HashMap<Integer, List<Parcel>>();
        for (Parcel part : parts) {
            int relay = relays[Math.floorMod(shards.leader(part.shard()), relays.length)];
            byRelay.computeIfAbsent(relay, _ -> new ArrayList<>()).add(part);
        }
        byRelay.forEach((relay, hand) -> {
            if (relay == peers.self()) {
                enqueue(hand, false);
            } else {
                var _ = fly(new Flight(relay, hand), Topic.RELAY_POSITIONS);
            }
        });
    }

    /** Takes another gateway's batches to their leaders, along with this one's. */
    CompletableFuture<byte[]> relay(byte[] request) {
        List<Relayed> parcels = SaveRequest.read(request).items().stream()
                .map(item -> new Relayed(item.shard(), item.batch(), new CompletableFuture<>()))
                .toList();
        // A position takes more than four bytes.
        long weight = request.length / 4L + REQUEST_WEIGHT;
        if (waiting.addAndGet(weight) > MAX_WAITING_POSITIONS) {
            parcels.forEach(parcel -> parcel.settle(Verdict.NOT_PROPOSED, true));
        } else {
            enqueue(List.copyOf(parcels), parcels.stream().anyMatch(parcel -> closings.isClosing(parcel.batch.tick())));
        }
        return CompletableFuture.allOf(parcels.stream().map(Relayed::verdict).toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> {
                    waiting.addAndGet(-weight);
                    return new SaveRequest.Reply(
                                    expectsCompany(),
                                    parcels.stream()
                                            .map(parcel -> parcel.verdict.join())
                                            .toList())
                            .write();
                });
    }

    private void enqueue(List<Parcel> parts, boolean urgent) {
        if (!coalescer.add(parts, urgent)) {
            parts.forEach(part -> part.settle(Verdict.NOT_PROPOSED, true));
        }
    }

    @Override
    public CompletableFuture<?> send(List<List<Parcel>> lot) {
        int[] leaders = IntStream.range(0, shards.count()).map(shards::leader).toArray();
        boolean majority = shards.liveness().hasMajority();
        var byLeader = new HashMap<Integer, List<Parcel>>();
        for (List<Parcel> parts : lot) {
            for (Parcel part : parts) {
                int leader = leaders[part.shard()];
                if (majority && leader != Shards.NOBODY) {
                    byLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(part);
                } else {
                    settle(part, Verdict.NOT_PROPOSED);
                }
            }
        }
        return CompletableFuture.allOf(byLeader.entrySet().stream()
                .map(leader -> fly(new Flight(leader.getKey(), leader.getValue()), Topic.SAVE_POSITIONS))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Only finding the leaders can throw, and by then nothing of the lot has gone. */
    @Override
    public void fail(List<List<Parcel>> lot) {
        lot.forEach(parts -> parts.forEach(part -> settle(part, Verdict.NOT_PROPOSED)));
    }

    @Override
    public long holdNanos(long sinceLastLotNanos) {
        return slots.nanosLeft();
    }

    @Override
    public boolean expectsCompany() {
        return System.nanoTime() - crowdedUntil < 0;
    }

    @Override
    public long tend() {
        for (Flight flight : flights) {
            // A paused or cut-off server breaks no connection, so its silence is the only sign.
            if (!shards.liveness().isUp(flight.server)) {
                land(flight, _ -> Verdict.HIDDEN);
            } else if (System.nanoTime() - flight.sentAt > OVERDUE_NANOS) {
                peers.suspect(flight.server);
            }
        }
        var again = new ArrayList<Parcel>();
        for (Parcel part = retries.poll(); part != null; part = retries.poll()) {
            again.add(part);
        }
        if (!again.isEmpty()) {
            enqueue(again, true);
        }
        return TEND_MILLIS;
    }

    void close() {
        closed = true;
        coalescer.close().forEach(parts -> parts.forEach(part -> settle(part, Verdict.NOT_PROPOSED)));
        flights.forEach(flight -> land(flight, _ -> Verdict.HIDDEN));
        for (Parcel part = retries.poll(); part != null; part = retries.poll()) {
            settle(part, Verdict.NOT_PROPOSED);
        }
    }

    private CompletableFuture<Void> fly(Flight flight, Topic topic) {
        flights.add(flight);
        var _ = CompletableFuture.completedFuture(flight.parts)
                .thenCompose(parts -> {
                    List<SaveRequest.Item> items = parts.stream()
                            .map(part -> new SaveRequest.Item(part.shard(), part.batch()))
                            .toList();
                    byte[] request = new SaveRequest(closings.toldClosed(), items).write();
                    return peers.callRepeatable(flight.server, topic, request, TIMEOUT, () -> flight.copied = true);
                })
                .thenAccept(reply -> {
                    SaveRequest.Reply answer = SaveRequest.Reply.read(reply);
                    if (answer.crowded()) {
                        crowdedUntil = System.nanoTime() + CROWDED_NANOS;
                    }
                    land(flight, answer.verdicts()::get);
                })
                .exceptionally(failure -> {
                    boolean notSent = Failures.cause(failure) instanceof NotSentException;
                    land(flight, _ -> notSent ? Verdict.NOT_PROPOSED : Verdict.HIDDEN);
                    return null;
                });
        return flight.landed;
    }

    private void land(Flight flight, IntFunction<Verdict> verdicts) {
        if (flights.remove(flight)) {
            flight.landed.complete(null);
            for (int i = 0; i < flight.parts.size(); i++) {
                settle(flight.parts.get(i), flight.copied ? verdicts.apply(i).ofOneCopy() : verdicts.apply(i));
            }
        }
    }

    private void settle(Parcel part, Verdict verdict) {
        if (!part.settle(verdict, closed)) {
            retries.add(part);
        }
    }
}
