package io.tailwatch.kafka;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.WireQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes each ride's query agree with that ride's latest record. Not thread-safe.
 *
 * <p>A round reads the queries' version, then the state topic, then writes its records' marks there, and then makes
 * changes that name the version. So if any task has acted on a later record of a ride, either its mark is read, or the
 * cluster turns the change away. That also holds for a task that was paused, and has been replaced.
 */
final class RidesIntake implements Intake {
    private static final int CHANGES_AT_ONCE = 32;
    private static final Duration PRUNE_PERIOD = Duration.ofHours(1);

    private record Change(Ride ride, SinkRecord record) {}

    /** @param outcome null if the change is to be made again */
    private record Verdict(
            @Nullable String outcome, @Nullable String refusal) {
        static final Verdict AGAIN = new Verdict(null, null);
    }

    private final Ride.Reader reader;
    private final String feed;
    private final long maxMillis;
    private final Tally tally;
    private final StateTopic state;
    private final TailwatchClient client;
    private final ClusterTime clusterTime;
    private final ExecutorService threads = Executors.newFixedThreadPool(CHANGES_AT_ONCE);
    private final Map<String, RideMark> latest = new HashMap<>();
    private long prunedAtMillis;
    private boolean broken;

    RidesIntake(Settings settings, SinkTaskContext context) {
        reader = new Ride.Reader(settings);
        feed = settings.getString(Settings.FEED);
        maxMillis = Duration.ofHours(settings.getInt(RidesSink.MAX_HOURS)).toMillis();
        tally = new Tally(settings, context.errantRecordReporter());
        state = new StateTopic(settings);
        client = settings.newClient();
        clusterTime = new ClusterTime(settings);
    }

    /** Records have taken effect when {@link #take} returns. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> settledOf(Map<TopicPartition, OffsetAndMetadata> read) {
        return broken ? Map.of() : read;
    }

    @Override
    public void take(Collection<SinkRecord> records) throws InterruptedException {
        if (!records.isEmpty()) {
            broken = true;
            ClusterTime.Reading time = clusterTime.await();
            List<Change> open = read(records, time.nowMillis());
            while (!open.isEmpty()) {
                open = round(open, time);
            }
            prune(time.nowMillis());
            tally.reportAll();
            broken = false;
        }
        // It throws if the cluster refuses the token, which should not wait for the first ride.
        var unused = clusterTime.latest();
        tally.logIfDue();
    }

    private List<Change> read(Collection<SinkRecord> records, long nowMillis) {
        List<Change> changes = new ArrayList<>();
        for (SinkRecord record : records) {
            try {
                Ride ride = record.value() == null ? null : reader.read(record, nowMillis);
                if (ride == null) {
                    tally.count("ignored", 1);
                } else {
                    changes.add(new Change(ride, record));
                }
            } catch (BadInputException e) {
                tally.refuse(record, "invalid", String.valueOf(e.getMessage()));
            }
        }
        return changes;
    }

    /** Returns the changes that need another round. */
    private List<Change> round(List<Change> changes, ClusterTime.Reading time) throws InterruptedException {
        long version = client.request("GET", "/v1/queries/version", null)
                .path("version")
                .asLong();
        state.catchUp(entry -> {
            if (entry.ride() != null) {
                note(entry.ride());
            }
        });
        changes.forEach(change -> note(change.ride.mark()));
        List<Change> due = changes.stream()
                .filter(change ->
                        change.ride.mark().equals(latest.get(change.ride.mark().id())))
                .toList();
        tally.count("superseded", changes.size() - due.size());
        due.forEach(change -> state.add(Entry.of(change.ride.mark())));
        state.write();
        List<Future<Verdict>> verdicts = due.stream()
                .map(change -> threads.submit(() -> make(change.ride, version, time)))
                .toList();

        List<Change> again = new ArrayList<>();
        for (int i = 0; i < due.size(); i++) {
            Change change = due.get(i);
            Verdict verdict = await(verdicts.get(i));
            if (verdict.outcome == null) {
                again.add(change);
            } else if (verdict.refusal == null) {
                tally.count(verdict.outcome, 1);
            } else {
                tally.refuse(change.record, verdict.outcome, verdict.refusal);
            }
        }
        return again;
    }

    private void note(RideMark mark) {
        latest.merge(mark.id(), mark, RideMark::later);
    }

    private static Verdict await(Future<Verdict> verdict) throws InterruptedException {
        try {
            return verdict.get();
        } catch (ExecutionException e) {
            throw new ConnectException(e.getMessage(), e);
        }
    }

    private Verdict make(Ride ride, long version, ClusterTime.Reading time) throws InterruptedException {
        String path = "/v1/queries/" + Ids.of(ride.mark().id()) + "?unchanged_since=" + version;
        long untilMillis = ride.mark().millis() + maxMillis;
        try {
            if (ride.mark().ends()) {
                client.request("DELETE", path, null);
                return new Verdict("ended", null);
            }
            if (untilMillis <= time.nowMillis()) {
                return new Verdict("expired", "it started over " + RidesSink.MAX_HOURS + " ago");
            }
            start(path, ride.query(feed, time.schedule().tickAt(untilMillis)));
            return new Verdict("started", null);
        } catch (ClientException e) {
            return switch (e.status()) {
                case 400 -> new Verdict("invalid", e.getMessage());
                case 404 -> ride.mark().ends() ? new Verdict("ended", null) : Verdict.AGAIN;
                case 409, 412 -> Verdict.AGAIN;
                default -> throw e;
            };
        }
    }

    private void start(String path, Query query) throws InterruptedException {
        try {
            client.request("PUT", path, WireQuery.stated(query));
        } catch (ClientException e) {
            if (e.status() == 409) {
                // An earlier start of the ride gives way, in time for the next round.
                client.request("DELETE", path, null);
            }
            throw e;
        }
    }

    /** A start that is this old has expired, so no mark need stop it. */
    private void prune(long nowMillis) {
        if (nowMillis - prunedAtMillis > PRUNE_PERIOD.toMillis()) {
            latest.values().removeIf(mark -> mark.millis() + maxMillis + PRUNE_PERIOD.toMillis() < nowMillis);
            prunedAtMillis = nowMillis;
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        clusterTime.close();
        client.close();
        state.close();
        tally.close();
    }
}
