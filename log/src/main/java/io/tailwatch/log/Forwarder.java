package io.tailwatch.log;

import io.tailwatch.log.Splitter.Split;
import io.tailwatch.model.Outcome;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * A gateway's side of saving. It holds requests until their round ends, splits them by shard, and sends each shard's
 * leader one message. Its state is on one loop.
 */
final class Forwarder {
    /** Splitting this many keeps the loop for about 10 ms, so they go without waiting for more. */
    private static final int MOST_HELD = 500_000;

    private final Liveness liveness;
    private final TickClock clock;
    private final Loop loop;
    private final Rounds rounds;
    private final Splitter splitter;
    private final List<LeaderCalls> leaders;

    // Requests share their messages' fate, so those for closed ticks travel apart.
    private final Lane timely = new Lane(true);
    private final Lane late = new Lane(false);

    Forwarder(Shards shards, TickClock clock, Peers peers, Loop loop, LongSupplier nanos) {
        this.clock = clock;
        this.loop = loop;
        liveness = shards.liveness();
        rounds = new Rounds(clock.schedule());
        splitter = new Splitter(shards);
        leaders = IntStream.range(0, shards.count())
                .mapToObj(shard -> new LeaderCalls(shard, shards, clock, peers, loop, nanos))
                .toList();
    }

    /** From any thread. */
    CompletableFuture<Outcomes> save(Save save) {
        if (clock.isEarly(save.tick())) {
            return CompletableFuture.completedFuture(Outcomes.all(Outcome.EARLY.code()));
        }
        if (!liveness.hasMajority()) {
            return CompletableFuture.completedFuture(Outcomes.NOT_PROPOSED);
        }
        long sendBy = rounds.sendByMillis(save.tick(), liveness.nowMillis());
        Lane lane = save.tick() > clock.closed() ? timely : late;
        return loop.call(() -> lane.hold(save, sendBy));
    }

    private final class Lane {
        private final boolean isTimely;
        private List<Save> held = new ArrayList<>();
        private CompletableFuture<List<Outcomes>> outcomes = new CompletableFuture<>();
        private int positions;
        private long alarmAt = Long.MAX_VALUE;
        private Loop.Timer alarm = () -> {};

        Lane(boolean isTimely) {
            this.isTimely = isTimely;
        }

        CompletableFuture<Outcomes> hold(Save save, long sendByMillis) {
            int index = held.size();
            held.add(save);
            positions += save.count();
            CompletableFuture<Outcomes> own = outcomes.thenApply(all -> all.get(index));
            if (positions >= MOST_HELD) {
                send();
            } else if (sendByMillis < alarmAt) {
                alarm.cancel();
                alarmAt = sendByMillis;
                // The bound is for a step of the clock. What is queued on the loop joins a round that is overdue.
                long wait = Math.clamp(sendByMillis - liveness.nowMillis(), 0, Rounds.LONGEST.toMillis());
                alarm = loop.after(Duration.ofMillis(wait), this::send);
            }
            return own;
        }

        private void send() {
            Split split = splitter.split(held);
            CompletableFuture<List<Outcomes>> ofRound = outcomes;
            held = new ArrayList<>();
            outcomes = new CompletableFuture<>();
            positions = 0;
            alarm.cancel();
            alarmAt = Long.MAX_VALUE;
            var delivered = CompletableFuture.allOf(IntStream.range(0, leaders.size())
                    .filter(shard -> !split.partsOf(shard).isEmpty())
                    .mapToObj(shard -> leaders.get(shard).deliver(split.partsOf(shard), isTimely))
                    .toArray(CompletableFuture<?>[]::new));
            loop.then(delivered, _ -> ofRound.complete(split.outcomes()));
        }
    }
}
