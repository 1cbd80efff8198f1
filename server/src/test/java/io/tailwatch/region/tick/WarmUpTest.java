package io.tailwatch.region.tick;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.paths.Window;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.runtime.Priority;
import io.tailwatch.runtime.ThreadPlatform;
import io.tailwatch.testkit.OddGraphs;
import io.tailwatch.testkit.SimulatedTime;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A warm-up that threw would keep a server from starting, whatever the graph and the window. */
class WarmUpTest {
    private final SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);

    private long warmUp(RoadIndex roads, int window) {
        CompletableFuture<Long> results =
                WarmUp.start(roads, new Window(window), time, CompletableFuture.completedFuture(null), () -> false);
        time.advance(Duration.ZERO);
        return results.resultNow();
    }

    @Test
    void makesWayForRealWork() {
        RoadIndex roads = RoadIndexes.build(CityGenerator.generate(3000, 1));
        CompletableFuture<Long> results =
                WarmUp.start(roads, new Window(60), time, CompletableFuture.completedFuture(null), () -> true);
        time.advance(Duration.ZERO);
        assertThat(results.resultNow()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 60})
    void matchesOnCitiesAndOddGraphs(int window) {
        assertThat(warmUp(RoadIndexes.build(CityGenerator.generate(3000, window)), window))
                .isPositive();
        assertThat(warmUp(RoadIndexes.build(OddGraphs.random(window, 1200)), window))
                .isPositive();
    }

    @Test
    void itWaitsUntilTheCoresAreFree() {
        RoadIndex roads = RoadIndexes.build(CityGenerator.generate(3000, 1));
        var coresAreFree = new CompletableFuture<Void>();
        CompletableFuture<Long> results = WarmUp.start(roads, new Window(7), time, coresAreFree, () -> false);
        time.advance(Duration.ZERO);
        assertThat(results).isNotDone();

        coresAreFree.complete(null);
        time.advance(Duration.ZERO);
        assertThat(results.resultNow()).isPositive();
    }

    @Test
    void itsSizeFollowsTheHeapAndNotALongWindow() {
        RoadIndex roads = RoadIndexes.build(CityGenerator.generate(3000, 1));
        long usual = warmUp(roads, 60);
        assertThat(warmUp(roads, 600)).isEqualTo(usual);
        SlowPlatform small = new SlowPlatform(time);
        small.heapBytes = 2 << 20;
        var results = WarmUp.start(roads, new Window(60), small, CompletableFuture.completedFuture(null), () -> false);
        time.advance(Duration.ZERO);
        assertThat(results.resultNow()).isBetween(1L, usual / 2);
    }

    @Test
    void itEndsInTimeOnSlowCores() {
        RoadIndex roads = RoadIndexes.build(CityGenerator.generate(3000, 1));
        SlowPlatform slow = new SlowPlatform(time);
        slow.jobTimes.put(Priority.WARM_UP, Duration.ofSeconds(1));
        var results = WarmUp.start(roads, new Window(60), slow, CompletableFuture.completedFuture(null), () -> false);
        time.advance(Duration.ofSeconds(1));
        assertThat(results.resultNow()).isBetween(1L, warmUp(roads, 60) / 2);
    }

    @Test
    void otherWorkDoesNotQueueBehindItOnOneCore() {
        RoadIndex roads = RoadIndexes.build(CityGenerator.generate(3000, 1));
        var begun = new CompletableFuture<Void>();
        var ends = new CompletableFuture<Boolean>();
        try (var platform = new ThreadPlatform(1)) {
            var _ = WarmUp.start(roads, new Window(60), platform, CompletableFuture.completedFuture(null), () -> {
                begun.complete(null);
                return ends.join();
            });
            try {
                assertThat(begun.thenRunAsync(() -> {}, platform.workers(Priority.BACKGROUND)))
                        .succeedsWithin(Duration.ofSeconds(30));
            } finally {
                ends.complete(true);
            }
        }
    }

    @Test
    void skipsASmallGraph() {
        assertThat(warmUp(RoadIndexes.build(OddGraphs.random(1, 80)), 60)).isZero();
    }
}
