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
                && parts.clock().millisSinceClose(watermark.tick())
                        < parts.rounds().watermarkWait().toMillis()) {
            promised.put(watermark.gateway(), watermark.tick() + 1);
        } else {
            promised.remove(watermark.gateway());
        }
    }

    boolean anyFor(long tick) {
        return promised.entrySet().stream()
                .filter(promise -> promise.getValue() == tick)
                .map(Map.Entry::getKey)
                .anyMatch(gateway ->
                        parts.liveness().isUp(gateway) && !parts.liveness().isQuiet(gateway));
    }
}
