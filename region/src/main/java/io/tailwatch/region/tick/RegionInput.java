package io.tailwatch.region.tick;

import io.tailwatch.log.Layout;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathCount;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.InheritedPaths;
import io.tailwatch.region.Region;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.TickTrace.Step;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's region and the reads that feed it. The shards' replies are applied together or not at all, so the region always
 * holds one tick, and only if there is room for them. An absent shard is left out. It is for the loop, while no job is changing the region.
 */
final class RegionInput {
    private static final Logger LOG = LoggerFactory.getLogger(RegionInput.class);

    private record Read(
            long tick, Layout layout, ShardReads shards, BiConsumer<Map<Integer, byte[]>, Workers> loader) {}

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
    private final AbsentShards absentShards;
    private final InheritedPathReads inheritedReads;
    private final Runnable onReplies;
    /** Of the paths that the region holds. The region knows a shard by its index in that. */
    private Layout layout;

    private @Nullable Region region;
    private @Nullable Read read;
    private volatile boolean misfit;
    private long fetchingTick = Long.MIN_VALUE;
    private long fetchEndMillis;
    /** Whether the last replies were too many. The next are then only counted at first. */
    private boolean crowded;

    RegionInput(TickParts parts, Loop loop, Runnable onReplies) {
        this.parts = parts;
        this.onReplies = () -> loop.execute(onReplies);
        absentShards = new AbsentShards(parts.log(), this.onReplies);
        inheritedReads = new InheritedPathReads(parts.log());
        layout = Layout.founding(parts.config().shards());
    }

    Region region() {
        if (region == null) {
            region = new Region(
                    parts.roads(), parts.window(), layout.count(), parts.peers().self());
        }
        return region;
    }

    boolean canReach(long tick) {
        return region == null || region.canReach(tick);
    }

    void dropRegion() {
        region = null;
        inheritedReads.cancel();
        misfit = false;
    }

    /** Asks for what the region lacks of that view, if anything. */
    void read(RegionView want) {
        mark(Step.START, want);
        region().takeInheritedPaths(want.map())
                .forEach(inheritance -> inheritedReads.ask(layout.firstShard(), inheritance, usualArrivals()));
        read(want, crowded ? 0 : usualArrivals());
    }

    /** Asks again, after {@link Fit#WITHHELD}. */
    void readCounted(RegionView want) {
        read(want, Integer.MAX_VALUE);
    }

    /** No result waits for a server that the map leaves out. */
    private void mark(Step step, RegionView view) {
        if (view.map().includes(parts.peers().self())) {
            parts.platform().trace().mark(step, view.tick());
        }
    }

    private int usualArrivals() {
        return Math.clamp(UNEVEN_SHARDS * parts.pathRoom().getAsLong() / layout.count(), 0, Integer.MAX_VALUE);
    }

    private void read(RegionView want, int arrivalsPerShard) {
        Region holder = region();
        holder.allowEachShard(arrivalsPerShard);
        if (holder.holds(want)) {
            start(want.tick(), layout, List.of(), shard -> holder.request(shard, want), () -> false, (_, _) -> {});
            return;
        }
        Layout wanted = parts.layoutAt(want.tick());
        boolean reshards = isNew(wanted);
        List<Integer> allShards = IntStream.range(0, wanted.count()).boxed().toList();
        IntFunction<byte[]> requestOf =
                shard -> reshards ? holder.requestAfterResharding(want) : holder.request(shard, want);
        start(want.tick(), wanted, allShards, requestOf, () -> false, (replies, workers) -> {
            if (reshards) {
                holder.reshard(wanted.count());
            }
            holder.load(
                    want,
                    allShards.stream()
                            .map(shard -> replies.getOrDefault(shard, PathRoster.LEFT_OUT))
                            .toArray(byte[][]::new),
                    workers);
            mark(Step.LOAD, want);
        });
    }

    private boolean isNew(Layout other) {
        return other.firstShard() != layout.firstShard();
    }

