package io.tailwatch.engine.prediction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Ordinary traffic that is taken for a hotspot costs several times what it would without one. */
class PackedPathsTest {
    private static final int WINDOW = 60;
    private static final int PATHS = 2000;
    private static final PackedPaths.Members NO_MEMBERS = (_, _) -> false;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void phonesThatJitterOverAFewEdgesFoundOneBeforeTheyFillTheWindow() {
        List<Integer> picked =
                pick((path, tick) -> tick < 15 || path % 10 == 0 ? 100 + path : random.nextInt(30), NO_MEMBERS);

        assertThat(picked).hasSize(PATHS / 10 * 9).noneMatch(path -> path % 10 == 0);
    }

    @Test
    void aBusyDistrictFoundsNone() {
        assertThat(pick((path, tick) -> (path + tick / 8) % (PATHS / 10), NO_MEMBERS))
                .isEmpty();
    }

    @Test
    void norDoPhonesThatFlickerToOnePoint() {
        assertThat(pick((path, _) -> random.nextInt(3) > 0 ? 0 : 100 + path, NO_MEMBERS))
                .isEmpty();
    }

    @Test
    void aFewJoinTheMembersButNoneThatOnlyDrivesThrough() {
        List<Integer> picked = pick(
                (path, tick) -> path < 20 || (path < 40 && tick == WINDOW / 2) ? 0 : 100 + path,
                (point, _) -> Point.edge(point) == 0);

        assertThat(picked).isEqualTo(IntStream.range(0, 20).boxed().toList());
    }

    private static List<Integer> pick(IntBinaryOperator edgeOfPathAndTick, PackedPaths.Members members) {
        PathStore paths = new PathStore(WINDOW);
        paths.moveTo(0, Workers.INLINE);
        for (int path = 0; path < PATHS; path++) {
            int own = path;
            long[] points = new long[WINDOW];
            Arrays.setAll(points, tick -> Point.of(edgeOfPathAndTick.applyAsInt(own, tick), 0));
            paths.add(new VehiclePath(path, points, 0));
        }
        return new PackedPaths(paths, paths.endLoad().toIntArray()).pick(members);
    }
}
