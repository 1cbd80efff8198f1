package io.tailwatch.kafka;

import io.tailwatch.client.ClientException;
import io.tailwatch.model.BadInputException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes each ride's query agree with that ride's latest record. A change that is not made yet holds back its offset, and
 * nothing else. Not thread-safe.
 *
 * <p>A round reads the queries' version, then the state topic, then writes its records' marks there, and then asks for
 * changes that name the version. So if any task has acted on a later record of a ride, either its mark is read, or the
 * cluster turns the change away. That also holds for a task that was paused, and has been replaced.
 */
final class RidesIntake implements Intake {
    /** More starts than these do not wait for room, and are refused. */
    static final int MOST_WITHOUT_ROOM = 10_000;

    /** With more other records that have no outcome, the task reads no further. */
    private static final int MOST_OPEN = 2000;

    /** A start waits this long for another feed's query to end, since that feed's sink may be a little behind. */
    private static final Duration PATIENCE_FOR_ID = Duration.ofSeconds(10);

    /** They are all tried again at once, which must not stop the reading. */
    private static final int MOST_AWAITING_ID = MOST_OPEN / 2;

    private static final Duration PAUSE_FOR_ID = Duration.ofMillis(250);
    private static final Duration BUSY_PERIOD = Duration.ofMillis(5);
    private static final Duration IDLE_PERIOD = Duration.ofMillis(100);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(100);
    private static final Duration PAUSE_WITHOUT_ROOM = Duration.ofMillis(500);
    private static final Duration MOST_CLOCK_ERROR = Duration.ofHours(1);
    private static final Duration PRUNE_PERIOD = Duration.ofHours(1);

    /** @param takenMillis when another feed's query was first found under its id */
    private record Change(Ride ride, SinkRecord record, boolean isRepeat, OptionalLong takenMillis) {
        String id() {
            return ride.mark().id();
        }
    }

    private record Attempt(Change change, Future<RideQueries.Answer> answer) {}

    private final Ride.Reader reader;
    private final Tally tally;
    private final Flow flow;
    private final State state;
    private final RideQueries queries;
    private final ClusterTime clusterTime;
    private final Holders devices = new Holders();
    private final RideHistory history;
    private final Outage outage = new Outage("Tailwatch to change rides");
    private final Outage lackOfRoom = new Outage("room for more queries");
    private final List<SinkRecord> unranked = new ArrayList<>();

    /** Their marks are on the way to the state topic. */
    private final List<Change> unstored = new ArrayList<>();

    // By ride, which is in at most one of the four.
    private final Map<String, Change> due = new LinkedHashMap<>();
    private final Map<String, Change> withoutRoom = new LinkedHashMap<>();
    private final Map<String, Change> awaitingId = new LinkedHashMap<>();
    private final Map<String, Attempt> underWay = new LinkedHashMap<>();

    private @Nullable Future<Long> version;
    private long nextRoundNanos = System.nanoTime();
    private long roomLikelyNanos = System.nanoTime();
    private long idsTriedNanos = System.nanoTime();
    private long prunedAtMillis;
    private boolean entriesStored = true;

    /** The first round waits for no record, since a task can write lost marks again only if it has read them. */
    private boolean hasReadMarks;

    private boolean broken;

    RidesIntake(Settings settings, SinkTaskContext context, State state) {
        this.state = state;
        history = new RideHistory(RideMark.Sink.of(settings));
        reader = new Ride.Reader(settings, devices);
        tally = new Tally(settings, context.errantRecordReporter());
        flow = new Flow(context);
        queries = new RideQueries(settings);
        clusterTime = new ClusterTime(settings);
    }

    @Override
    public void take(Collection<SinkRecord> records) throws InterruptedException {
        broken = true;
        unranked.addAll(records);
        // It throws if the cluster refuses the token, which should not wait for the first ride.
        ClusterTime.Reading time = clusterTime.latest();
        // The cluster that comes back from an outage may have been restored with other ticks.
        if (time != null && time.isFresh()) {
            hearAnswers(time);
            if (state.hasLostEntries()) {
                history.marks().forEach(mark -> state.add(Entry.of(mark)));
                entriesStored = false;
            }
            entriesStored = entriesStored || state.write(State.PATIENCE);
            if (entriesStored) {
                goOnWithRound(time);
            }
            prune(time.nowMillis());
        }
        // Else a crash could undo a refusal that has had its dead letter.
        if (entriesStored) {
            tally.report(IDLE_PERIOD);
        }
        tally.logIfDue();
        int open = unranked.size() + due.size() + underWay.size() + tally.unreportedCount();
        flow.callAgainWithin(open > 0 || version != null ? BUSY_PERIOD : IDLE_PERIOD, open < MOST_OPEN);
        broken = false;
    }

