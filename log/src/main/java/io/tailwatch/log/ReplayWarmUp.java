package io.tailwatch.log;

import io.tailwatch.paths.Scratch;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.ClusterConfig;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Saves made-up positions to a replica of its own while a server starts, so that the real ones meet compiled code. All
 * of a server's replicas replay their logs at once, which starves the compiler, and until it has caught up they share
 * its counters and run several times slower.
 */
public final class ReplayWarmUp {
    /** About as long as the real replicas take to open. */
    private static final Duration LONGEST = Duration.ofSeconds(3);

    /** A small graph carries little traffic. The city's makes this a second's work for compiled code. */
    private static final int POSITIONS_PER_NODE = 20;

    private static final int VEHICLES = 6000;
    private static final int BATCH = 600;

    /** Enough for ticks to expire with any usual window, after which a new replica grows from nothing again. */
    private static final int TICKS = 300;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ShardMachine machine;
    private final int edges;
    private long index;

    private ReplayWarmUp(ClusterConfig config, RoadIndex roads, Platform platform) {
        machine = new ShardMachine(config, roads.plane(), Scratch.NONE, platform, () -> {});
        edges = roads.graph().edgeCount();
    }

    public static void start(ClusterConfig config, RoadIndex roads, Platform platform) {
        long ticks = (long) roads.graph().nodeCount() * POSITIONS_PER_NODE / VEHICLES;
        long end = platform.nanos() + LONGEST.toNanos();
        platform.workers(Priority.LIVE).execute(() -> {
            for (long first = 0; first + TICKS <= ticks && platform.nanos() - end < 0; first += TICKS) {
                var replica = new ReplayWarmUp(config, roads, platform);
                for (long tick = first; tick < first + TICKS && platform.nanos() - end < 0; tick++) {
                    replica.play(tick);
                }
            }
        });
    }

    /** Every usual branch must be taken here, or the first real entry to take it would undo the compiling. */
    private void play(long tick) {
        apply(new Entry(tick - 1, tick - 1, List.of()).write());
        for (int first = 0; first < VEHICLES; first += 2 * BATCH) {
            var batches = new ArrayList<PackedPositions>();
            batches.add(machine.shorten(batch(tick, first)));
            batches.add(machine.shorten(batch(tick + random.nextInt(2), first + BATCH)));
            apply(new Entry(tick - 1, tick - 1, batches).write());
        }
    }

    private void apply(byte[] entry) {
        machine.apply(++index, ByteBuffer.wrap(entry).asReadOnlyBuffer());
    }

    private PackedPositions batch(long tick, int firstVehicle) {
        int count = BATCH - random.nextInt(10);
        long[] vehicles = new long[count];
        long[] points = new long[count];
        for (int i = 0; i < count; i++) {
            long vehicle = random.nextInt(100) == 0 ? random.nextLong(VEHICLES + 10 * tick) : firstVehicle + i;
            vehicles[i] = (vehicle * 0x9E3779B97F4A7C15L) & Long.MAX_VALUE;
            points[i] = Point.of(random.nextInt(edges), random.nextInt(4000));
        }
        return PackedPositions.pack(tick, vehicles, points, count);
    }
}
