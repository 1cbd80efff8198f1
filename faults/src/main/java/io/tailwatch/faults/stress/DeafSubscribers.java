package io.tailwatch.faults.stress;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.simulator.Traffic;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/** Subscribes to a large feed of its own as JSON, and reads nothing until the time is over. */
public record DeafSubscribers(int count, int ticksBack) {
    private static final Duration TIME_TO_DRAIN = Duration.ofSeconds(3);

    public void run(Caller caller, TailwatchClient client, Schedule schedule, Duration duration)
            throws IOException, InterruptedException {
        long firstId = System.currentTimeMillis() << 20;
        long untilTick = schedule.tickAt(System.currentTimeMillis() + duration.toMillis()) + ticksBack;
        long firstTick = client.addQueries(LongStream.range(0, Query.MAX_PER_REQUEST)
                        .mapToObj(i -> new Query(
                                firstId + i, Traffic.sparse(i), 10, "stress-deaf", List.of(), Query.AT_ONCE, untilTick))
                        .toList())
                .getFirst()
                .firstTick();
        Thread.sleep(ticksBack * schedule.tickMillis());
        List<InputStream> streams = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            streams.add(caller.connect("GET", "/v1/feeds/stress-deaf/results?from=" + firstTick, "")
                    .getInputStream());
        }
        Thread.sleep(duration);
        AtomicInteger closed = new AtomicInteger();
        streams.forEach(stream -> Thread.startVirtualThread(() -> {
            try {
                stream.transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
                // A stream that is cut off in the middle of an event is closed too.
            }
            closed.incrementAndGet();
        }));
        Thread.sleep(TIME_TO_DRAIN);
        caller.count("streams closed by the server", closed.get());
        caller.count("streams still open", count - closed.get());
    }
}