    private void goOnWithRound(ClusterTime.Reading time) throws InterruptedException {
        if (version == null) {
            if (System.nanoTime() - idsTriedNanos >= PAUSE_FOR_ID.toNanos()) {
                due.putAll(awaitingId);
                awaitingId.clear();
                idsTriedNanos = System.nanoTime();
            }
            boolean hasWork = !hasReadMarks || !unranked.isEmpty() || !due.isEmpty() || mayHaveRoom();
            if (hasWork && System.nanoTime() - nextRoundNanos >= 0) {
                version = queries.version();
            }
        } else if (version.isDone()) {
            try {
                long number = version.get();
                if (storeMarks(time.nowMillis())) {
                    version = null;
                    askForChanges(number, time);
                }
            } catch (ExecutionException e) {
                version = null;
                outwait(e);
            }
        }
    }

    private boolean mayHaveRoom() {
        return !withoutRoom.isEmpty() && System.nanoTime() - roomLikelyNanos >= 0;
    }

    private void outwait(ExecutionException e) {
        Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
        if (cause instanceof ClientException refusal && refusal.status() == 401) {
            // One attempt hears only one server. ClusterTime fails the task if all refuse the token.
            outage.note(cause.toString());
        } else {
            outage.outwait(cause);
        }
        nextRoundNanos = System.nanoTime() + PAUSE_AFTER_FAILURE.toNanos();
    }

    /** Whether all marks have been read, and the new records' written. */
    private boolean storeMarks(long nowMillis) throws InterruptedException {
        boolean caughtUp = state.catchUp(entry -> {
            if (entry.ride() != null) {
                history.note(entry.ride());
            } else if (entry.device() != null) {
                devices.note(entry.device());
            }
        });
        if (!caughtUp) {
            return false;
        }
        hasReadMarks = true;
        unranked.forEach(record -> rank(record, nowMillis));
        unranked.clear();
        if (!state.write(State.PATIENCE)) {
            // A refused record's offset waits for its mark too.
            entriesStored = false;
            return false;
        }
        unstored.forEach(this::admit);
        unstored.clear();
        return true;
    }

    /** Also one that is superseded at once gets a mark, by which its repeat is known. */
    private void rank(SinkRecord record, long nowMillis) {
        try {
            Ride ride = record.value() == null ? null : reader.read(record);
            if (ride == null) {
                tally.count("ignored", 1);
                return;
            }
            if (queries.hasExpired(ride, nowMillis)) {
                // With a mark, it would supersede a record that counts.
                refuseAsExpired(record);
                return;
            }
            if (history.excludes(ride.mark().id())) {
                throw new BadInputException("its id has the same hash as another ride's; rename it");
            }
            checkTime(ride.mark(), nowMillis);
            if (history.wasRefused(ride.mark())) {
                throw new BadInputException("it was refused before, for a time over an hour ahead, another feed's id,"
                        + " a lack of room or a bad query; only a new record counts");
            }
            boolean isRepeat = history.isRepeat(ride.mark());
            store(history.rank(ride.mark()));
            unstored.add(new Change(ride, record, isRepeat, OptionalLong.empty()));
        } catch (BadInputException e) {
            tally.refuse(record, "invalid", String.valueOf(e.getMessage()));
        }
    }

    /** A time that is far ahead would hide the ride's later records. It would also do so when it is delivered again, and is near. */
    private void checkTime(RideMark mark, long nowMillis) {
        if (mark.millis() > nowMillis + MOST_CLOCK_ERROR.toMillis()) {
            storeRefusal(mark, nowMillis);
            throw new BadInputException(
                    "its time, " + Instant.ofEpochMilli(mark.millis()) + ", was over an hour ahead");
        }
    }

    private void storeRefusal(RideMark mark, long nowMillis) {
        if (!history.wasRefused(mark)) {
            store(mark.refused(nowMillis));
            entriesStored = false;
        }
    }

    private void store(RideMark mark) {
        history.note(mark);
        state.add(Entry.of(mark));
    }

    private void admit(Change change) {
        if (!history.isLatest(change.ride.mark())) {
            tally.count("superseded", 1);
            return;
        }
        Attempt overtaken = underWay.remove(change.id());
        if (overtaken != null) {
            overtaken.answer.cancel(true);
        }
        if (due.put(change.id(), change) != null
                || withoutRoom.remove(change.id()) != null
                || awaitingId.remove(change.id()) != null
                || overtaken != null) {
            tally.count("superseded", 1);
        }
    }

    private void askForChanges(long number, ClusterTime.Reading time) {
        if (mayHaveRoom() && underWay.size() < RideQueries.AT_ONCE) {
            withoutRoom.values().stream().limit(RideQueries.AT_ONCE).forEach(change -> due.put(change.id(), change));
            due.keySet().forEach(withoutRoom::remove);
        }
        due.forEach((id, change) -> {
            if (history.isLatest(change.ride.mark())) {
                underWay.put(
                        id,
                        new Attempt(
                                change,
                                queries.make(change.ride, change.isRepeat, history.restartedMillis(id), number, time)));
            } else {
                tally.count("superseded", 1);
            }
        });
        due.clear();
    }

