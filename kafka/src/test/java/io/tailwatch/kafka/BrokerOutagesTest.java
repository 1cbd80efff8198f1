package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BrokerOutagesTest {
    /** The broker stands still for 25 s, twice, 7 s apart. The task reads 7,000 records a second, of 1,000 devices. */
    @Test
    @Timeout(120)
    void whatAProducerBufferedDoesNotMakeATaskLookSlow() throws Exception {
        try (StubCluster cluster = new StubCluster(1000, 3000)) {
            Settings settings = cluster.settings(PositionsSink.definition(), Map.of());
            try (TailwatchClient client = settings.newClient();
                    OutcomeTally tally = new OutcomeTally(settings, letter -> {});
                    Ends ends = new Ends()) {
                TopicPartition partition = StubWorker.partition(0);
                ends.watch(List.of(partition));
                List<Long> seeks = new ArrayList<>();
                Shipments shipments = new Shipments(client, tally, null);
                BacklogSkipper skipper = new BacklogSkipper(
                        ends, new ReplayBacklog((sought, to) -> seeks.add(to), tally), shipments::timelySurplus);
                Duration tick = Duration.ofSeconds(1);
                for (long back : new long[] {25, 57}) {
                    LongStream.rangeClosed(back, back + 3)
                            .forEach(second -> ends.note(Map.of(partition, 1000 * second), second * tick.toNanos()));
                    cluster.lastClosedTick = millis -> back - 1;
                    shipAt(cluster.schedule, back + 3, shipments, skipper, back - 25, back - 4);
                    SinkRecord last = new SinkRecord("topic", 0, null, null, null, "{}", 1000 * (back - 4) - 1);
                    skipper.skipIfBehind(last, (back + 3) * tick.toNanos(), tick.multipliedBy(3), tick);
                    for (long second = back + 3; second <= back + 7; second++) {
                        shipAt(
                                cluster.schedule,
                                second,
                                shipments,
                                skipper,
                                second == back + 3 ? back : second - 1,
                                second);
                    }
                }
                // Each is one short of the first record of an open tick.
                assertThat(seeks).containsExactly(24_999L, 56_999L);
            }
        }
    }

    private static void shipAt(
            Schedule schedule, long second, Shipments shipments, BacklogSkipper skipper, long fromTick, long toTick)
            throws InterruptedException {
        long now = 1000 * second;
        for (long tick = fromTick; tick < toTick; tick++) {
            for (int vehicle = 0; vehicle < 1000; vehicle++) {
                SinkRecord record = new SinkRecord("topic", 0, null, null, null, "{}", 1000 * tick + vehicle);
                shipments.add(
                        tick,
                        new Position(record, null, vehicle, 1000 * tick, null, 3, 0),
                        skipper.originOf(record, TimeUnit.SECONDS.toNanos(second), now - schedule.closeMillis(tick)));
            }
        }
        while (shipments.unsettled().findAny().isPresent()) {
            shipments.send(schedule, now);
            Thread.sleep(10);
            shipments.settle(now, schedule.lastClosedAt(now));
        }
    }
}
