package io.tailwatch.log;

import io.tailwatch.log.Splitter.Part;
import io.tailwatch.log.Splitter.Split;
import io.tailwatch.model.Outcome;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Takes requests to the shards' leaders. Its state is on one loop.
 *
 * <pre>
 * save ──▶ passed to the round's relay ──▶ held there until the round ends ──▶ split by shard ──▶ sent to the leaders
 *   │            │ the relay fails                                              ▲                  │ a leader fails
 *   │            ▼                                                              │                  ▼
 *   └──────▶ held here ─────────────────────────────────────────────────────────┘        sent again, for a while
 * </pre>
 */
final class Forwarder {
    /** Splitting this many keeps the loop for about 10 ms, so they go without waiting for more. */
    private static final int MOST_HELD = 500_000;

    /** Bounds, to about 60 MB, what others can make a relay keep in a lane. Its own clients are bounded by their HTTP budget. */
    private static final int MOST_RELAYED = 2_000_000;

    private final Shards shards;
    private final Liveness liveness;
    private final CloseSource closes;
    private final int self;
    private final Loop loop;
    private final LongSupplier nanos;
    private final Rounds rounds;
    private final Relays relays;
    private final SaveCalls calls;
    private final Splitter splitter;
    private final Lane current;
    private final Lane old;

    Forwarder(Shards shards, CloseSource closes, Peers peers, Loop loop, LongSupplier nanos) {
        this.shards = shards;
        this.closes = closes;
        this.loop = loop;
        this.nanos = nanos;
        liveness = shards.liveness();
        self = peers.self();
        rounds = new Rounds(closes);
        relays = new Relays(shards, rounds, self);
        calls = new SaveCalls(peers, liveness, loop);
        splitter = new Splitter(shards);
        current = new Lane();
        old = new Lane();
    }

    /** From any thread. */
    CompletableFuture<Outcomes> save(Save save) {
        if (closes.isEarly(save.tick())) {
            return CompletableFuture.completedFuture(Outcomes.all(Outcome.EARLY.code()));
        }
        long giveUpAt = giveUpAt();
        return Futures.on(loop, () -> laneOf(save.tick()).route(save))
                .exceptionally(_ -> Outcomes.HIDDEN)
                .thenCompose(first -> first.isWorthRetrying() && nanos.getAsLong() < giveUpAt
                        ? Futures.on(loop, () -> laneOf(save.tick()).hold(save, Rounds.RELAY_SPACING))
                                .exceptionally(_ -> Outcomes.HIDDEN)
                                .thenApply(first::then)
                        : CompletableFuture.completedFuture(first));
    }

    /** Takes another gateway's requests to the leaders. From any thread. */
    CompletableFuture<byte[]> relay(byte[] message) {
        SaveRequest request = SaveRequest.read(message);
        closes.hearOfClose(request.toldClosed());
        return Futures.on(
                        loop,
                        () -> Futures.all(request.items().stream()
                                .map(item -> laneOf(item.batch().tick()).relay(item.batch(), request.sendByMillis()))
                                .toList()))
                .thenApply(Outcomes::writeAll);
    }

    /** Requests share their messages' fate, so those for long-closed ticks travel apart. A mobile network's do not. */
    private Lane laneOf(long tick) {
        return tick < closes.closed() ? old : current;
    }

