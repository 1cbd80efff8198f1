package io.tailwatch.engine.forest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedJobTest {
    /** Each round's three tasks end only together, so all three threads must take one. */
    @Test
    void everyThreadWorksAndNoneLeavesBeforeTheEnd() {
        SharedJob job = new SharedJob();
        Phaser together = new Phaser(3);
        AtomicInteger done = new AtomicInteger();
        try (var threads = Executors.newFixedThreadPool(3)) {
            List<CompletableFuture<Integer>> seen = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> {
                                job.join(workers -> {
                                    for (int round = 0; round < 50; round++) {
                                        workers.run(3, _ -> {
                                            together.arriveAndAwaitAdvance();
                                            done.incrementAndGet();
                                        });
                                    }
                                });
                                return done.get();
                            },
                            threads))
                    .limit(3)
                    .toList();
            assertThat(seen.stream().map(CompletableFuture::join)).containsExactly(150, 150, 150);
        }
    }

    @Test
    void aFailedTaskFailsEveryThread() {
        SharedJob job = new SharedJob();
        for (int thread = 0; thread < 2; thread++) {
            assertThatThrownBy(() -> job.join(workers -> workers.run(2, _ -> {
                        throw new IllegalStateException("broken");
                    })))
                    .hasRootCauseMessage("broken");
        }
    }
}
