package io.tailwatch.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Where partitions ended a short while ago. It goes on looking while its task is paused. Thread-safe. */
final class Ends implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** An hour's. */
    private static final int MOST_SIGHTINGS = 36_000;

    interface Source extends AutoCloseable {
        Map<TopicPartition, Long> endsOf(Set<TopicPartition> partitions)
                throws ExecutionException, InterruptedException, TimeoutException;

        @Override
        default void close() {}
    }

    /** For each partition, its ends by the {@link System#nanoTime} at which they were known. */
    private final Map<TopicPartition, NavigableMap<Long, Long>> sightings = new HashMap<>();

    private @Nullable Thread thread;

    static Source ofBrokers(Settings settings) {
        return new Source() {
            private @Nullable Admin admin;

            @Override
            public Map<TopicPartition, Long> endsOf(Set<TopicPartition> partitions)
                    throws ExecutionException, InterruptedException, TimeoutException {
                if (admin == null) {
                    admin = Admin.create(settings.kafka());
                }
                Map<TopicPartition, Long> ends = new HashMap<>();
                admin.listOffsets(partitions.stream().collect(Collectors.toMap(one -> one, one -> OffsetSpec.latest())))
                        .all()
                        .get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .forEach((partition, end) -> ends.put(partition, end.offset()));
                return ends;
            }

            @Override
            public void close() {
                if (admin != null) {
                    admin.close(Duration.ZERO);
                    admin = null;
                }
            }
        };
    }

    synchronized void follow(Source source) {
        thread = new Thread(() -> keepLooking(source), "tailwatch-ends");
        thread.setDaemon(true);
        thread.start();
    }

    private void keepLooking(Source source) {
        Outage outage = new Outage("the partitions' ends, without which a backlog is read in order");
        try (source) {
            while (true) {
                try {
                    Map<TopicPartition, Long> ends = source.endsOf(watched());
                    note(ends, System.nanoTime());
                } catch (ExecutionException | TimeoutException | KafkaException e) {
                    outage.note(e.toString());
                    source.close();
                    Thread.sleep(10 * PERIOD.toMillis());
                }
                Thread.sleep(PERIOD.toMillis());
            }
        } catch (InterruptedException closed) {
            // The task has stopped.
        }
    }

    private synchronized Set<TopicPartition> watched() {
        return Set.copyOf(sightings.keySet());
    }

    synchronized void watch(Collection<TopicPartition> partitions) {
        partitions.forEach(partition -> sightings.putIfAbsent(partition, new TreeMap<>()));
    }

    synchronized void forget(Collection<TopicPartition> partitions) {
        partitions.forEach(sightings::remove);
    }

    synchronized void note(Map<TopicPartition, Long> ends, long nanos) {
        ends.forEach((partition, end) -> {
            NavigableMap<Long, Long> seen = sightings.get(partition);
            long before = latest(partition);
            if (seen != null && end != before) {
                if (end < before) {
                    // The topic was cut short or made anew.
                    seen.clear();
                } else if (seen.size() == MOST_SIGHTINGS) {
                    seen.pollFirstEntry();
                }
                seen.put(nanos, end);
            }
        });
    }

    /** Every record before this offset had been written by then. */
    synchronized long at(TopicPartition partition, long nanos) {
        NavigableMap<Long, Long> seen = sightings.get(partition);
        Map.Entry<Long, Long> sighting = seen == null ? null : seen.floorEntry(nanos);
        return sighting == null ? 0 : sighting.getValue();
    }

    long latest(TopicPartition partition) {
        return at(partition, Long.MAX_VALUE);
    }

    @Override
    public synchronized void close() {
        if (thread != null) {
            thread.interrupt();
        }
    }
}
