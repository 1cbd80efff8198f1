package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.CaseRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveClockTest extends ArchiverFixture {
    @Test
    void itKnowsTheTimeOnlyWhileItsClockAgreesWithTheClusters() throws Exception {
        atAddress = null;
        nowMillis = 20_000;
        start();
        awaitSaying("Waiting for");
        assertThat(archiver.knowsTime()).isFalse();

        first.closed = 20;
        atAddress = first;
        awaitArchived(1, 20);
        assertThat(archiver.knowsTime()).isTrue();

        for (int days : new int[] {31, -31}) {
            nowMillis = Duration.ofDays(days).toMillis();
            assertThat(archiver.knowsTime()).isFalse();
        }
    }

    /** The first has ticks of a second, through second 300. The second has ticks of four, from second 400 to 680. */
    private long restoreWithLongerTicks() throws Exception {
        kept = Duration.ofDays(1);
        start();
        closeAndAwait(first, 1, 300);
        awaitSaying("Archived through");
        MockCluster restored = successor(town, WINDOW, 100, 100);
        restored.tickMs = 4000;
        long restoredNanos = System.nanoTime();
        atAddress = restored;
        closeAndAwait(restored, 2, 170);
        return restoredNanos;
    }

    @Test
    void ticksOfAHistoryWithLowerNumbersEndItsSilence() throws Exception {
        long restoredNanos = restoreWithLongerTicks();

        assertThat(archiver.progress().silentSeconds()).isLessThan((System.nanoTime() - restoredNanos) / 1e9);
        assertThat(said).filteredOn(line -> line.startsWith("Archived through")).hasSize(6);
    }

    @Test
    void aTimeIsReadInTheTicksOfTheHistoryThatServedIt() throws Exception {
        restoreWithLongerTicks();

        assertThat(ticksOfSeconds(20, 40)).containsExactly(20L, 40L);
        assertThat(ticksOfSeconds(600, 640)).containsExactly(150L, 160L);
        assertThatThrownBy(() -> ticksOfSeconds(20, 640)).hasMessageContaining("1970-01-01T00:06:40Z");
    }

    private List<Long> ticksOfSeconds(long from, long until) throws IOException {
        String first = Instant.ofEpochSecond(from).toString();
        String last = Instant.ofEpochSecond(until).toString();
        var ticks = AskedTicks.of(archive, new CaseRequest("7", null, null, null, List.of(), first, last, null, false));
        return List.of(ticks.from(), ticks.until());
    }
}
