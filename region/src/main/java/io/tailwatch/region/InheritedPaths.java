package io.tailwatch.region;

import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.handoff.PathSink;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * This region's part of the {@link RetainedPaths} that were lost with other servers. Any replica that is left can give them, since it
 * needs no leader for a tick that it has seen sealed.
 */
public final class InheritedPaths {
    private final int shard;
    private final PathKeys keys;
    private final RegionView lastRead;
    private final RegionView asked;
    private final PathRoster roster;

    InheritedPaths(int shard, PathKeys keys, RegionView lastRead, RegionMap heirs, int server) {
        this.shard = shard;
        this.keys = keys;
        this.lastRead = lastRead;
        // The leader may have died before it told the others of its last seal.
        long tick = Math.max(0, lastRead.tick() - 1);
        asked = new RegionView(tick, keys.window().epochOf(tick), heirs);
        roster = new PathRoster(keys.window(), 1, server);
    }

    public int shard() {
        return shard;
    }

    public long tick() {
        return asked.tick();
    }

    public byte[] request(int mostPaths) {
        roster.allowEachShard(mostPaths);
        return roster.request(0, asked);
    }

    /** Those that are still live at a later tick, having been silent since. */
    List<VehiclePath> pathsAt(long tick, byte[] reply) {
        List<VehiclePath> paths = new ArrayList<>();
        PathSink sink = new PathSink() {
            private int slots;

            @Override
            public int add(VehiclePath path) {
                if (path.silentTicks() + tick - tick() < path.points().length && hasLostItsHolder(path)) {
                    paths.add(silentUntil(tick, path));
                }
                return slots++;
            }

            @Override
            public void remove(int slot) {}

            @Override
            public void append(int[] slots, long[] points, int count) {}
        };
        roster.apply(asked, new byte[][] {reply}, sink, Workers.INLINE);
        return paths;
    }

    private boolean hasLostItsHolder(VehiclePath path) {
        long centre = keys.centre(silentUntil(lastRead.tick(), path).points(), lastRead.tick(), lastRead.epoch());
        return !asked.map().includes(lastRead.map().owner(keys.key(centre), path.vehicle()));
    }

    private VehiclePath silentUntil(long tick, VehiclePath path) {
        int passed = (int) (tick - tick());
        long[] points = new long[path.points().length];
        Arrays.setAll(points, i -> path.points()[Math.min(i + passed, points.length - 1)]);
        return new VehiclePath(path.vehicle(), points, path.silentTicks() + passed);
    }
}