    private CompletableFuture<Void> deliver(List<Part> parts, long giveUpAt) {
        var byLeader = new TreeMap<Integer, List<Part>>();
        parts.forEach(part -> byLeader.computeIfAbsent(shards.leader(part.item.shard()), _ -> new ArrayList<>())
                .add(part));
        return CompletableFuture.allOf(byLeader.entrySet().stream()
                .map(leader -> attempt(leader.getKey(), leader.getValue(), giveUpAt))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> attempt(int leader, List<Part> parts, long giveUpAt) {
        var request = new SaveRequest(
                closes.toldClosed(),
                liveness.nowMillis(),
                parts.stream().map(part -> part.item).toList());
        return calls.call(leader, Topic.SAVE_POSITIONS, request).thenCompose(verdicts -> {
            var again = new ArrayList<Part>();
            for (int i = 0; i < parts.size(); i++) {
                Part part = parts.get(i);
                part.known = part.known.then(verdicts.get(i));
                if (verdicts.get(i).isWorthRetrying() && nanos.getAsLong() < giveUpAt) {
                    again.add(part);
                }
            }
            if (again.isEmpty()) {
                return CompletableFuture.allOf();
            }
            Duration pause = verdicts.stream().anyMatch(Outcomes::isBusy) ? Rounds.LONGEST : Rounds.POLL;
            return Futures.after(loop, pause, () -> deliver(again, giveUpAt));
        });
    }

    private long giveUpAt() {
        return nanos.getAsLong() + Rounds.PATIENCE.toNanos();
    }

    private final class Lane {
        private final SenderLag lag = new SenderLag(closes.schedule());
        private final Batcher<Save, Outcomes> toRelay = new Batcher<>(loop, nanos, this::sendToRelay);
        private final Batcher<Save, Outcomes> toLeaders = new Batcher<>(loop, nanos, this::sendToLeaders);
        private int positionsHeld;
        private int positionsRelayed;

        CompletableFuture<Outcomes> route(Save save) {
            relays.count(save.count());
            long now = liveness.nowMillis();
            lag.observe(save.tick(), now);
            Duration wait = Duration.ofMillis(rounds.sendByMillis(save.tick(), now) - now);
            if (relays.at(now) == self) {
                return hold(save, wait);
            }
            Duration spacing = Rounds.RELAY_SPACING.minus(toRelay.sinceLastBatch());
            return toRelay.add(save, wait.compareTo(Rounds.RELAY_SPACING) <= 0 ? Duration.ZERO : spacing);
        }

        private CompletableFuture<List<Outcomes>> sendToRelay(List<Save> saves) {
            long now = liveness.nowMillis();
            long sendBy = Long.MAX_VALUE;
            var items = new ArrayList<SaveRequest.Item>();
            for (Save save : saves) {
                sendBy = Math.min(sendBy, rounds.sendByMillis(save.tick(), now));
                items.add(new SaveRequest.Item(SaveRequest.ANY_SHARD, save.pack()));
            }
            return calls.call(
                    relays.at(now), Topic.RELAY_POSITIONS, new SaveRequest(closes.toldClosed(), sendBy, items));
        }

        /** What has missed its round waits for the next, since going alone would cost an entry in every shard. */
        CompletableFuture<Outcomes> relay(PackedPositions batch, long sendByMillis) {
            int count = batch.count();
            if (positionsRelayed > MOST_RELAYED) {
                return CompletableFuture.completedFuture(Outcomes.NOT_PROPOSED);
            }
            long now = liveness.nowMillis();
            lag.observe(batch.tick(), now);
            long sendBy = sendByMillis >= now ? sendByMillis : rounds.sendByMillis(batch.tick(), now);
            CompletableFuture<Outcomes> verdict = hold(Save.unpack(batch), Duration.ofMillis(sendBy - now));
            positionsRelayed += count;
            return verdict.whenComplete((_, _) -> positionsRelayed -= count);
        }

        CompletableFuture<Outcomes> hold(Save save, Duration wait) {
            positionsHeld += save.count();
            if (positionsHeld >= MOST_HELD) {
                return toLeaders.add(save, Duration.ZERO);
            }
            // Two batches in flight hide most of the wait, and slow leaders are sent fewer.
            Duration spacing =
                    Collections.max(List.of(Rounds.SHORTEST, toLeaders.latency().dividedBy(2)));
            Duration hurried = spacing.minus(toLeaders.sinceLastBatch());
            return toLeaders.add(save, lag.isLikely() && hurried.compareTo(wait) < 0 ? hurried : wait);
        }

        private CompletableFuture<List<Outcomes>> sendToLeaders(List<Save> saves) {
            positionsHeld = 0;
            Split split = splitter.split(saves);
            return deliver(split.parts, giveUpAt()).thenApply(_ -> split.verdicts());
        }
    }
}
