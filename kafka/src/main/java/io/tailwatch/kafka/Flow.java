package io.tailwatch.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Decides when Connect next calls a sink task, and whether with records. Not thread-safe. */
final class Flow {
    private final SinkTaskContext context;

    /** Connect remembers a pause through a rebalance, so a partition that comes back must still be resumed. */
    private final Set<TopicPartition> paused = new HashSet<>();

    Flow(SinkTaskContext context) {
        this.context = context;
    }

    /** The timeout is Connect's only way to cut short its wait for records. */
    void callAgainWithin(Duration longest, boolean wantsRecords) {
        context.timeout(longest.toMillis());
        if (!wantsRecords) {
            paused.addAll(context.assignment());
            context.pause(context.assignment().toArray(TopicPartition[]::new));
        } else if (!paused.isEmpty()) {
            for (TopicPartition partition : context.assignment()) {
                if (paused.remove(partition)) {
                    context.resume(partition);
                }
            }
        }
    }
}
