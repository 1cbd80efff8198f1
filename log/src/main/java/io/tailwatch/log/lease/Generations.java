package io.tailwatch.log.lease;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.Run;
import io.tailwatch.log.Layout;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which shards there are, and every shard's line. Immutable. A parameter {@code founding} is the count of shards that the
 * cluster was founded with.
 *
 * @param lines by shard, but for those that are as they were founded
 * @param resharded null until the cluster first begins to reshard
 */
public record Generations(
        Map<Integer, ShardLine> lines,
        @JsonInclude(Include.NON_NULL) @Nullable Layouts resharded) {
    public static final Generations FIRST = new Generations(Map.of(), null);

    /** A view that has not heard of a shard takes it for a founding one, and leases its generation 0. */
    private static final int FIRST_OF_A_LATER_SHARD = 1;

    public Generations {
        lines = Collections.unmodifiableMap(new TreeMap<>(lines));
    }

    public Layouts layouts(int founding) {
        return resharded == null ? Layouts.founding(founding) : resharded;
    }

    public ShardLine of(int shard) {
        return lines.getOrDefault(shard, ShardLine.FIRST);
    }

    /** Empty if it has been forgotten. A shard that is being filled has the ticks that it copies too. */
    public Optional<Generation> at(int shard, long tick) {
        return resharded != null && resharded.hasForgotten(shard)
                ? Optional.empty()
                : of(shard).at(tick);
    }

    public int newestGroup(int shard) {
        return Groups.of(shard, of(shard).newest().number());
    }

    /** Of every generation that is kept. */
    public IntStream groups(int founding) {
        return layouts(founding).kept().stream()
                .flatMapToInt(Layout::shards)
                .flatMap(shard -> of(shard).generations().stream().mapToInt(kept -> Groups.of(shard, kept.number())));
    }

    /** Of every generation that is kept. */
    public Map<Integer, List<Run>> foundersByGroup(int founding) {
        Map<Integer, List<Run>> founders = new TreeMap<>();
        layouts(founding).kept().stream().flatMapToInt(Layout::shards).forEach(shard -> {
            for (Generation kept : of(shard).generations()) {
                founders.put(Groups.of(shard, kept.number()), kept.founders());
            }
        });
        return founders;
    }

    public boolean hasSuccessor(int group) {
        int shard = Groups.shardOf(group);
        return group < newestGroup(shard) || (resharded != null && resharded.isSucceeded(shard));
    }

    /** Whether it serves only the past, or a layout that may yet be abandoned. */
    public boolean isDispensable(int group) {
        return hasSuccessor(group)
                || copyingInto(group).filter(layout -> !layout.hasFirstTick()).isPresent();
    }

    public boolean hasForgotten(int group) {
        int shard = Groups.shardOf(group);
        return Groups.generationOf(group) < of(shard).generations().getFirst().number()
                || (resharded != null && resharded.hasForgotten(shard));
    }

    /** The most that its line and its layout let a group take; -1 if it is not kept. */
    public long lastTickOf(int group) {
        int shard = Groups.shardOf(group);
        long ofLine = of(shard).lastTickOf(Groups.generationOf(group));
        return resharded == null ? ofLine : Math.min(ofLine, resharded.lastTickOf(shard));
    }

    /** Whether clients' positions of the tick belong in that group. */
    boolean owns(int group, long tick) {
        int shard = Groups.shardOf(group);
        return (resharded == null || resharded.at(tick).has(shard))
                && at(shard, tick)
                        .filter(generation -> generation.number() == Groups.generationOf(group))
                        .isPresent();
    }

    /** The layout of a group that has yet to get ticks from the layout before. */
    public Optional<Layout> copyingInto(int group) {
        return Optional.ofNullable(resharded)
                .map(Layouts::newest)
                .filter(layout -> layout.isCopying()
                        && layout.has(Groups.shardOf(group))
                        && Groups.generationOf(group) == FIRST_OF_A_LATER_SHARD);
    }

    /** Whether the control log has yet to say if the tick's shards got their last copies. */
    public boolean isUnsettled(long tick) {
        return resharded != null && resharded.at(tick).isCopying();
    }

    /** The groups that have this tick have every position from which tick on. Past it, if they are forgotten. */
    public long wholeFrom(long tick) {
        Layout layout = resharded == null ? null : resharded.at(tick);
        return lines.entrySet().stream()
                .filter(line -> layout == null || layout.has(line.getKey()))
                .mapToLong(line ->
                        line.getValue().at(tick).map(Generation::firstTick).orElse(TickClock.NEVER))
                .reduce(layout == null ? 0 : layout.wholeFrom(), Math::max);
    }

    /** A layout that is to end gets no new generation: a region would take its paths for those of the whole copy. */
    public Generations changing(int shard, UnaryOperator<ShardLine> step) {
        if (resharded != null && !resharded.lasting().has(shard)) {
            return this;
        }
        Map<Integer, ShardLine> changed = new TreeMap<>(lines);
        changed.put(shard, step.apply(of(shard)));
        changed.remove(shard, ShardLine.FIRST);
        return new Generations(changed, resharded);
    }

    /** Takes the founders of each new shard. */
    public Generations beginningToReshard(int founding, int firstShard, List<List<Run>> founders, long fixedThrough) {
        Layouts next = layouts(founding).beginning(firstShard, founders.size(), fixedThrough);
        if (next.equals(layouts(founding))) {
            return this;
        }
        Map<Integer, ShardLine> more = new TreeMap<>(lines);
        next.newest().shards().forEach(shard -> {
            var first = new Generation(
                    FIRST_OF_A_LATER_SHARD, next.newest().copiedFrom(), fixedThrough, founders.get(shard - firstShard));
            more.put(shard, new ShardLine(List.of(first), ShardLine.EXTENDED));
        });
        return new Generations(more, next);
    }

    public Generations abandoning(int firstShard, long fixedThrough) {
        return with(layouts -> layouts.abandoning(firstShard, fixedThrough));
    }

    /** As in a renewal, the new layout begins where no view, however old, lets the old one go on. */
    public Generations cuttingOver(int firstShard, long fixedThrough, int unusedTicks) {
        long firstTick = fixedThrough + Lease.TICKS - unusedTicks + 1;
        return isCopiedUnbroken() && lines.values().stream().noneMatch(ShardLine::isSuspended)
                ? with(layouts -> layouts.cuttingOver(firstShard, firstTick, fixedThrough))
                : this;
    }

    /** Whether one generation of each old shard has all the ticks that the newest layout copies. */
    @JsonIgnore
    public boolean isCopiedUnbroken() {
        Layouts layouts = resharded;
        return layouts != null
                && layouts.oldest()
                        .shards()
                        .allMatch(shard -> of(shard).newest().firstTick()
                                <= layouts.newest().copiedFrom());
    }

    public Generations settling(int firstShard, boolean whole, long fixedThrough) {
        return with(layouts -> layouts.settling(firstShard, whole, fixedThrough));
    }

    public Generations forgettingBefore(long tick) {
        Generations left = with(layouts -> layouts.forgettingBefore(tick));
        Map<Integer, ShardLine> kept = new TreeMap<>(left.lines);
        kept.replaceAll((_, line) -> line.forgettingBefore(tick));
        return new Generations(kept, left.resharded);
    }

    private Generations with(UnaryOperator<Layouts> step) {
        if (resharded == null) {
            return this;
        }
        Layouts next = step.apply(resharded);
        Map<Integer, ShardLine> kept = new TreeMap<>(lines);
        kept.keySet().removeIf(next::hasForgotten);
        if (next.kept().size() == 1) {
            kept.replaceAll((_, line) -> line.beginningAt(next.oldest().firstTick()));
        }
        return new Generations(kept, next);
    }
}
