package io.tailwatch.log.lease;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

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

    public int newestGroup(int shard) {
        return Groups.of(shard, of(shard).newest().number());
    }

    /** Of every generation that is kept. */
    public IntStream groups(int shards) {
        return IntStream.range(0, shards)
                .flatMap(shard -> of(shard).generations().stream().mapToInt(kept -> Groups.of(shard, kept.number())));
    }

    /** Of every generation that is kept. */
    public Map<Integer, List<Run>> foundersByGroup(int shards) {
        Map<Integer, List<Run>> founders = new TreeMap<>();
        for (int shard = 0; shard < shards; shard++) {
            for (Generation kept : of(shard).generations()) {
                founders.put(Groups.of(shard, kept.number()), kept.founders());
            }
        }
        return founders;
    }

    public boolean hasSuccessor(int group) {
        return group < newestGroup(Groups.shardOf(group));
    }

    public boolean hasForgotten(int group) {
        return Groups.generationOf(group)
                < of(Groups.shardOf(group)).generations().getFirst().number();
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
