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
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Takes each record of positions to a final outcome, and knows up to which offsets that is done. Not thread-safe. */
final class PositionsIntake implements Intake {
    private static final Duration LINGER = Duration.ofMillis(20);

    private final Flow flow;
    private final Position.Reader reader;
    private final long carryMillis;
    private final Tally tally;
    private final State state;
    private final TailwatchClient client;
    private final ClusterTime time;
    private final Shipments shipments;
    private final Arrears arrears;
    private final Carrier carrier;
    private final Ends ends = new Ends();
    private final Backlog backlog;
    private final Naming naming;

    /** Records wait here only until a server has first answered. */
    private final List<SinkRecord> unread = new ArrayList<>();

    private long sentNanos = System.nanoTime();
    private boolean broken;

    PositionsIntake(Settings settings, SinkTaskContext context, State state, Ends.Source brokers) {
        this.state = state;
        flow = new Flow(context);
        reader = new Position.Reader(settings);
        carryMillis = settings.getLong(PositionsSink.CARRY_MS);
        Tally counts = new Tally(settings, context.errantRecordReporter());
        tally = counts;
        naming = new Naming(
                state,
                position -> counts.refuse(
                        position.record(),
                        Outcome.INVALID.reason(),
                        "its id has the same hash as another device's; rename it"));
        client = settings.newClient();
        time = new ClusterTime(settings);
        Shipments all = new Shipments(client, tally);
        shipments = all;
        carrier = new Carrier(carryMillis, position -> all.refuse(position, Outcome.LATE));
        arrears = new Arrears(context::offset, tally);
        backlog = new Backlog(ends, arrears, all::timelySurplus);
        if (settings.getBoolean(PositionsSink.SKIP_BACKLOG)) {
            ends.follow(brokers);
        }
    }

    @Override
    public void open(Collection<TopicPartition> partitions) {
        ends.watch(partitions);
    }

    @Override
    public void take(Collection<SinkRecord> records) throws InterruptedException {
        broken = true;
        unread.addAll(records);
        ClusterTime.Reading reading = time.latest();
        if (reading != null) {
            long now = reading.nowMillis();
            long nanos = System.nanoTime();
            Schedule schedule = reading.schedule();
            carrier.advance(schedule, now, (tick, position) -> shipments.add(tick, position, Origin.CARRIED));
            Collection<SinkRecord> newest = readAll(schedule, now);
            if (System.nanoTime() - sentNanos >= LINGER.toNanos()) {
                send(schedule, now);
            }
            if (schedule.lastClosedAt(now) + 1 >= reading.renewedTick()) {
                shipments.setAsideBefore(reading.renewedTick());
            }
            Duration ofUse = Duration.ofMillis(now - oldestOfUse(schedule, now));
            newest.forEach(last -> backlog.leapIfBehind(last, nanos, ofUse, Duration.ofMillis(schedule.tickMillis())));
            arrears.steer(
                    schedule,
                    reading.nowMillis(),
                    shipments.behindCount() + naming.heldCount() + tally.unreportedCount(),
                    backlog.leavesSpareTime(nanos));
        }
        flow.callAgainWithin(LINGER.dividedBy(2), reading != null && !shipments.isFull() && !naming.isFull());
        broken = false;
    }

    /** No position from before this can be saved. */
    private long oldestOfUse(Schedule schedule, long now) {
        return Math.min((schedule.lastClosedAt(now) + 1) * schedule.tickMillis(), now - carryMillis);
    }

    /** Returns each partition's last new record. */
    private Collection<SinkRecord> readAll(Schedule schedule, long now) {
        Map<TopicPartition, SinkRecord> newest = new HashMap<>();
        for (SinkRecord record : unread) {
            switch (arrears.pass(record, now)) {
                case NEW -> {
                    newest.put(Offsets.partitionOf(record), record);
                    read(record, Origin.NEW, schedule, now);
                }
                case PASSED_OVER -> read(record, Origin.PASSED_OVER, schedule, now);
                case OWED -> read(record, Origin.OWED, schedule, now);
                case SEEN -> {}
            }
        }
        unread.clear();
        return newest.values();
    }

    private void read(SinkRecord record, Origin origin, Schedule schedule, long now) {
        Position position;
        try {
            position = reader.read(record);
        } catch (BadInputException e) {
            tally.refuse(record, Outcome.INVALID.reason(), String.valueOf(e.getMessage()));
            return;
        }
        if (!naming.holds(position, origin)) {
            ship(position, origin, schedule, now);
        }
    }

    private void ship(Position position, Origin origin, Schedule schedule, long now) {
        carrier.see(position, schedule, now);
        shipments.add(schedule.tickAt(position.millis()), position, origin);
    }

    private void send(Schedule schedule, long now) throws InterruptedException {
        naming.release((position, origin) -> ship(position, origin, schedule, now));
        naming.letGo(oldestOfUse(schedule, now), arrears::owe);
        shipments.send(schedule, now);
        shipments.letGoOfPutOff(schedule, now, arrears);
        shipments.settle(
                now,
                schedule.lastClosedAt(now),
                (position, outcome) -> (outcome == Outcome.LATE || carrier.mayHaveFilledTickOf(position, schedule))
                        && carrier.takes(position, now));
        shipments.giveUpOnTheFarFuture(schedule, now);
        shipments.letGo(schedule.lastClosedAt(now), arrears::owe);
        tally.report(LINGER.dividedBy(4));
        tally.logIfDue();
        sentNanos = System.nanoTime();
    }

    /** Names every partition, since Connect would commit a seek's offset for one that is left out. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> settledOf(Map<TopicPartition, OffsetAndMetadata> read) {
        if (broken) {
            return Map.of();
        }
        Map<TopicPartition, OffsetAndMetadata> settled = Offsets.before(
                read,
                List.of(
                        unread.stream(),
                        naming.held().map(Position::record),
                        Stream.concat(shipments.unsettled(), carrier.held().stream())
                                .map(Position::record),
                        tally.unreported()));
        read.keySet().forEach(partition -> Offsets.holdBack(settled, partition, arrears.firstOwed(partition)));
        return settled;
    }

    @Override
    public void forget(Collection<TopicPartition> partitions) {
        Predicate<SinkRecord> isGone = Offsets.isIn(partitions);
        unread.removeIf(isGone);
        naming.forget(isGone);
        shipments.forget(isGone);
        carrier.forget(isGone);
        tally.forget(isGone);
        arrears.forget(partitions);
        ends.forget(partitions);
    }

    @Override
    public void close() {
        time.close();
        client.close();
        state.close();
        tally.close();
        ends.close();
    }
}
