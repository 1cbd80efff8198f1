package io.tailwatch.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Engine;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RiderTest {
    private static final int WINDOW = 8;

    private final PathStore paths = new PathStore(WINDOW);
    private final Rider rider = new Rider(paths);

    @ParameterizedTest
    @ValueSource(longs = {5, 6})
    void aSlotsNextPathIsNotTheRidersWhoeverItIs(long nextVehicle) {
        int slot = start(0, 5, 100);
        var _ = rider.follow(slot, Rider.NO_POINTS, -1);
        paths.moveTo(1, Workers.INLINE);
        paths.remove(slot);
        var _ = paths.endLoad();
        paths.recycle();
        paths.recycle();

        assertThat(start(2, nextVehicle, 900)).isEqualTo(slot);
        assertThat(rider.isKnown()).isFalse();
        assertThat(rider.follow(slot, Rider.NO_POINTS, 0)).isFalse();
        assertThat(rider.isKnown()).isTrue();
    }

    @Test
    void aPathStaysItselfThroughSilencesAndRecyclings() {
        int slot = start(0, 5, 100);
        var _ = rider.follow(slot, Rider.NO_POINTS, -1);
        for (int tick = 1; tick <= 5; tick++) {
            paths.moveTo(tick, Workers.INLINE);
            paths.append(new int[] {slot}, new long[] {tick == 2 ? Point.of(1, 100) : Point.NONE}, 1);
            var _ = paths.endLoad();
            paths.recycle();
        }

        assertThat(paths.silentTicks(slot)).isEqualTo(3);
        assertThat(rider.follow(slot, Rider.NO_POINTS, 0)).isTrue();
        assertThat(rider.follow(Engine.ABSENT, paths.path(slot).points(), 5)).isTrue();
    }

    private int start(long tick, long vehicle, int offset) {
        long[] points = new long[WINDOW];
        Arrays.fill(points, Point.of(1, offset));
        paths.moveTo(tick, Workers.INLINE);
        int slot = paths.add(new VehiclePath(vehicle, points, 0));
        var _ = paths.endLoad();
        return slot;
    }
}
