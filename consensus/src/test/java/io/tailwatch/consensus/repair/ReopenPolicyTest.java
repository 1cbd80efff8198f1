package io.tailwatch.consensus.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.repair.ReopenPolicy.State;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReopenPolicyTest {
    private final ReopenPolicy reopenPolicy = new ReopenPolicy(1, 0);

    @Test
    void filesAreDamagedAfterThreeFailuresAndEachWaitDoubles() {
        reopenPolicy.failed("cannot be loaded", "bad", true, 0);
        assertThat(reopenPolicy.isDue(199)).isFalse();
        reopenPolicy.failed("cannot be loaded", "bad", true, 200);
        assertThat(reopenPolicy.state()).isEqualTo(State.RETRYING);
        assertThat(reopenPolicy.isDue(599)).isFalse();
        assertThat(reopenPolicy.isDue(600)).isTrue();
        reopenPolicy.failed("cannot be loaded", "bad", true, 600);
        assertThat(reopenPolicy.state()).isEqualTo(State.DAMAGED);
    }

    @Test
    void aReplicaIsDamagedOnlyIfItStopsWithoutGettingFurther() {
        for (int applied : new int[] {5, 6, 7, 7}) {
            runUntil(applied);
            assertThat(reopenPolicy.state()).isEqualTo(State.RETRYING);
        }
        runUntil(7);
        assertThat(reopenPolicy.state()).isEqualTo(State.DAMAGED);
    }

    @Test
    void filesAreNeverBlamedForTheDiskOrForLackOfRoom() {
        Set<State> seen = EnumSet.noneOf(State.class);
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            ReopenPolicy files = new ReopenPolicy(1, 0);
            long diskFailedAt = -10_000;
            int failuresSinceDisk = 0;
            for (long now = 0; now < 200_000; now += random.nextInt(3_000)) {
                if (files.state() == State.OPEN) {
                    files.stoppedAt(random.nextInt(5), random.nextInt(9) == 0);
                    files.closed();
                } else if (files.state() == State.NO_FILES) {
                    files.installing();
                    files.installed();
                }
                seen.add(files.state());
                switch (random.nextInt(12)) {
                    case 0, 1 -> files.opened();
                    case 2 -> files.emptied();
                    case 3 -> {
                        files.diskIsFull(now);
                        failuresSinceDisk = 0;
                    }
                    case 4 -> {
                        files.diskFailed("EIO", now);
                        diskFailedAt = now;
                        failuresSinceDisk = 0;
                    }
                    default -> {
                        boolean blamesFiles = random.nextBoolean();
                        files.failed("stopped", "bad", blamesFiles, now);
                        failuresSinceDisk += now - diskFailedAt >= 10_000 ? 1 : 0;
                        assertThat(files.state() != State.DAMAGED || (blamesFiles && failuresSinceDisk >= 3))
                                .as("seed %d", seed)
                                .isTrue();
                    }
                }
                seen.add(files.state());
                assertThat(files.isDue(now + 10_000)).isTrue();
                assertThat(files.trouble().isEmpty())
                        .isEqualTo(files.state() == State.OPEN || files.state() == State.NO_FILES);
            }
        }
        assertThat(seen).containsExactly(State.values());
    }

    private void runUntil(int applied) {
        reopenPolicy.opened();
        reopenPolicy.stoppedAt(applied, false);
        reopenPolicy.closed();
        reopenPolicy.failed("stopped", "bad", true, 0);
    }
}
