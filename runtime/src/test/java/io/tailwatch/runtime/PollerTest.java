package io.tailwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PollerTest {
    private record Task(long atMillis, Runnable work) {}

    private final List<Task> tasks = new ArrayList<>();
    private final List<Long> steps = new ArrayList<>();
    private long now;
    private long restUntil = Long.MAX_VALUE;
    private final Poller poller = new Poller(
            new SteppedLoop(),
            () -> TimeUnit.MILLISECONDS.toNanos(now),
            Duration.ofMillis(20),
            () -> steps.add(now),
            () -> restUntil - now);

    @BeforeEach
    void startAndSettle() {
        poller.alert();
        stepsUntil(2_000);
    }

    @Test
    void withNothingToWaitForItStepsFourTimesASecond() {
        assertThat(stepsUntil(3_000)).containsExactly(2_250L, 2_500L, 2_750L, 3_000L);
    }

    @Test
    void newsIsActedOnAtOnceAndFollowedUpForAWhile() {
        stepsUntil(2_100);
        poller.alert();
        poller.alert();
        assertThat(stepsUntil(4_400))
                .startsWith(2_100L, 2_120L)
                .endsWith(4_100L, 4_350L)
                .hasSize(102);
    }

    @Test
    void aRestEndsAtTheTimeThatWasNamed() {
        restUntil = 2_330;
        assertThat(stepsUntil(2_370)).containsExactly(2_250L, 2_330L, 2_350L, 2_370L);
    }

    @Test
    void aReviewBringsTheNextStepForwardAndNeverPutsItOff() {
        stepsUntil(2_100);
        poller.review();
        assertThat(stepsUntil(2_260)).containsExactly(2_250L);

        restUntil = 0;
        poller.review();
        stepsUntil(2_275);
        poller.review();
        assertThat(stepsUntil(2_300)).containsExactly(2_280L, 2_300L);
    }

    private List<Long> stepsUntil(long end) {
        steps.clear();
        while (true) {
            tasks.sort(Comparator.comparingLong(Task::atMillis));
            if (tasks.getFirst().atMillis > end) {
                now = end;
                return steps;
            }
            Task next = tasks.removeFirst();
            now = next.atMillis;
            next.work.run();
        }
    }

    private final class SteppedLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            after(Duration.ZERO, task);
        }

        @Override
        public Timer after(Duration delay, Runnable work) {
            var task = new Task(now + delay.toMillis(), work);
            tasks.add(task);
            return () -> tasks.remove(task);
        }

        @Override
        public Timer every(Duration pause, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(1);
        }
    }
}
