package io.tailwatch.kafka;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.kafka.Shipments.Origin;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/** Takes each record of positions to a final outcome, and knows up to which offsets that is done. Not thread-safe. */
final class PositionsIntake implements Intake {
    private static final Duration LINGER = Duration.ofMillis(20);
    private static final Duration NAME_AGAIN_AFTER = Duration.ofDays(1);

    /** A server would refuse a tick that is further ahead, and each such tick would cost a request. */
    private static final int SURELY_EARLY_TICKS = 60;

    private final SinkTaskContext context;
    private final Position.Reader reader;
    private final long carryMillis;
    private final Tally tally;
    private final StateTopic state;
    private final TailwatchClient client;
    private final ClusterTime time;
    private final Shipments shipments;
    private final Arrears arrears;
    private final Carrier carrier;
    private final @Nullable Backlog backlog;
    private final Set<Long> named = new HashSet<>();

    /** Records wait here only until a server has first answered. */
    private final List<SinkRecord> unread = new ArrayList<>();

    private long namedSinceNanos = System.nanoTime();
    private long sentNanos = System.nanoTime();
    private boolean paused;
    private boolean broken;

    PositionsIntake(Settings settings, SinkTaskContext context) {
        this.context = context;
        reader = new Position.Reader(settings);
        carryMillis = settings.getLong(PositionsSink.CARRY_MS);
        tally = new Tally(settings, context.errantRecordReporter());
        state = new StateTopic(settings);
        client = settings.newClient();
        time = new ClusterTime(settings);
        Shipments all = new Shipments(client, tally);
        shipments = all;
        carrier = new Carrier(carryMillis, position -> all.refuse(position, Outcome.LATE));
        arrears = new Arrears(context::offset, tally);
        backlog = settings.getBoolean(PositionsSink.SKIP_BACKLOG) ? new Backlog(settings, arrears, tally) : null;
    }

    @Override
    public void take(Collection<SinkRecord> records) throws InterruptedException {
        broken = true;
        unread.addAll(records);
        ClusterTime.Reading reading = time.latest();
        if (reading != null) {
            long now = reading.nowMillis();
            carrier.advance(reading.schedule(), now, (tick, position) -> shipments.add(tick, position, Origin.CARRIED));
            List<SinkRecord> fresh = readAll(reading, now);
            if (System.nanoTime() - sentNanos >= LINGER.toNanos()) {
                send(now, reading.schedule().lastClosedAt(now));
            }
            if (reading.schedule().lastClosedAt(now) + 1 >= reading.renewedTick()) {
                shipments.setAsideBefore(reading.renewedTick());
            }
            if (backlog != null) {
                backlog.skipTo(
                        oldestOfUse(reading.schedule(), now),
                        Duration.ofMillis(reading.schedule().tickMillis()),
                        fresh);
            }
            arrears.steer(reading.schedule(), reading.nowMillis(), shipments.setAsideCount() + tally.unreportedCount());
        }
        setPaused(reading == null || shipments.isFull());
        context.timeout(LINGER.toMillis() / 2);
        broken = false;
    }

    /** No position from before this can be saved. */
    private long oldestOfUse(Schedule schedule, long now) {
        return Math.min((schedule.lastClosedAt(now) + 1) * schedule.tickMillis(), now - carryMillis);
    }

    /** Returns those that it had not read before. */
    private List<SinkRecord> readAll(ClusterTime.Reading reading, long now) {
        List<SinkRecord> fresh = new ArrayList<>(unread.size());
        for (SinkRecord record : unread) {
            Arrears.Kind kind = arrears.pass(record, now);
            if (kind == Arrears.Kind.NEW) {
                fresh.add(record);
                read(record, Origin.NEW, reading, now);
            } else if (kind == Arrears.Kind.OWED) {
                read(record, Origin.OWED, reading, now);
            }
        }
        unread.clear();
        return fresh;
    }

    private void read(SinkRecord record, Origin origin, ClusterTime.Reading reading, long now) {
        Position position;
        try {
            position = reader.read(record);
        } catch (BadInputException e) {
            tally.refuse(record, Outcome.INVALID.reason(), String.valueOf(e.getMessage()));
            return;
        }
        if (Ids.mayBeHashed(position.vehicle()) && named.add(position.vehicle())) {
            state.add(Entry.ofDevice(position.device()));
        }
        Schedule schedule = reading.schedule();
        if (carrier.takes(position, schedule, now)) {
            return;
        }
        long tick = schedule.tickAt(position.millis());
        if (tick > schedule.tickAt(now) + SURELY_EARLY_TICKS) {
            shipments.refuse(position, Outcome.EARLY);
        } else if (tick < schedule.lastClosedAt(now) - 2L * Math.max(60, reading.window()) - Schedule.KEPT_TICKS) {
            shipments.refuse(position, Outcome.EXPIRED);
        } else {
            shipments.add(tick, position, origin);
        }
    }

    private void send(long now, long lastClosedTick) {
        // The names first, so that no result has a vehicle whose name cannot be found.
        state.write();
        shipments.send();
        shipments.settle(now, lastClosedTick);
        if (arrears.hasRoom()) {
            shipments.letGo(lastClosedTick, arrears::owe);
        }
        tally.report(LINGER.dividedBy(4));
        tally.logIfDue();
        sentNanos = System.nanoTime();
        if (sentNanos - namedSinceNanos > NAME_AGAIN_AFTER.toNanos()) {
            named.clear();
            namedSinceNanos = sentNanos;
        }
    }

    private void setPaused(boolean wanted) {
        if (wanted) {
            context.pause(context.assignment().toArray(TopicPartition[]::new));
        } else if (paused) {
            context.resume(context.assignment().toArray(TopicPartition[]::new));
        }
        paused = wanted;
    }

    /** Names every partition, since Connect would commit a skip's offset for one that is left out. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> settledOf(Map<TopicPartition, OffsetAndMetadata> read) {
        if (broken) {
            return Map.of();
        }
        Map<TopicPartition, OffsetAndMetadata> settled = new HashMap<>(read);
        read.keySet().forEach(partition -> holdBack(settled, partition, arrears.firstOwed(partition)));
        Stream<SinkRecord> open =
                Stream.concat(shipments.unsettled(), carrier.held().stream()).map(Position::record);
        Stream.of(unread.stream(), open, tally.unreported())
                .flatMap(records -> records)
                .forEach(record -> holdBack(settled, Backlog.partitionOf(record), record.originalKafkaOffset()));
        return settled;
    }

    private static void holdBack(Map<TopicPartition, OffsetAndMetadata> settled, TopicPartition partition, long open) {
        settled.computeIfPresent(partition, (key, next) -> open < next.offset() ? new OffsetAndMetadata(open) : next);
    }

    @Override
    public void forget(Collection<TopicPartition> partitions) {
        arrears.forget(partitions);
        unread.removeIf(record -> partitions.contains(Backlog.partitionOf(record)));
    }

    @Override
    public void close() {
        time.close();
        client.close();
        state.close();
        tally.close();
        if (backlog != null) {
            backlog.close();
        }
    }
}
