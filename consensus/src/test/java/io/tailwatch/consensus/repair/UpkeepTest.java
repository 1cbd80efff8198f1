package io.tailwatch.consensus.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.repair.Upkeep.State;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpkeepTest {
    private final Upkeep upkeep = new Upkeep(1, 0);

    @Test
    void filesAreDamagedAfterThreeFailuresAndEachWaitDoubles() {
        upkeep.failed("cannot be loaded", "bad", true, 0);
        assertThat(upkeep.isDue(199)).isFalse();
        upkeep.failed("cannot be loaded", "bad", true, 200);
        assertThat(upkeep.state()).isEqualTo(State.RETRYING);
        assertThat(upkeep.isDue(599)).isFalse();
        assertThat(upkeep.isDue(600)).isTrue();
        upkeep.failed("cannot be loaded", "bad", true, 600);
        assertThat(upkeep.state()).isEqualTo(State.DAMAGED);
    }

    @Test
    void aReplicaIsDamagedOnlyIfItStopsWithoutGettingFurther() {
        for (int applied : new int[] {5, 6, 7, 7}) {
            runUntil(applied);
            assertThat(upkeep.state()).isEqualTo(State.RETRYING);
        }
        runUntil(7);
        assertThat(upkeep.state()).isEqualTo(State.DAMAGED);
    }

    @Test
    void filesAreNeverBlamedForTheDiskOrForLackOfRoom() {
        Set<State> seen = EnumSet.noneOf(State.class);
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            Upkeep files = new Upkeep(1, 0);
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
        upkeep.opened();
        upkeep.stoppedAt(applied, false);
        upkeep.closed();
        upkeep.failed("stopped", "bad", true, 0);
    }
}
