package io.tailwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ThreadLoopTest {
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final ThreadLoop loop = new ThreadLoop("tested");
    private final CompletableFuture<Throwable> uncaught = new CompletableFuture<>();

    @BeforeEach
    void hearOfBugs() {
        loop.execute(() -> Thread.currentThread().setUncaughtExceptionHandler((_, bug) -> uncaught.complete(bug)));
    }

    @AfterEach
    void close() {
        loop.close();
    }

    @Test
    void aTaskThatThrowsIsUncaughtAndTheLast() {
        RuntimeException bug = new IllegalStateException();
        AtomicBoolean wentOn = new AtomicBoolean();
        CompletableFuture<Thread> thread = new CompletableFuture<>();
        loop.execute(() -> {
            thread.complete(Thread.currentThread());
            loop.execute(() -> wentOn.set(true));
            throw bug;
        });

        assertThat(uncaught).succeedsWithin(PATIENCE).isSameAs(bug);
        assertThat(thread.thenApplyAsync(ThreadLoopTest::ends))
                .succeedsWithin(PATIENCE)
                .isEqualTo(true);
        assertThat(wentOn).isFalse();
    }

    @Test
    void soIsATimersError() {
        Error bug = new StackOverflowError();
        var _ = loop.every(Duration.ofMillis(1), () -> {
            throw bug;
        });

        assertThat(uncaught).succeedsWithin(PATIENCE).isSameAs(bug);
    }

    @Test
    void noFutureHidesABugInWhatFollowsIt() {
        RuntimeException bug = new IllegalStateException();
        loop.when(CompletableFuture.completedFuture(1), (_, _) -> {
            throw bug;
        });

        assertThat(uncaught).succeedsWithin(PATIENCE).isSameAs(bug);
    }

    private static boolean ends(Thread thread) {
        try {
            return thread.join(PATIENCE);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }
}
