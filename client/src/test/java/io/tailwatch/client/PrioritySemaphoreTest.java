package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class PrioritySemaphoreTest {
    private final PrioritySemaphore semaphore = new PrioritySemaphore(1);

    @Test
    void anOverdraftIsBoundedAndPaidBackFirst() throws InterruptedException {
        var one = new PrioritySemaphore(1);
        assertThat(one.enter(Duration.ZERO)).isTrue();
        assertThat(one.overdraw(1)).isTrue();
        assertThat(one.overdraw(1)).isFalse();
        one.leave();
        assertThat(one.enter(Duration.ZERO)).isFalse();
        one.leave();
        assertThat(one.enter(Duration.ZERO)).isTrue();
    }

    @Test
    void letsTheHighestRankInFirstAndOfEqualsTheNewest() throws InterruptedException {
        assertThat(semaphore.enter(Duration.ZERO)).isTrue();
        List<Integer> order = new CopyOnWriteArrayList<>();
        List<Thread> waiters = new ArrayList<>();
        long[] ranks = {5, 5, 3, 5, 4};
        for (int i = 0; i < ranks.length; i++) {
            int number = i;
            waiters.add(startWaiting(ranks[i], () -> order.add(number)));
        }
        semaphore.leave();
        for (Thread waiter : waiters) {
            waiter.join();
        }
        assertThat(order).containsExactly(3, 1, 0, 4, 2);
    }

    @Test
    void thoseWhoGiveUpTakeNoPlace() throws InterruptedException {
        assertThat(semaphore.enter(Duration.ZERO)).isTrue();
        assertThat(semaphore.enter(Duration.ZERO)).isFalse();
        Thread interrupted = startWaiting(0, () -> {});
        interrupted.interrupt();
        interrupted.join();
        semaphore.leave();
        assertThat(semaphore.enter(Duration.ZERO)).isTrue();
        assertThat(semaphore.enter(Duration.ZERO)).isFalse();
    }

    private Thread startWaiting(long rank, Runnable inside) {
        Thread thread = new Thread(() -> {
            try {
                if (semaphore.enter(rank, Duration.ofMinutes(1))) {
                    inside.run();
                    semaphore.leave();
                }
            } catch (InterruptedException stopped) {
                Thread.currentThread().interrupt();
            }
        });
        thread.start();
        while (thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
        }
        return thread;
    }
}
