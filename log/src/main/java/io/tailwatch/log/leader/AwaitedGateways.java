package io.tailwatch.log.leader;

import io.tailwatch.log.batch.Watermark;
import io.tailwatch.log.shards.LogParts;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The gateways whose timely positions may still be on their way to this server, because either end has paused. None is awaited in
 * vain for two ticks running. See journal/the-last-word.md. Thread-safe.
 */
public final class AwaitedGateways {
    private final LogParts parts;

    /** By gateway, the tick that it has promised a {@link Watermark} on. */
    private final Map<Integer, Long> promised = new ConcurrentHashMap<>();

    public AwaitedGateways(LogParts parts) {
        this.parts = parts;
    }

    /** Call it after offering the positions that came before the watermark. */
    public void hear(Watermark watermark) {
        if (watermark.goesOn()
                && parts.clock().millisSinceClose(watermark.tick()) < patienceMillis(watermark.gateway())) {
            promised.put(watermark.gateway(), watermark.tick() + 1);
        } else {
            promised.remove(watermark.gateway());
        }
    }

    /** A distant gateway's watermark takes half a round trip, and a packet that is lost before it up to two more. */
    private long patienceMillis(int gateway) {
        return parts.rounds().watermarkWait().toMillis() + parts.liveness().distanceMillis(gateway) * 5 / 2;
    }

    /** A gateway whose senders are new has promised nothing, and its last positions take half of this. */
    private long farthestMillis() {
        return parts.liveness().members().stream()
                .mapToLong(member -> parts.liveness().distanceMillis(member.id()))
                .max()
                .orElse(0);
    }

    /** For a seal that has waited so long. */
    boolean anyFor(long tick, long waitedMillis) {
        return waitedMillis < farthestMillis() / 2
                || promised.entrySet().stream()
                        .filter(promise -> promise.getValue() == tick)
                        .map(Map.Entry::getKey)
                        .anyMatch(gateway -> waitedMillis < patienceMillis(gateway)
                                && parts.liveness().isUp(gateway)
                                && !parts.liveness().isQuiet(gateway));
    }
}
