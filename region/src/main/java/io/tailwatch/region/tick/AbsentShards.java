package io.tailwatch.region.tick;

import io.tailwatch.log.PositionLog;
import io.tailwatch.runtime.Futures;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The shards that a region goes without. One that has been absent is awaited again only once it has sealed the last tick,
 * since a leader that comes and goes would cost every rider's list each time. For one thread.
 */
final class AbsentShards {
    private record RollCall(long tick, CompletableFuture<Long> answer) {}

    private final PositionLog log;
    private final Runnable onAnswer;
    private final Set<Integer> away = new HashSet<>();
    private final Map<Integer, RollCall> rollCalls = new HashMap<>();

    /** @param onAnswer is run on any thread */
    AbsentShards(PositionLog log, Runnable onAnswer) {
        this.log = log;
        this.onAnswer = onAnswer;
    }

    boolean includes(int shard, long tick) {
        if (log.isAbsent(shard, tick)) {
            away.add(shard);
            endRollCall(shard);
        } else if (away.contains(shard) && hasAnswered(shard, Math.max(0, tick - 1))) {
            away.remove(shard);
            endRollCall(shard);
        }
        return away.contains(shard);
    }

    private boolean hasAnswered(int shard, long tick) {
        RollCall call = rollCalls.get(shard);
        if (call != null && (call.tick == tick || call.answer.isDone())) {
            return call.answer.isDone();
        }
        endRollCall(shard);
        CompletableFuture<Long> answer = log.firstNotSilent(shard, tick, tick);
        rollCalls.put(shard, new RollCall(tick, answer));
        Futures.ifSucceeds(answer, _ -> onAnswer.run());
        return false;
    }

    private void endRollCall(int shard) {
        RollCall call = rollCalls.remove(shard);
        if (call != null) {
            call.answer.cancel(false);
        }
    }
}
