package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.paths.handoff.Census;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices a region that has no room for its paths, and shares all paths out afresh by their count. Such a region holds
 * nothing and so reports nothing, which is why the shards are asked.
 */
final class Overflow {
    /** While the servers that are up cannot hold the paths between them, they are counted again this often. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Liveness liveness;
    private final TickClock clock;
    private final LongFunction<CompletableFuture<Census>> countPaths;
    private @Nullable CompletableFuture<Census> counting;
    private long nextCountNanos = Long.MIN_VALUE;

    Overflow(Liveness liveness, TickClock clock, LongFunction<CompletableFuture<Census>> countPaths) {
        this.liveness = liveness;
        this.clock = clock;
        this.countPaths = countPaths;
    }

    /** What draws a map that fits, once one is needed and the paths have been counted. It never waits, as a recovery may be next. */
    Optional<Supplier<RegionMap>> relief(ClusterState state, int[] up, long nowNanos) {
        OptionalLong tick = refusedTick(state, up);
        CompletableFuture<Census> census = counting;
        if (census == null) {
            if (tick.isPresent() && nowNanos >= nextCountNanos) {
                nextCountNanos = nowNanos + PAUSE.toNanos();
                counting = countPaths.apply(tick.getAsLong());
            }
            return Optional.empty();
        }
        if (tick.isPresent() && !census.isDone()) {
            return Optional.empty();
        }
        counting = null;
        census.cancel(false);
        if (tick.isEmpty() || census.isCompletedExceptionally()) {
            return Optional.empty();
        }
        SortedMap<Integer, Long> rooms = rooms(up);
        Census counted = census.resultNow();
        return !rooms.isEmpty()
                        && counted.paths()
                                <= rooms.values().stream()
                                        .mapToLong(Long::longValue)
                                        .sum()
                ? Optional.of(() -> counted.sharedBy(rooms))
                : Optional.empty();
    }

    /** On the manual clock a new map takes all regions back to the first unfinished tick, so it must be drawn for that one. */
    private OptionalLong refusedTick(ClusterState state, int[] up) {
        return Arrays.stream(up)
                .mapToObj(server -> RegionRoom.of(liveness, server))
                .flatMap(Optional::stream)
                .filter(room -> room.isFull() && !state.isSuperseded(room.refusedMap()))
                .mapToLong(RegionRoom::refusedTick)
                .filter(tick -> !clock.manual() || tick <= state.firstUnfinished())
                .max();
    }

    /** A server that is still warming up counts too: late results are better than none. */
    private SortedMap<Integer, Long> rooms(int[] up) {
        SortedMap<Integer, Long> rooms = new TreeMap<>();
        Arrays.stream(up)
                .filter(server -> !Drain.of(liveness, server).givesUp(Drain.Work.REGION))
                .forEach(server -> RegionRoom.of(liveness, server).ifPresent(room -> rooms.put(server, room.paths())));
        return rooms;
    }
}
