package io.tailwatch.consensus.placement;

import io.tailwatch.consensus.Groups;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The generations that the control log keeps, as far as this server has heard. Immutable.
 *
 * @param spans by shard
 */
public record KeptGroups(List<Span> spans) {
    record Span(int oldest, int newest) {
        Span with(int generation) {
            return new Span(Math.min(oldest, generation), Math.max(newest, generation));
        }
    }

    static KeptGroups atFounding(int shards) {
        return new KeptGroups(
                IntStream.range(0, shards).mapToObj(_ -> new Span(0, 0)).toList());
    }

    /** Neither end of a span ever falls, so no news that comes late brings a group back. */
    KeptGroups after(Collection<Integer> named) {
        Span[] heard = new Span[spans.size()];
        for (int group : named) {
            int shard = Groups.shardOf(group);
            int generation = Groups.generationOf(group);
            heard[shard] = heard[shard] == null ? new Span(generation, generation) : heard[shard].with(generation);
        }
        return new KeptGroups(IntStream.range(0, spans.size())
                .mapToObj(shard -> heard[shard] == null
                        ? spans.get(shard)
                        : new Span(
                                Math.max(spans.get(shard).oldest(), heard[shard].oldest()),
                                Math.max(spans.get(shard).newest(), heard[shard].newest())))
                .toList());
    }

    public int newestOf(int shard) {
        return Groups.of(shard, spans.get(shard).newest());
    }

    /** The control group, and each shard's newest. */
    public List<Integer> current() {
        return Stream.concat(
                        Stream.of(Groups.CONTROL),
                        IntStream.range(0, spans.size()).mapToObj(this::newestOf))
                .toList();
    }

    /** The same with the generations before those. */
    List<Integer> all() {
        Stream<Integer> ofShards = IntStream.range(0, spans.size())
                .flatMap(shard -> IntStream.rangeClosed(
                                spans.get(shard).oldest(), spans.get(shard).newest())
                        .map(generation -> Groups.of(shard, generation)))
                .boxed();
        return Stream.concat(Stream.of(Groups.CONTROL), ofShards).toList();
    }

    public boolean isSucceeded(int group) {
        return group != Groups.CONTROL
                && Groups.generationOf(group) < spanOf(group).newest();
    }

    public boolean isForgotten(int group) {
        return group != Groups.CONTROL
                && Groups.generationOf(group) < spanOf(group).oldest();
    }

    private Span spanOf(int group) {
        return spans.get(Groups.shardOf(group));
    }
}
