package io.tailwatch.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CommitSignalTest {
    @Test
    void signalsThatCameBeforeAWaitEndThatOneOnly() throws InterruptedException {
        var commits = new CommitSignal();
        commits.signal();
        commits.signal();

        assertThat(commits.await(100, TimeUnit.MILLISECONDS)).isTrue();
        assertThat(commits.await(100, TimeUnit.MILLISECONDS)).isFalse();
    }
}
