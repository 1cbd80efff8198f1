package io.tailwatch.kafka;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.kafka.Shipments.Origin;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/** Takes each record of positions to a final outcome, and knows up to which offsets that is done. Not thread-safe. */
final class PositionsIntake implements Intake {
    private static final Duration LINGER = Duration.ofMillis(20);

    private final Placement placement;
    private final PositionReader reader;
    private final DeadLetters deadLetters;
    private final OutcomeTally tally;
    private final TailwatchClient client;
    private final ClusterTime time;
    private final Shipments shipments;
    private final ReplayBacklog replayBacklog;
    private final Ends ends = new Ends();
    private final BacklogSkipper skipper;
    private long sentNanos = System.nanoTime();

    PositionsIntake(Settings settings, SinkTaskContext context, Ends.Source brokers) {
        placement = Placement.of(settings);
        reader = new PositionReader(settings);
        deadLetters = new DeadLetters(settings, context.errantRecordReporter());
        tally = new OutcomeTally(settings, deadLetters::add);
        client = settings.newClient();
        time = new ClusterTime(settings);
        shipments = new Shipments(client, tally, placement.maxAge(), placement.holdMillis());
        replayBacklog = new ReplayBacklog(context::offset, tally);
        skipper = new BacklogSkipper(ends, replayBacklog, shipments::timelySurplus);
        if (settings.getBoolean(PositionsSink.SKIP_BACKLOG)) {
            ends.follow(brokers);
        }
    }

    @Override
    public void open(Collection<TopicPartition> partitions) {
        ends.watch(partitions);
    }

    @Override
    public boolean hasRoom() {
        return time.latest() != null && !shipments.isFull();
    }

    @Override
    public void take(Collection<SinkRecord> records) {
        ClusterTime.Reading reading = time.latest();
        if (reading == null) {
            return;
        }
        long now = reading.nowMillis();
        long nanos = System.nanoTime();
        Schedule schedule = reading.schedule();
        Collection<SinkRecord> newest = readAll(records, schedule, now, nanos);
        work();
        // No position from before the oldest open tick can be saved, unless it is held until then.
        Duration ofUse = Duration.ofMillis(
                now - (schedule.lastClosedAt(now) + 1) * schedule.tickMillis() + placement.holdMillis());
        newest.forEach(last -> skipper.skipIfBehind(last, nanos, ofUse, Duration.ofMillis(schedule.tickMillis())));
        replayBacklog.steer(
                schedule,
                reading.nowMillis(),
                shipments.behindCount() + deadLetters.size(),
                skipper.leavesSpareTime(nanos));
    }

    /** Returns each partition's last new record. */
    private Collection<SinkRecord> readAll(Collection<SinkRecord> records, Schedule schedule, long now, long nanos) {
        Map<TopicPartition, SinkRecord> newest = new HashMap<>();
        for (SinkRecord record : records) {
            ReplayBacklog.Kind kind = replayBacklog.pass(record, now);
            if (kind == ReplayBacklog.Kind.NEW) {
                newest.put(Offsets.partitionOf(record), record);
            }
            Position position = kind == ReplayBacklog.Kind.SEEN ? null : read(record, schedule);
            if (position != null) {
                long tick = placement.tickOf(position, schedule);
                Origin origin = switch (kind) {
                    case OWED -> Origin.OWED;
                    case PASSED_OVER -> Origin.PASSED_OVER;
                    default -> skipper.originOf(record, nanos, now - schedule.closeMillis(tick));
                };
                shipments.add(tick, position, origin);
            }
        }
        return newest.values();
    }

    private @Nullable Position read(SinkRecord record, Schedule schedule) {
        try {
            Position position = reader.read(record, schedule);
            // The cluster would not say why.
            if (!placement.isTooOld(position, schedule)) {
                return position;
            }
            tally.refuse(
                    record,
                    Outcome.LATE.reason(),
                    "it was older than " + PositionsSink.MAX_AGE_MS + " at Kafka's timestamp");
            return null;
        } catch (BadInputException e) {
            tally.refuse(record, Outcome.INVALID.reason(), String.valueOf(e.getMessage()));
            return null;
        }
    }

    @Override
    public void work() {
        ClusterTime.Reading reading = time.latest();
        if (reading == null || System.nanoTime() - sentNanos < LINGER.toNanos()) {
            return;
        }
        long now = reading.nowMillis();
        Schedule schedule = reading.schedule();
        long closed = schedule.lastClosedAt(now);
        shipments.send(schedule, now);
        shipments.letGoOfPutOff(schedule, now, replayBacklog);
        shipments.settle(now, closed);
        shipments.giveUpOnTheFarFuture(schedule, now);
        shipments.letGo(closed, replayBacklog::owe);
        if (closed + 1 >= reading.renewedTick()) {
            shipments.setAsideBefore(reading.renewedTick());
        }
        deadLetters.write(LINGER.dividedBy(4));
        deadLetters.letGo(this::judgeAgainLater);
        tally.logIfDue();
        sentNanos = System.nanoTime();
    }

    private void judgeAgainLater(DeadLetters.Letter letter) {
        tally.count(letter.reason(), -1);
        if (letter.reason().equals(Outcome.UNKNOWN.reason())) {
            replayBacklog.owe(letter.record());
        } else {
            replayBacklog.oweUnsent(letter.record());
        }
    }

    /** Names every partition, since Connect would commit a seek's offset for one that is left out. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> settledOf(Map<TopicPartition, OffsetAndMetadata> read) {
        Map<TopicPartition, OffsetAndMetadata> settled =
                Offsets.before(read, List.of(shipments.unsettled().map(Position::record), deadLetters.unwritten()));
        read.keySet().forEach(partition -> Offsets.holdBack(settled, partition, replayBacklog.firstOwed(partition)));
        return settled;
    }

    @Override
    public void forget(Collection<TopicPartition> partitions) {
        Predicate<SinkRecord> isGone = Offsets.isIn(partitions);
        shipments.forget(isGone);
        deadLetters.forget(isGone);
        replayBacklog.forget(partitions);
        ends.forget(partitions);
    }

    @Override
    public void close() {
        time.close();
        client.close();
        deadLetters.close();
        tally.close();
        ends.close();
    }
}