    private void hearAnswers(ClusterTime.Reading time) throws InterruptedException {
        for (Iterator<Attempt> all = underWay.values().iterator(); all.hasNext(); ) {
            Attempt attempt = all.next();
            if (attempt.answer.isDone()) {
                all.remove();
                hear(attempt, time);
            }
        }
    }

    private void hear(Attempt attempt, ClusterTime.Reading time) throws InterruptedException {
        Change change = attempt.change;
        try {
            RideQueries.Answer answer = attempt.answer.get();
            if (answer.query() != null) {
                state.add(Entry.of(Entry.Span.of(answer.query(), time.schedule())));
                entriesStored = false;
            }
            switch (answer.kind()) {
                case STARTED -> tally.count("started", 1);
                case ENDED -> tally.count("ended", 1);
                case OVER -> tally.count("superseded", 1);
                case EXPIRED -> refuseAsExpired(change.record);
                case NO_ROOM -> awaitRoom(change, time.nowMillis());
                case TAKEN -> awaitId(change, time.nowMillis());
                case OVERTAKEN -> due.put(change.id(), change);
            }
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            if (Outage.isBadRequest(cause)) {
                refuse(change, "invalid", String.valueOf(cause.getMessage()), time.nowMillis());
            } else {
                due.put(change.id(), change);
                outwait(e);
            }
        }
    }

    /** A start stays refused when it is delivered again, since no end may follow it. */
    private void refuse(Change change, String reason, String detail, long nowMillis) {
        if (!change.ride.mark().ends()) {
            storeRefusal(change.ride.mark(), nowMillis);
        }
        tally.refuse(change.record, reason, detail);
    }

    private void refuseAsExpired(SinkRecord record) {
        tally.refuse(record, "expired", "it started over " + RidesSink.MAX_HOURS + " ago");
    }

    private void awaitId(Change change, long nowMillis) {
        long since = change.takenMillis.orElse(nowMillis);
        if (change.ride.mark().ends()
                || nowMillis - since >= PATIENCE_FOR_ID.toMillis()
                || awaitingId.size() >= MOST_AWAITING_ID) {
            refuse(change, "invalid", "a query of another feed has its id; rename it", nowMillis);
        } else {
            awaitingId.put(
                    change.id(), new Change(change.ride, change.record, change.isRepeat, OptionalLong.of(since)));
        }
    }

    private void awaitRoom(Change change, long nowMillis) {
        roomLikelyNanos = System.nanoTime() + PAUSE_WITHOUT_ROOM.toNanos();
        if (withoutRoom.size() < MOST_WITHOUT_ROOM) {
            withoutRoom.put(change.id(), change);
        } else {
            refuse(change, "full", "the cluster has no room for its query, and too many starts wait for it", nowMillis);
        }
        lackOfRoom.note("the cluster has answered 429 to the starts of " + withoutRoom.size() + " rides or more");
    }

    /** A start that is this old has expired, so no mark need stop it. */
    private void prune(long nowMillis) {
        if (nowMillis - prunedAtMillis > PRUNE_PERIOD.toMillis()) {
            history.forgetBefore(nowMillis - queries.maxMillis() - PRUNE_PERIOD.toMillis());
            prunedAtMillis = nowMillis;
        }
    }

    @Override
    public Map<TopicPartition, OffsetAndMetadata> settledOf(Map<TopicPartition, OffsetAndMetadata> read) {
        if (broken || !entriesStored) {
            return Map.of();
        }
        return Offsets.before(
                read,
                List.of(
                        unranked.stream(),
                        waiting().flatMap(Collection::stream).map(Change::record),
                        underWay.values().stream().map(attempt -> attempt.change.record),
                        tally.unreported()));
    }

    private Stream<Collection<Change>> waiting() {
        return Stream.of(unstored, due.values(), withoutRoom.values(), awaitingId.values());
    }

    @Override
    public void forget(Collection<TopicPartition> partitions) {
        Predicate<SinkRecord> isGone = Offsets.isIn(partitions);
        unranked.removeIf(isGone);
        waiting().forEach(changes -> changes.removeIf(change -> isGone.test(change.record)));
        for (Attempt attempt : List.copyOf(underWay.values())) {
            if (isGone.test(attempt.change.record)) {
                attempt.answer.cancel(true);
                underWay.remove(attempt.change.id());
            }
        }
        tally.forget(isGone);
    }

    @Override
    public void close() {
        queries.close();
        clusterTime.close();
        state.close();
        tally.close();
    }
}
