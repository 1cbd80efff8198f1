package io.tailwatch.kafka;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.kafka.RideChanges.Attempt;
import io.tailwatch.kafka.RideChanges.Verdict;
import io.tailwatch.model.BadInputException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Takes each record of rides to a final outcome, in rounds. A change that is not made yet holds back its offset, and nothing
 * else. Not thread-safe.
 */
final class RidesIntake implements Intake {
    /** More starts than these do not wait for room, and are refused. */
    static final int MOST_WITHOUT_ROOM = 10_000;

    /** A start waits this long for another feed's query to end, since that feed's sink may be a little behind. */
    private static final Duration PATIENCE_FOR_ID = Duration.ofSeconds(10);

    /** Its request stays under the megabyte that proxies allow by default. */
    private static final int MOST_IN_A_ROUND = 1000;

    private static final int MOST_TRIED_AGAIN = 100;
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** The client then gives up, and the task logs why it waits. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** @param takenMillis when another feed's query was first found under its id */
    private record Pending(RideRecord ride, SinkRecord record, OptionalLong takenMillis, boolean givesUp) {
        Attempt attempt(long nowMillis) {
            boolean awaitsId = !ride.ends() && nowMillis - takenMillis.orElse(nowMillis) < PATIENCE_FOR_ID.toMillis();
            return new Attempt(ride, awaitsId, givesUp);
        }
    }

    private final RideRecord.Reader reader;
    private final DeadLetters deadLetters;
    private final OutcomeTally tally;
    private final TailwatchClient client;
    private final QueryLookups lookups;
    private final RideChanges changes;
    private final RidesUpgrade upgrade;
    private final ClusterTime clusterTime;
    private final ExecutorService sender = Executors.newSingleThreadExecutor();
    private final Outage outage = new Outage("Tailwatch to change rides");
    private final Outage lackOfRoom = new Outage("room for more queries");
    private final Deque<Pending> due = new ArrayDeque<>();

    /** Those that wait for room or for their ids. They are tried again in turn. */
    private final Deque<Pending> held = new ArrayDeque<>();

    /** In the order of the round's verdicts, with null for one whose partition has gone. */
    private final List<@Nullable Pending> underWay = new ArrayList<>();

    private @Nullable Future<List<Verdict>> round;
    private boolean isUpgraded;
    private long lastReadMicros;
    private long nextRoundNanos = System.nanoTime();
    private long nextRetryNanos = System.nanoTime();

    RidesIntake(Settings settings, SinkTaskContext context, OldState oldState) {
        reader = new RideRecord.Reader(settings);
        deadLetters = new DeadLetters(settings, context.errantRecordReporter());
        tally = new OutcomeTally(settings, deadLetters::add);
        client = settings.newClient(PATIENCE);
        lookups = new QueryLookups(client);
        changes = new RideChanges(settings, client, lookups);
        upgrade = new RidesUpgrade(settings, client, lookups, oldState);
        clusterTime = new ClusterTime(settings);
    }

    @Override
    public boolean hasRoom() {
        return due.size() < MOST_IN_A_ROUND
                && held.size() < 10 * MOST_WITHOUT_ROOM
                && deadLetters.size() < DeadLetters.MOST_WAITING;
    }

    @Override
    public void take(Collection<SinkRecord> records) {
        for (SinkRecord record : records) {
            try {
                RideRecord ride = record.value() == null ? null : reader.read(record);
                if (ride == null) {
                    tally.count("ignored", 1);
                } else {
                    due.add(new Pending(ride, record, OptionalLong.empty(), false));
                }
            } catch (BadInputException e) {
                tally.refuse(record, "invalid", String.valueOf(e.getMessage()));
            }
        }
        work();
    }

    @Override
    public void work() {
        // It throws if the cluster refuses the token, which should not wait for the first ride.
        ClusterTime.Reading time = clusterTime.latest();
        // The cluster that comes back from an outage may have been restored with other ticks.
        if (time != null && time.isFresh()) {
            if (round != null && round.isDone()) {
                hear(round, time.nowMillis());
                underWay.clear();
                round = null;
            }
            if (round == null && System.nanoTime() - nextRoundNanos >= 0) {
                round = isUpgraded ? nextRound(time) : sender.submit(() -> upgrade(time));
            }
        }
        deadLetters.write(PAUSE.dividedBy(10));
        tally.logIfDue();
    }

    private List<Verdict> upgrade(ClusterTime.Reading time) throws InterruptedException, ExecutionException {
        upgrade.runIfDue(time);
        return List.of();
    }

