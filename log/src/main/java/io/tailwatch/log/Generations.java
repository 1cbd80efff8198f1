package io.tailwatch.log;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Every shard's line. Immutable.
 *
 * @param lines by shard, but for those that are as they were founded
 */
public record Generations(Map<Integer, ShardLine> lines) {
    public static final Generations FIRST = new Generations(Map.of());

    public Generations {
        lines = Collections.unmodifiableMap(new TreeMap<>(lines));
    }

    public ShardLine of(int shard) {
        return lines.getOrDefault(shard, ShardLine.FIRST);
    }

    public Generations changing(int shard, UnaryOperator<ShardLine> step) {
        Map<Integer, ShardLine> changed = new TreeMap<>(lines);
        changed.put(shard, step.apply(of(shard)));
        changed.remove(shard, ShardLine.FIRST);
        return new Generations(changed);
    }

    public Generations forgettingBefore(long tick) {
        Map<Integer, ShardLine> kept = new TreeMap<>(lines);
        kept.replaceAll((_, line) -> line.forgettingBefore(tick));
        return new Generations(kept);
    }
}
