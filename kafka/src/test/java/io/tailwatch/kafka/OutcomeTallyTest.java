package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.Map;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;

class OutcomeTallyTest {
    private final Settings settings =
            Records.settings(PositionsSink.definition(), Map.of("name", "a, b", "tailwatch.task", "2"));

    @Test
    void countsShowInJmxUntilTheTaskStops() throws JMException {
        ObjectName late = new ObjectName("tailwatch:type=records,connector=\"a, b\",task=2,outcome=late");
        try (OutcomeTally tally = new OutcomeTally(settings, letter -> {})) {
            tally.refuse(Records.of("{}"), "late", "");
            tally.count("late", 2);
            assertThat(ManagementFactory.getPlatformMBeanServer().getAttribute(late, "Count"))
                    .isEqualTo(3L);
        }
        assertThat(ManagementFactory.getPlatformMBeanServer().isRegistered(late))
                .isFalse();
    }
}