    private @Nullable Future<List<Verdict>> nextRound(ClusterTime.Reading time) {
        if (System.nanoTime() - nextRetryNanos >= 0 && due.size() < MOST_IN_A_ROUND) {
            for (int left = MOST_TRIED_AGAIN; left > 0 && !held.isEmpty(); left--) {
                due.add(held.remove());
            }
            nextRetryNanos = System.nanoTime() + PAUSE.toNanos();
        }
        long now = time.nowMillis();
        List<Attempt> attempts = new ArrayList<>();
        while (!due.isEmpty() && attempts.size() < MOST_IN_A_ROUND) {
            Pending next = stamped(due.remove(), now);
            if (changes.hasExpired(next.ride, now)) {
                tally.refuse(next.record, "expired", "it started over " + RidesSink.MAX_HOURS + " ago");
            } else {
                underWay.add(next);
                attempts.add(next.attempt(now));
            }
        }
        return attempts.isEmpty() ? null : sender.submit(() -> changes.apply(attempts, time));
    }

    /**
     * Records have their first attempts in the order of reading, and keep that place when they are tried again. The cluster's
     * clock carries the order over to the next task.
     */
    private Pending stamped(Pending pending, long nowMillis) {
        if (!pending.ride.lacksReadAt()) {
            return pending;
        }
        lastReadMicros = Math.max(lastReadMicros + 1, TimeUnit.MILLISECONDS.toMicros(nowMillis));
        return new Pending(pending.ride.readAt(lastReadMicros), pending.record, pending.takenMillis, pending.givesUp);
    }

    private void hear(Future<List<Verdict>> done, long nowMillis) {
        try {
            List<Verdict> verdicts = done.get();
            isUpgraded = true;
            int heldBefore = held.size();
            for (int i = 0; i < verdicts.size(); i++) {
                Pending pending = underWay.get(i);
                if (pending != null) {
                    hear(pending, verdicts.get(i), nowMillis);
                }
            }
            if (held.size() == heldBefore) {
                // There may be room for more.
                nextRetryNanos = System.nanoTime();
            }
        } catch (ExecutionException e) {
            Throwable cause = e;
            while (cause instanceof ExecutionException && cause.getCause() != null) {
                cause = cause.getCause();
            }
            outage.outwait(cause);
            for (int i = underWay.size() - 1; i >= 0; i--) {
                Optional.ofNullable(underWay.get(i)).ifPresent(due::addFirst);
            }
            nextRoundNanos = System.nanoTime() + PAUSE.toNanos();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException(e);
        }
    }

    private void hear(Pending pending, Verdict verdict, long nowMillis) {
        switch (verdict.kind()) {
            case STARTED -> tally.count("started", 1);
            case ENDED -> tally.count("ended", 1);
            case SUPERSEDED -> {
                if (pending.takenMillis.isPresent()) {
                    tally.refuse(
                            pending.record,
                            "invalid",
                            "a query of another feed had its id until a later time; rename it");
                } else {
                    tally.count("superseded", 1);
                }
            }
            case REFUSED -> tally.refuse(pending.record, verdict.reason(), verdict.detail());
            case AWAITS_ID ->
                held.add(new Pending(
                        pending.ride, pending.record, OptionalLong.of(pending.takenMillis.orElse(nowMillis)), false));
            case NO_ROOM, NO_ROOM_TO_REPLACE -> {
                // Else they would stop the reading of the ends that make room.
                boolean givesUp = verdict.kind() == RideChanges.Kind.NO_ROOM && held.size() >= MOST_WITHOUT_ROOM;
                (givesUp ? due : held).add(new Pending(pending.ride, pending.record, pending.takenMillis, givesUp));
                lackOfRoom.note("the cluster has had none for " + held.size() + " rides or more");
            }
        }
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> settledOf(Map<TopicPartition, OffsetAndMetadata> read) {
        Stream<SinkRecord> open = Stream.of(due, held, underWay)
                .flatMap(Collection::stream)
                .filter(Objects::nonNull)
                .map(Pending::record);
        return Offsets.before(read, List.of(open, deadLetters.unwritten()));
    }

    @Override
    public void forget(Collection<TopicPartition> partitions) {
        Predicate<SinkRecord> isGone = Offsets.isIn(partitions);
        due.removeIf(pending -> isGone.test(pending.record));
        held.removeIf(pending -> isGone.test(pending.record));
        underWay.replaceAll(pending -> pending == null || isGone.test(pending.record) ? null : pending);
        deadLetters.forget(isGone);
    }

    @Override
    public void close() {
        sender.shutdownNow();
        upgrade.close();
        lookups.close();
        client.close();
        clusterTime.close();
        deadLetters.close();
        tally.close();
    }
}
