package io.tailwatch.consensus.placement;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.KeptShards;
import io.tailwatch.consensus.ShardRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The shards and generations that the control log keeps, as far as this server has heard. Immutable.
 *
 * @param spans by shard, but for those that have not been named
 */
public record KeptGroups(KeptShards shards, Map<Integer, Span> spans) {
    record Span(int oldest, int newest) {
        static final Span FOUNDING = new Span(0, 0);

        Span with(Span other) {
            return new Span(Math.min(oldest, other.oldest), Math.max(newest, other.newest));
        }

        Span raisedTo(Span other) {
            return new Span(Math.max(oldest, other.oldest), Math.max(newest, other.newest));
        }
    }

    static KeptGroups atFounding(int shards) {
        return new KeptGroups(KeptShards.atFounding(shards), Map.of());
    }

    /** Neither the version nor either end of a span ever falls, so no news that comes late brings a group back. */
    KeptGroups after(KeptShards namedShards, Collection<Integer> named) {
        Map<Integer, Span> heard = new HashMap<>();
        for (int group : named) {
            int generation = Groups.generationOf(group);
            heard.merge(Groups.shardOf(group), new Span(generation, generation), Span::with);
        }
        spans.forEach((shard, span) -> heard.merge(shard, span, Span::raisedTo));
        return new KeptGroups(namedShards.version() > shards.version() ? namedShards : shards, Map.copyOf(heard));
    }

    public int newestOf(int shard) {
        return Groups.of(shard, spanOf(shard).newest());
    }

    /** The control group, and each current shard's newest. */
    public List<Integer> current() {
        return withControl(
                shards.current().stream().flatMapToInt(ShardRange::shards).map(this::newestOf));
    }

    /** The same with the shards and generations before those. */
    List<Integer> all() {
        return withControl(shards.all()
                .flatMapToInt(ShardRange::shards)
                .flatMap(shard -> IntStream.rangeClosed(
                                spanOf(shard).oldest(), spanOf(shard).newest())
                        .map(generation -> Groups.of(shard, generation))));
    }

    private static List<Integer> withControl(IntStream groups) {
        return Stream.concat(Stream.of(Groups.CONTROL), groups.boxed()).toList();
    }

    public boolean isSucceeded(int group) {
        int shard = Groups.shardOf(group);
        return group != Groups.CONTROL
                && (Groups.generationOf(group) < spanOf(shard).newest()
                        || shards.succeeded().stream().anyMatch(range -> range.has(shard)));
    }

    public boolean isForgotten(int group) {
        int shard = Groups.shardOf(group);
        return group != Groups.CONTROL
                && (Groups.generationOf(group) < spanOf(shard).oldest()
                        || (shard < shards.next() && !shards.has(shard)));
    }

    private Span spanOf(int shard) {
        return spans.getOrDefault(shard, Span.FOUNDING);
    }
}
