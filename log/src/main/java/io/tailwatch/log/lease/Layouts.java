package io.tailwatch.log.lease;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.KeptShards;
import io.tailwatch.log.Layout;
import io.tailwatch.log.Layout.Copy;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Which layout has which ticks. Immutable, and every step has no effect if it is repeated or out of date. See
 * journal/resharding.md.
 *
 * <pre>
 * one layout    -> copying        a second is founded, and copies each tick as the first seals it
 * copying       -> one layout     it is abandoned
 * copying       -> cut over       it owns the ticks from one that no lease has reached
 * cut over      -> settled        it has the last copy, or does without
 * settled       -> one layout     the first one's ticks have expired
 * </pre>
 *
 * @param kept one or two, oldest first
 * @param version rises with each step
 * @param nextShard no shard has had this number
 * @param changedAtTick the newest fixed tick at the last step
 * @param abandoned how many attempts in a row
 */
public record Layouts(List<Layout> kept, int version, int nextShard, long changedAtTick, int abandoned) {
    public static Layouts founding(int shards) {
        return new Layouts(List.of(Layout.founding(shards)), 0, shards, 0, 0);
    }

    public Layout oldest() {
        return kept.getFirst();
    }

    public Layout newest() {
        return kept.getLast();
    }

    /** The oldest also stands for those that are forgotten. */
    public Layout at(long tick) {
        return tick >= newest().firstTick() && newest().hasFirstTick() ? newest() : oldest();
    }

    /** The one that has all ticks from some tick on. Only its shards get new generations. */
    public Layout lasting() {
        return newest().hasFirstTick() ? newest() : oldest();
    }

    public Optional<Layout> of(int shard) {
        return oldest().has(shard)
                ? Optional.of(oldest())
                : Optional.of(newest()).filter(last -> last.has(shard));
    }

    /** Without an old one that is no longer copied from. */
    public List<Layout> current() {
        return newest().isCopying() ? kept : List.of(newest());
    }

    public IntStream currentShards() {
        return current().stream().flatMapToInt(Layout::shards);
    }

    public KeptShards keptShards() {
        return new KeptShards(
                version,
                current().stream().map(Layout::range).toList(),
                kept.subList(0, kept.size() - current().size()).stream()
                        .map(Layout::range)
                        .toList(),
                nextShard);
    }

    boolean isSucceeded(int shard) {
        return shard < newest().firstShard() && !newest().isCopying();
    }

    boolean hasForgotten(int shard) {
        return shard < nextShard && of(shard).isEmpty();
    }

    /** The last that the shard may seal; -1 if it is not kept. */
    public long lastTickOf(int shard) {
        return newest().has(shard) ? TickClock.NEVER : oldest().has(shard) ? newest().firstTick() - 1 : -1;
    }

    public boolean hasNumbersFor(int count) {
        return count > 0 && count <= Groups.MAX_SHARDS - nextShard;
    }

    Layouts beginning(int firstShard, int count, long fixedThrough) {
        if (kept.size() > 1 || firstShard != nextShard || !hasNumbersFor(count)) {
            return this;
        }
        var next = new Layout(firstShard, count, fixedThrough + 1, Layout.UNDECIDED, Copy.UNDER_WAY);
        return new Layouts(List.of(oldest(), next), version + 1, nextShard + count, fixedThrough, abandoned);
    }

    Layouts abandoning(int firstShard, long fixedThrough) {
        return newest().firstShard() == firstShard && !newest().hasFirstTick()
                ? new Layouts(List.of(oldest()), version + 1, nextShard, fixedThrough, abandoned + 1)
                : this;
    }

    Layouts cuttingOver(int firstShard, long firstTick, long fixedThrough) {
        return newest().firstShard() == firstShard && !newest().hasFirstTick()
                ? withNewest(firstTick, Copy.UNDER_WAY, fixedThrough)
                : this;
    }

    Layouts settling(int firstShard, boolean whole, long fixedThrough) {
        return newest().firstShard() == firstShard && newest().hasFirstTick() && newest().isCopying()
                ? withNewest(newest().firstTick(), whole ? Copy.WHOLE : Copy.GIVEN_UP, fixedThrough)
                : this;
    }

    /** The copies go with their source, so the layout that is left is like a founding one. */
    Layouts forgettingBefore(long tick) {
        Layout last = newest();
        if (kept.size() == 1 || last.isCopying() || Math.max(last.firstTick(), changedAtTick) >= tick) {
            return this;
        }
        var alone = new Layout(last.firstShard(), last.count(), last.firstTick(), last.firstTick(), Copy.WHOLE);
        return new Layouts(List.of(alone), version + 1, nextShard, changedAtTick, 0);
    }

    private Layouts withNewest(long firstTick, Copy copy, long fixedThrough) {
        var next = new Layout(newest().firstShard(), newest().count(), newest().copiedFrom(), firstTick, copy);
        return new Layouts(List.of(oldest(), next), version + 1, nextShard, fixedThrough, 0);
    }
}
