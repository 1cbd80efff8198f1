package io.tailwatch.log.forward;

import io.tailwatch.log.batch.Watermark;
import io.tailwatch.log.shards.LogParts;
import io.tailwatch.log.shards.Rounds;
import io.tailwatch.log.shards.Shards;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gives every leader a {@link Watermark} just before each close, for as long as positions reach this gateway near theirs. So the
 * watermarks grow with the load, not the servers.
 */
final class WatermarkSender {
    private final LogParts parts;
    private final AtomicBoolean hasSenders = new AtomicBoolean();
    private boolean due;

    WatermarkSender(LogParts parts) {
        this.parts = parts;
    }

    /** From any thread. */
    void notePositions(long tick, long nowMillis) {
        if (parts.rounds().isNearClose(tick, nowMillis) && !hasSenders.getAndSet(true)) {
            parts.loop().execute(() -> plan(nextToClose()));
        }
    }

    private void plan(long tick) {
        if (!due) {
            due = true;
            long wait = parts.rounds().watermarkMillis(tick, parts.liveness().hasDistantMembers())
                    - parts.liveness().nowMillis();
            parts.loop().after(Duration.ofMillis(Math.max(0, wait)), () -> give(Math.min(tick, nextToClose())));
        }
    }

    private void give(long tick) {
        due = false;
        var watermark = new Watermark(parts.peers().self(), tick, hasSenders.getAndSet(false));
        Shards shards = parts.shards();
        shards.layoutAt(tick)
                .shards()
                .map(shard -> shards.groupAt(shard, tick))
                .filter(group -> group != Shards.FORGOTTEN)
                .map(shards::leader)
                .filter(leader -> leader != Shards.NOBODY)
                .distinct()
                .forEach(leader -> {
                    var _ = parts.peers().call(leader, Topic.WATERMARK, watermark.write(), Rounds.PATIENCE);
                });
        if (watermark.goesOn()) {
            plan(Math.max(tick + 1, nextToClose()));
        }
    }

    private long nextToClose() {
        return parts.clock().schedule().lastClosedAt(parts.liveness().nowMillis()) + 1;
    }
}
