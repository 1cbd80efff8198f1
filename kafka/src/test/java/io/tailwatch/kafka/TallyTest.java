package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;

class TallyTest {
    private final Settings settings =
            Records.settings(PositionsSink.definition(), Map.of("name", "a, b", "tailwatch.task", "2"));

    @Test
    void countsShowInJmxUntilTheTaskStops() throws JMException {
        ObjectName late = new ObjectName("tailwatch:type=records,connector=\"a, b\",task=2,outcome=late");
        try (Tally tally = new Tally(settings, null)) {
            tally.refuse(Records.of("{}"), "late", "");
            tally.count("late", 2);
            assertThat(ManagementFactory.getPlatformMBeanServer().getAttribute(late, "Count"))
                    .isEqualTo(3L);
        }
        assertThat(ManagementFactory.getPlatformMBeanServer().isRegistered(late))
                .isFalse();
    }

    @Test
    void deadLettersWithoutToleranceAreRefusedAtTheStart() {
        assertThatThrownBy(() -> new Tally(settings, (record, error) -> CompletableFuture.completedFuture(null)))
                .hasMessageContaining("errors.tolerance=all");
    }

    @Test
    void deadLettersWaitForSpareTimeButNotWithoutLimit() {
        List<String> reported = new ArrayList<>();
        Settings settings = Records.settings(PositionsSink.definition(), Map.of("errors.tolerance", "all"));
        try (Tally tally = new Tally(settings, (record, refusal) -> {
            reported.add(refusal.getMessage());
            return CompletableFuture.completedFuture(null);
        })) {
            SinkRecord record = Records.of("{}");
            for (int i = 0; i < Tally.MOST_LETTERS + 2; i++) {
                tally.refuse(record, "late", "by " + i);
            }
            tally.report(Duration.ZERO);
            assertThat(reported).containsExactly("late: by 0", "late: by 1");
            assertThat(tally.unreported().count()).isEqualTo(Tally.MOST_LETTERS);

            tally.report(Duration.ofDays(1));
            assertThat(reported).hasSize(Tally.MOST_LETTERS + 2);
            assertThat(tally.unreported()).isEmpty();
        }
    }
}
