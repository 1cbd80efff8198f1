package io.tailwatch.region.tick;

import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathCount;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.Region;
import io.tailwatch.runtime.Loop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's region and the reads that feed it. All shards' replies are applied together or not at all, so the region always
 * holds one whole tick, and only if there is room for them. It is for the loop, while no job is changing the region.
 */
final class RegionFeed {
    private static final Logger LOG = LoggerFactory.getLogger(RegionFeed.class);

    private record Read(CompletableFuture<List<byte[]>> replies, BiConsumer<List<byte[]>, Workers> loader) {}

    /** What the replies come to, beside the region's room. */
    enum Fit {
        FITS,
        /** There is room, but a shard has more paths than it was allowed to send. */
        WITHHELD,
        /** A region never gives back the memory of paths that have left, so a new one may have room. */
        TOO_MANY_FOR_THIS_REGION,
        TOO_MANY
    }

    /** Each shard may send this many times its even part of the room, so replies are bounded before they are counted. */
    private static final int UNEVEN_SHARDS = 2;

    private final TickParts parts;
    private final Loop loop;
    private final Runnable onReplies;
    private @Nullable Region region;
    private @Nullable Read read;
    private volatile boolean misfit;
    /** Whether the last replies were too many. The next are then only counted at first. */
    private boolean crowded;

    private @Nullable CompletableFuture<?> rollCall;

    RegionFeed(TickParts parts, Loop loop, Runnable onReplies) {
        this.parts = parts;
        this.loop = loop;
        this.onReplies = onReplies;
    }

    Region region() {
        if (region == null) {
            region = new Region(
                    parts.roads(),
                    parts.window(),
                    parts.config().shards(),
                    parts.peers().self());
        }
        return region;
    }

    /**
     * Whether every shard has been able to answer since this server started. After a restart of all they replay their logs first, and whole
     * windows that were asked for meanwhile would be long out of date when the last came.
     */
    boolean shardsHaveStarted() {
        if (rollCall == null) {
            long closed = parts.clock().closed();
            rollCall = parts.askShards(shard -> parts.log().firstNotSilent(shard, Math.max(0, closed), closed));
            loop.when(rollCall, (_, _) -> onReplies.run());
        }
        return rollCall.isDone();
    }

    /** A shard's new generation knows nothing of the paths that the last one gave. */
    boolean canReach(long tick) {
        RegionView held = region == null ? null : region.held();
        return region == null
                || held == null
                || (region.canReach(tick)
                        && parts.control().clusterState().generations().lines().values().stream()
                                .allMatch(line -> line.at(tick).equals(line.at(held.tick()))));
    }

    void dropRegion() {
        region = null;
        misfit = false;
    }

    /** Asks for what the region lacks of that view, if anything. */
    void read(RegionView want) {
        read(want, crowded ? 0 : usualArrivals());
    }

    /** Asks again, after {@link Fit#WITHHELD}. */
    void readCounted(RegionView want) {
        read(want, Integer.MAX_VALUE);
    }

    private int usualArrivals() {
        return Math.clamp(
                UNEVEN_SHARDS * parts.pathRoom().getAsLong() / parts.config().shards(), 0, Integer.MAX_VALUE);
    }

    private void read(RegionView want, int arrivalsPerShard) {
        Region holder = region();
        holder.allowEachShard(arrivalsPerShard);
        if (holder.holds(want)) {
            start(CompletableFuture.completedFuture(List.of()), (_, _) -> {});
        } else {
            start(
                    parts.askShards(shard -> parts.log().readPaths(shard, want.tick(), holder.request(shard, want))),
                    (replies, workers) -> holder.load(want, replies.toArray(byte[][]::new), workers));
        }
    }

    /** Asks for those paths of a later view that are due to be fetched, if any. */
    void fetch(RegionView later, long heldTick) {
        Region holder = region();
        holder.allowEachShard(usualArrivals());
        List<Map.Entry<Integer, byte[]>> requests =
                List.copyOf(holder.fetchRequests(later).entrySet());
        start(
                parts.askShards(
                        IntStream.range(0, requests.size()),
                        i -> parts.log()
                                .readPaths(
                                        requests.get(i).getKey(),
                                        heldTick,
                                        requests.get(i).getValue())),
                (replies, workers) -> holder.fetch(
                        later,
                        IntStream.range(0, requests.size())
                                .boxed()
                                .collect(Collectors.toMap(i -> requests.get(i).getKey(), replies::get)),
                        workers));
    }

    private void start(CompletableFuture<List<byte[]>> replies, BiConsumer<List<byte[]>, Workers> loader) {
        read = new Read(replies, loader);
        loop.when(replies, (_, _) -> onReplies.run());
    }

    /** Whether a read or a fetch has begun, and has not been loaded or cancelled. */
    boolean isReading() {
        return read != null;
    }

    boolean hasReplies() {
        return read != null && read.replies.state() == Future.State.SUCCESS;
    }

    /** Call it once there are replies. Only those that fit may be loaded. */
    Fit weigh() {
        PathCount count = PathCount.of(Objects.requireNonNull(read).replies.resultNow());
        crowded = region().slotsWith(count.arrivals()) > parts.pathRoom().getAsLong();
        if (crowded) {
            return region().slotsWith(0) == 0 ? Fit.TOO_MANY : Fit.TOO_MANY_FOR_THIS_REGION;
        }
        return count.withheld() ? Fit.WITHHELD : Fit.FITS;
    }

    /** Whether the region cannot go on from what it holds. A read fails only if the held or the wanted tick has left the log. */
    boolean isStranded() {
        return misfit || (read != null && read.replies.isCompletedExceptionally());
    }

    /** What applies the replies, for a job that has the region to itself. */
    Consumer<Workers> takeLoad() {
        Read done = Objects.requireNonNull(read);
        read = null;
        return workers -> {
            try {
                done.loader.accept(done.replies.resultNow(), workers);
            } catch (PathRoster.MisfitException e) {
                LOG.warn("Reading this server's region again: {}", e.getMessage());
                misfit = true;
            }
        };
    }

    void cancel() {
        if (read != null) {
            read.replies.cancel(false);
            read = null;
        }
    }
}
