package io.tailwatch.log.leader;

import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Rounds;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Topic;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A new leader's call on every gateway, to repeat the timely positions that it sent to the old one. The seal waits for their
 * answers. See journal/quick-elections.md. On the log's loop.
 */
final class RepeatCall {
    /** By then the gateways have heard of the lead, and have repeated by themselves. */
    private static final long NEWS_MILLIS = 300;

    private final int group;
    private final LogParts parts;
    private final Runnable onAnswers;
    private final Map<Integer, CompletableFuture<?>> answers = new HashMap<>();
    private int formerLeader = Shards.NOBODY;
    private long ledSinceMillis;
    private long calledTick = -1;
    private long calledNanos;

    RepeatCall(int group, LogParts parts, Runnable onAnswers) {
        this.group = group;
        this.parts = parts;
        this.onAnswers = onAnswers;
    }

    /** To be called often until this server leads. */
    void awaitLead() {
        int leader = parts.shards().leader(group);
        formerLeader = leader == Shards.NOBODY || leader == parts.peers().self() ? formerLeader : leader;
        ledSinceMillis = parts.liveness().nowMillis();
        calledTick = -1;
    }

    /** Makes the call if that tick's seal needs it. */
    boolean holdsUp(long tick) {
        if (parts.clock().manual() || parts.clock().schedule().closeMillis(tick) > ledSinceMillis + NEWS_MILLIS) {
            return false;
        }
        if (tick != calledTick) {
            call(tick);
        }
        Liveness liveness = parts.liveness();
        long waitedMillis = (parts.nanos() - calledNanos) / 1_000_000;
        return answers.entrySet().stream()
                .filter(answer -> !answer.getValue().isDone())
                .map(Map.Entry::getKey)
                .anyMatch(gateway -> !liveness.isQuiet(gateway)
                        && waitedMillis < parts.rounds().grace().toMillis() + 2 * liveness.roundTripMillis(gateway));
    }

    private void call(long tick) {
        calledTick = tick;
        calledNanos = parts.nanos();
        byte[] request = new ByteWriter(16).unsigned(group).signed(tick).toArray();
        answers.clear();
        parts.liveness().members().stream()
                .map(Member::id)
                .filter(parts.liveness()::isUp)
                .forEach(gateway -> answers.put(
                        gateway,
                        parts.peers()
                                .call(gateway, Topic.REPEAT_POSITIONS, request, Rounds.PATIENCE)
                                .exceptionally(_ -> null)));
        // It has most likely stalled.
        answers.remove(formerLeader);
        parts.loop()
                .then(
                        CompletableFuture.allOf(answers.values().toArray(CompletableFuture<?>[]::new)),
                        _ -> onAnswers.run());
    }
}