    /** Asks for those paths of a later view that are due to be fetched, if any. A slow shard must not cost every region its plan, so it is left for a later pause while there is one. */
    void fetch(RegionView later, long heldTick) {
        Region holder = region();
        holder.allowEachShard(usualArrivals());
        Map<Integer, byte[]> requests = holder.fetchRequests(later);
        if (fetchingTick != heldTick) {
            fetchingTick = heldTick;
            fetchEndMillis = parts.timing().fetchEndMillis(parts.clock().millisSinceClose(heldTick));
        }
        start(
                heldTick,
                layout,
                requests.keySet(),
                shard -> Objects.requireNonNull(requests.get(shard)),
                () -> later.tick() > heldTick + 1 && parts.clock().millisSinceClose(heldTick) > fetchEndMillis,
                (replies, workers) -> holder.fetch(later, replies, workers));
    }

    private void start(
            long tick,
            Layout of,
            Collection<Integer> shards,
            IntFunction<byte[]> requestOf,
            BooleanSupplier isOverdue,
            BiConsumer<Map<Integer, byte[]>, Workers> loader) {
        cancel();
        var reads = new ShardReads(
                shards,
                shard -> parts.log().readPaths(of.firstShard() + shard, tick, requestOf.apply(shard)),
                shard -> absentShards.includes(of.firstShard() + shard, tick)
                        || hasNewGeneration(of, shard, tick)
                        || isOverdue.getAsBoolean(),
                onReplies);
        read = new Read(tick, of, reads, loader);
    }

    /** It knows nothing of the paths that the last one gave. So one load drops those, and the next reads it from nothing. */
    private boolean hasNewGeneration(Layout of, int shard, long tick) {
        ShardLine line = parts.control().clusterState().generations().of(of.firstShard() + shard);
        return region().heldTickOf(isNew(of) ? 0 : shard).stream()
                .anyMatch(held -> !line.at(held).equals(line.at(tick)));
    }

    /** Whether a read or a fetch has begun, and has not been loaded or cancelled. */
    boolean isReading() {
        return read != null;
    }

    /** Only a shard's reply or the clock can show that the tick has closed. */
    boolean hasReplies() {
        if (read == null) {
            return false;
        }
        read.shards.review();
        return read.shards.haveReplied()
                && (!read.shards.leaveAllOut() || parts.clock().closed() >= read.tick);
    }

    /** Call it once there are replies. Only those that fit may be loaded. */
    Fit weigh() {
        PathCount count =
                PathCount.of(Objects.requireNonNull(read).shards.replies().values());
        crowded = region().slotsWith(count.arrivals()) > parts.pathRoom().getAsLong();
        if (crowded) {
            return region().slotsWith(0) == 0 ? Fit.TOO_MANY : Fit.TOO_MANY_FOR_THIS_REGION;
        }
        return count.withheld() ? Fit.WITHHELD : Fit.FITS;
    }

    /** Whether the region cannot go on from what it holds. A read fails only if the held or the wanted tick has left the log. */
    boolean isStranded() {
        return misfit || (read != null && read.shards.haveFailed());
    }

    /** What applies the replies, for a job that has the region to itself. */
    Consumer<Workers> takeLoad() {
        Read done = Objects.requireNonNull(read);
        Map<Integer, byte[]> replies = done.shards.replies();
        read = null;
        Region holder = region();
        if (isNew(done.layout)) {
            layout = done.layout;
            inheritedReads.cancel();
        }
        Map<InheritedPaths, byte[]> inherited = inheritedReads.take(
                done.tick,
                paths -> holder.slotsWith(paths + PathCount.of(replies.values()).arrivals())
                        <= parts.pathRoom().getAsLong());
        return workers -> {
            try {
                done.loader.accept(replies, workers);
                inherited.forEach((inheritance, reply) -> holder.inherit(inheritance, reply, workers));
            } catch (PathRoster.MisfitException e) {
                LOG.warn("Reading this server's region again: {}", e.getMessage());
                misfit = true;
            }
        };
    }

    void cancel() {
        if (read != null) {
            read.shards.cancel();
            read = null;
        }
    }
}
