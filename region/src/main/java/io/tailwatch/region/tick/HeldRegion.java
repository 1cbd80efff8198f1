package io.tailwatch.region.tick;

import io.tailwatch.control.ControlView;
import io.tailwatch.control.QuerySet;
import io.tailwatch.paths.RegionView;
import io.tailwatch.paths.Workers;
import io.tailwatch.region.Region;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Priority;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A run's region and the reads that feed it. All shards' replies are applied together or not at all, so the region always
 * holds one whole tick. It is for the loop while no job is changing the region, except where a method says otherwise.
 */
final class HeldRegion {
    private final TickParts parts;
    private final Priority readPriority;
    private final Loop loop;
    private final Runnable onReplies;
    private final Region region;
    private @Nullable ShardReads<byte[]> reads;
    private @Nullable RegionView wanted;
    private QuerySet queries = QuerySet.EMPTY;

    HeldRegion(TickParts parts, Priority priority, Loop loop, Runnable onReplies) {
        this.parts = parts;
        this.loop = loop;
        readPriority = priority == Priority.MATCHING ? Priority.LIVE : priority;
        this.onReplies = onReplies;
        region = new Region(
                parts.roads(),
                parts.window(),
                parts.config().shards(),
                parts.peers().self(),
                loop.random().nextLong(Long.MAX_VALUE));
    }

    Region region() {
        return region;
    }

    /** Asks for what the region lacks of that holding, if anything.   */
    void read(RegionView want) {
        wanted = want;
        int shards = holds(want) ? 0 : parts.config().shards();
        await(new ShardReads<>(
                IntStream.range(0, shards),
                shard -> parts.log().readPaths(shard, want.tick(), region.request(shard, want), readPriority)));
    }

    /** The replies to the last read, once all have come. They are given only once. Throws if the read failed. */
    byte @Nullable [][] takeReplies() {
        if (reads == null || !reads.ended()) {
            return null;
        }
        List<byte[]> replies = reads.replies();
        reads = null;
        return replies.toArray(byte[][]::new);
    }

    void cancelRead() {
        if (reads != null) {
            reads.cancel();
            reads = null;
        }
    }

    /** Applies the replies to the last {@link #read}. For a job that has the region to itself. */
    void load(byte[][] replies, Workers workers) {
        RegionView want = Objects.requireNonNull(wanted);
        if (!holds(want)) {
            region.load(want, replies, workers);
        }
    }

    /** For one job at a time: the queries of a tick that is fixed, or else the last ones given. */
    QuerySet queriesAt(long tick) {
        ControlView control = parts.control();
        if (tick <= control.closed()) {
            queries = control.querySetAt(tick);
        }
        return queries;
    }

    boolean holds(RegionView want) {
        RegionView held = region.held();
        return held != null
                && held.tick() == want.tick()
                && held.epoch() == want.epoch()
                && held.map().number() == want.map().number();
    }

    private void await(ShardReads<byte[]> asked) {
        reads = asked;
        asked.whenEnded(loop, onReplies);
    }
}
