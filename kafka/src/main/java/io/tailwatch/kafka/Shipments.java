package io.tailwatch.kafka;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.CoordinateBatch;
import io.tailwatch.client.Receipt;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.fix.BatchTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** A task's positions on their way to a final outcome, in batches of one tick and form. Not thread-safe. */
final class Shipments {
    private static final int MAX_BATCH = 16_384;

    /** With more the task reads no further. Each keeps its record for a dead letter, which is up to 1 kB. */
    private static final int MOST_UNDER_WAY = 100_000;

    static final int MOST_SET_ASIDE = 100_000;

    /** So long without any outcome is an outage. An election is shorter. */
    static final long OUTAGE_MILLIS = 3000;

    /** What is read in an outage is likely to be late, and only burdens the servers as they come back. */
    static final int MOST_IN_AN_OUTAGE = 10_000;

    /** Each tick costs a request, and devices with wrong clocks may name any number of them. */
    static final int MOST_ODD_BATCHES_AT_ONCE = 64;

    /** The client asks about closed ticks only some 300 times a second. More would pile up in the present's room. */
    private static final int MOST_ODD_BATCHES_UNANSWERED = 256;

    /** After an attempt in doubt, the client repeats a position until it is no longer early. Nobody waits longer than this for that. */
    private static final int FURTHEST_AWAITED_TICKS = 60;

    /** Between the repeats of a batch that a proxy has turned away. */
    private static final long LONGEST_PAUSE_MILLIS = 400;

    /** The cluster has this long to answer for a shared id's position, which may also be invalid. */
    private static final long SHARED_ID_MILLIS = 250;

    /** By then the cluster has told the conflicts that it had saved up, and this task knows whether the id is shared. */
    private static final long CROWD_WAIT_MILLIS = 10_000;

    private static final long LONG_WAIT_MILLIS = 30_000;

    enum Origin {
        NEW,
        /** New too, but no task could have saved it. */
        WRITTEN_LATE,
        /** Of the {@link ReplayBacklog}. It is set aside from the start, so that it takes no room from the present. */
        PASSED_OVER,
        /** The same, and it has been sent before. */
        OWED
    }

    /** @param inDoubt whether an earlier batch may have saved them */
    private record Kind(long tick, boolean coordinates, Origin origin, boolean inDoubt) {
        boolean isOpen(Schedule schedule, long nowMillis) {
            return tick > schedule.lastClosedAt(nowMillis)
                    && tick <= schedule.tickAt(nowMillis) + Schedule.MAX_TICKS_AHEAD;
        }

        boolean opensWithin(long millis, Schedule schedule, long nowMillis) {
            long opening = tick - Schedule.MAX_TICKS_AHEAD;
            return opening > schedule.tickAt(nowMillis) && opening <= schedule.tickAt(nowMillis + millis);
        }
    }

    private final TailwatchClient client;
    private final OutcomeTally tally;
    private final @Nullable Duration maxAge;
    private final long holdMillis;
    private final Map<Kind, List<Position>> waiting = new LinkedHashMap<>();
    private final Outage outage = new Outage("Tailwatch to take positions");
    private final Outage longWait = new Outage("the outcomes of positions that hold back their offsets");
    private final SharedIds sharedIds;
    private final List<Sent> sent = new ArrayList<>();
    private final List<Sent> setAside = new ArrayList<>();
    private long setAsideBefore;
    private int waitingCount;
    private int putOffCount;
    private long silentSinceMillis = Long.MAX_VALUE;
    private boolean inOutage;
    private long timelySurplus;
    private long sharedIdsSettledMillis;
    private long crowdsSoughtMillis;

    /** What the cluster has said since the last sending. */
    private long newestExpiredTick = Long.MIN_VALUE;

    private long oldestEarlyTick = Long.MAX_VALUE;

    Shipments(TailwatchClient client, OutcomeTally tally, @Nullable Duration maxAge) {
        this(client, tally, maxAge, 0);
    }

    /** @param holdMillis how far after their own times the positions' ticks are */
    Shipments(TailwatchClient client, OutcomeTally tally, @Nullable Duration maxAge, long holdMillis) {
        // A device's clock may be as far ahead as over HTTP.
        this.holdMillis = holdMillis
                + (maxAge == null ? 0 : new BatchTime(0, Schedule.WALL, maxAge.toMillis()).mostAheadMillis());
        this.maxAge = maxAge;
        sharedIds = new SharedIds(maxAge != null);
        this.client = client;
        this.tally = tally;
    }

    /** With a greatest age the cluster needs each position's time, which only the form with coordinates has. */
    void add(long tick, Position position, Origin origin) {
        add(new Kind(tick, position.coordinates() != null || maxAge != null, origin, origin == Origin.OWED), position);
    }

    private void add(Kind kind, Position position) {
        waiting.computeIfAbsent(kind, key -> new ArrayList<>()).add(position);
        waitingCount++;
    }

    /**
     * Sends all for the open ticks, and some for others. Only the cluster says which are late or early. But a tick that cannot be
     * asked about now takes the answer for one that is nearer to the present, if that one was expired or early.
     */
    void send(Schedule schedule, long nowMillis) {
        long unanswered = batches().filter(batch -> batch.isOddAndUnanswered).count();
        long oddRoom = Math.min(MOST_ODD_BATCHES_AT_ONCE, MOST_ODD_BATCHES_UNANSWERED - unanswered);
        int heldCount = 0;
        for (Iterator<Map.Entry<Kind, List<Position>>> each = waiting.entrySet().iterator(); each.hasNext(); ) {
            Map.Entry<Kind, List<Position>> entry = each.next();
            Kind kind = entry.getKey();
            if (kind.opensWithin(holdMillis, schedule, nowMillis)) {
                heldCount += entry.getValue().size();
            } else if (kind.isOpen(schedule, nowMillis) || oddRoom-- > 0) {
                List<Position> all = newestFirst(entry.getValue());
                List<Sent> batches = kind.origin == Origin.OWED || kind.origin == Origin.PASSED_OVER ? setAside : sent;
                for (int from = 0; from < all.size(); from += MAX_BATCH) {
                    batches.add(new Sent(
                            kind, all.subList(from, Math.min(all.size(), from + MAX_BATCH)), schedule, nowMillis));
                }
                waitingCount -= all.size();
                each.remove();
            } else if (!kind.inDoubt && (kind.tick < newestExpiredTick || kind.tick > oldestEarlyTick)) {
                Outcome outcome = kind.tick < newestExpiredTick ? Outcome.EXPIRED : Outcome.EARLY;
                entry.getValue().forEach(position -> refuse(position, outcome));
                waitingCount -= entry.getValue().size();
                each.remove();
            }
        }
        putOffCount = waitingCount - heldCount;
        newestExpiredTick = Long.MIN_VALUE;
        oldestEarlyTick = Long.MAX_VALUE;
    }

    /** Of a vehicle's fixes in one tick the first is saved, so its newest takes that place. */
    private static List<Position> newestFirst(List<Position> positions) {
        Map<Long, Integer> firsts = new HashMap<>(2 * positions.size());
        for (int i = 0; i < positions.size(); i++) {
            Position position = positions.get(i);
            Integer first = firsts.putIfAbsent(position.vehicle(), i);
            if (first != null
                    && position.millis() > positions.get(first).millis()
                    && !namesClash(position, positions.get(first))) {
                Collections.swap(positions, first, i);
            }
        }
        return positions;
    }

    /** Of two names with one number the later is refused. The number itself means the same device as either. */
    private static boolean namesClash(Position one, Position other) {
        return one.name() != null && other.name() != null && !one.name().equals(other.name());
    }

    private CompletableFuture<Receipt> send(Kind kind, List<Position> positions, Consumer<Receipt> soFar) {
        if (kind.coordinates) {
            return client.send(
                    new CoordinateBatch(
                            kind.tick, positions.stream().map(this::fixOf).toList(), maxAge),
                    soFar);
        }
        PositionBatch.Builder batch = new PositionBatch.Builder(kind.tick);
        positions.forEach(
                position -> batch.add(position.vehicle(), position.name(), position.edge(), position.offsetDm()));
        return client.send(batch.build(), soFar);
    }

    private CoordinateBatch.Fix fixOf(Position position) {
        CoordinateBatch.Fix fix = position.coordinates();
        if (fix == null) {
            var onEdge = new CoordinateBatch.OnEdge(position.edge(), position.offsetDm());
            fix = new CoordinateBatch.Fix(
                    position.vehicle(), Double.NaN, Double.NaN, Double.NaN, Double.NaN, onEdge, position.name());
        }
        return maxAge == null ? fix : fix.madeAt(position.millis());
    }

    /** Takes in the outcomes that have come. Throws if the token lacks the right, which settles nothing. */
    void settle(long nowMillis, long lastClosedTick) {
        // A batch has positions of every shard, so one that has no leader would otherwise stop the task for all.
        boolean heard = sent.removeIf(batch -> batch.settle(nowMillis) && setAside.add(batch));
        if (heard && inOutage) {
            setAsideBefore(lastClosedTick + 1);
        }
        silentSinceMillis = heard || sent.isEmpty() ? Long.MAX_VALUE : Math.min(silentSinceMillis, nowMillis);
        inOutage = nowMillis - silentSinceMillis >= OUTAGE_MILLIS;
        if (inOutage) {
            outage.note("none of %d has had an outcome for %d s"
                    .formatted(sizeOf(sent), (nowMillis - silentSinceMillis) / 1000));
        }
        setAside.forEach(batch -> batch.settle(nowMillis));
        settleSharedIds(nowMillis);
        giveUpOnCrowds(nowMillis, lastClosedTick);
        dropSettled();
        if (!inOutage && !setAside.isEmpty() && nowMillis - setAside.get(0).firstSentMillis > LONG_WAIT_MILLIS) {
            Sent oldest = setAside.get(0);
            longWait.note("device %s has none for tick %d. Its shard may be away, or many devices may share its id"
                    .formatted(oldest.open.get(0).id(), oldest.kind.tick));
        }
    }

    private void settleSharedIds(long nowMillis) {
        if (!sharedIds.isEmpty() && Math.abs(nowMillis - sharedIdsSettledMillis) >= SHARED_ID_MILLIS) {
            sharedIdsSettledMillis = nowMillis;
            batches()
                    .filter(batch -> nowMillis - batch.firstSentMillis >= SHARED_ID_MILLIS)
                    .forEach(batch -> batch.drop(position -> settleUnasked(batch.kind.tick, position)));
        }
        sharedIds.forgetQuiet(nowMillis);
    }

    /** Only the task that saved a shared id's position knows the others' outcomes. Their tick has closed, so nothing more is lost. */
    private void giveUpOnCrowds(long nowMillis, long lastClosedTick) {
        if (Math.abs(nowMillis - crowdsSoughtMillis) < CROWD_WAIT_MILLIS / 2) {
            return;
        }
        crowdsSoughtMillis = nowMillis;
        batches()
                .filter(batch ->
                        batch.kind.tick <= lastClosedTick && nowMillis - batch.firstSentMillis >= CROWD_WAIT_MILLIS)
                .collect(Collectors.groupingBy(batch -> batch.kind.tick))
                .values()
                .forEach(this::giveUpOnCrowds);
    }

    private void giveUpOnCrowds(List<Sent> ofATick) {
        Set<Long> crowds = SharedIds.crowdsAmong(ofATick.stream().flatMap(batch -> batch.open.stream()));
        for (Sent batch : ofATick) {
            batch.drop(position -> {
                boolean isCrowded = crowds.contains(position.vehicle());
                if (isCrowded) {
                    tally.refuse(position.record(), Outcome.UNKNOWN.reason(), SharedIds.TOO_MANY);
                }
                return isCrowded;
            });
        }
    }

    private boolean settleUnasked(long tick, Position position) {
        Outcome outcome = sharedIds.outcomeOf(tick, position);
        if (outcome == Outcome.ACCEPTED) {
            tally.count("saved", 1);
        } else if (outcome != null) {
            refuse(position, outcome);
        }
        return outcome != null;
    }

    private void dropSettled() {
        batches().filter(batch -> batch.open.isEmpty()).forEach(batch -> batch.last.cancel(false));
        sent.removeIf(batch -> batch.open.isEmpty());
        setAside.removeIf(batch -> batch.open.isEmpty());
    }

    private Stream<Sent> batches() {
        return Stream.concat(sent.stream(), setAside.stream());
    }

    /** Else a time in the next century would hold its offset back until then. */
    void giveUpOnTheFarFuture(Schedule schedule, long nowMillis) {
        long longest = FURTHEST_AWAITED_TICKS * schedule.tickMillis();
        batches()
                .filter(batch -> nowMillis - batch.firstSentMillis > longest
                        && batch.kind.tick > schedule.tickAt(nowMillis + longest))
                .forEach(batch -> {
                    batch.open.forEach(position -> refuse(position, Outcome.UNKNOWN));
                    batch.drop(position -> true);
                });
        dropSettled();
    }

    void forget(Predicate<SinkRecord> isGone) {
        waiting.values().forEach(all -> all.removeIf(position -> isGone.test(position.record())));
        waiting.values().removeIf(List::isEmpty);
        waitingCount = waiting.values().stream().mapToInt(List::size).sum();
        putOffCount = Math.min(putOffCount, waitingCount);
        batches().forEach(batch -> batch.drop(position -> isGone.test(position.record())));
        dropSettled();
    }

    /**
     * Hands over the records that wait for their turn among the odd ticks, while too many are held. One device's old track has a
     * tick for each position, and must not stop the reading.
     */
    void letGoOfPutOff(Schedule schedule, long nowMillis, ReplayBacklog replayBacklog) {
        int excess = behindCount() - MOST_SET_ASIDE;
        for (var each = waiting.entrySet().iterator(); excess > 0 && each.hasNext(); ) {
            Map.Entry<Kind, List<Position>> entry = each.next();
            if (!entry.getKey().isOpen(schedule, nowMillis)
                    && !entry.getKey().opensWithin(holdMillis, schedule, nowMillis)) {
                List<Position> all = entry.getValue();
                all.stream()
                        .map(Position::record)
                        .forEach(entry.getKey().inDoubt ? replayBacklog::owe : replayBacklog::oweUnsent);
                excess -= all.size();
                waitingCount -= all.size();
                putOffCount = Math.max(0, putOffCount - all.size());
                each.remove();
            }
        }
    }

    /** While too many are set aside, stops sending the oldest that can no longer be saved, and hands over their records. */
    void letGo(long lastClosedTick, Consumer<SinkRecord> owe) {
        int held = setAsideCount();
        for (Iterator<Sent> oldest = setAside.iterator(); held > MOST_SET_ASIDE && oldest.hasNext(); ) {
            Sent batch = oldest.next();
            if (batch.kind.tick <= lastClosedTick) {
                batch.last.cancel(false);
                batch.open.forEach(position -> owe.accept(position.record()));
                held -= batch.open.size();
                oldest.remove();
            }
        }
    }

    /**
     * What was sent in an outage gets its outcomes slowly, and what a lost shard was sent may get none for minutes. Neither must
     * keep newer ticks waiting, so it stops counting towards the {@link #size}. That is done once for each tick given.
     */
    void setAsideBefore(long tick) {
        if (tick > setAsideBefore) {
            setAsideBefore = tick;
            sent.removeIf(batch -> batch.kind.tick < tick && setAside.add(batch));
        }
    }

    private void refuse(Position position, Outcome outcome) {
        if (outcome == Outcome.CONFLICT) {
            sharedIds.conflicted(position);
        }
        String detail = switch (outcome) {
            case INVALID -> position.whyInvalid();
            case EARLY -> "its time is over two ticks ahead of the cluster's";
            case EXPIRED -> "its tick has left the log, so nothing tells whether an earlier attempt saved it";
            case CONFLICT -> "the device has another position in that tick";
            case LATE ->
                maxAge == null
                        ? "its tick had closed; see " + PositionsSink.MAX_AGE_MS + " and the cluster's --close-delay-ms"
                        : "its tick had closed, or it was out of order with the device's other positions; see "
                                + PositionsSink.HOLD_MS + " and the cluster's --close-delay-ms";
            default -> "a fault hid for too long whether it was saved";
        };
        tally.refuse(position.record(), outcome.reason(), detail);
    }

    /** By how many the new positions that were saved outnumber those that the task was too slow for. */
    long timelySurplus() {
        return timelySurplus;
    }

    boolean isFull() {
        return size() >= MOST_UNDER_WAY || (inOutage && sizeOf(sent) >= MOST_IN_AN_OUTAGE);
    }

    int size() {
        return waitingCount - putOffCount + sizeOf(sent) + Math.max(0, behindCount() - MOST_SET_ASIDE);
    }

    private int setAsideCount() {
        return sizeOf(setAside);
    }

    /** Those that the present has overtaken. */
    int behindCount() {
        return setAsideCount() + putOffCount;
    }

    private static int sizeOf(Collection<Sent> batches) {
        return batches.stream().mapToInt(batch -> batch.open.size()).sum();
    }

    Stream<Position> unsettled() {
        return Stream.concat(waiting.values().stream(), batches().map(batch -> batch.open))
                .flatMap(List::stream);
    }

    private final class Sent {
        private final Kind kind;
        private final long firstSentMillis;
        private final boolean wasClosed;
        private AtomicReference<@Nullable Receipt> soFar;

        /** The positions without a final outcome, and their indexes in a receipt. */
        private List<Position> open;

        private int[] indexes;

        private CompletableFuture<Receipt> last;
        private long sentMillis;
        private boolean inDoubt;
        private boolean isOddAndUnanswered;

        Sent(Kind kind, List<Position> positions, Schedule schedule, long nowMillis) {
            this.kind = kind;
            open = positions;
            firstSentMillis = nowMillis;
            wasClosed = kind.tick <= schedule.lastClosedAt(nowMillis);
            inDoubt = kind.inDoubt;
            isOddAndUnanswered = !kind.isOpen(schedule, nowMillis);
            sendOpen(nowMillis);
        }

        private void sendOpen(long nowMillis) {
            sentMillis = nowMillis;
            indexes = IntStream.range(0, open.size()).toArray();
            soFar = new AtomicReference<>();
            last = send(kind, open, soFar::set);
        }

        void drop(Predicate<Position> isGone) {
            int[] kept = IntStream.range(0, open.size())
                    .filter(i -> !isGone.test(open.get(i)))
                    .toArray();
            open = Arrays.stream(kept).mapToObj(open::get).toList();
            indexes = Arrays.stream(kept).map(i -> indexes[i]).toArray();
        }

        /** Returns whether any position has got its outcome. */
        boolean settle(long nowMillis) {
            boolean done = last.isDone();
            try {
                Receipt receipt = done ? last.join() : soFar.getAndSet(null);
                return receipt != null && hear(receipt, done, nowMillis);
            } catch (CompletionException e) {
                return hearFailure(Objects.requireNonNullElse(e.getCause(), e), nowMillis);
            }
        }

        private boolean hearFailure(Throwable failure, long nowMillis) {
            if (Outage.isBadRequest(failure)) {
                open.forEach(position -> tally.refuse(
                        position.record(), Outcome.INVALID.reason(), String.valueOf(failure.getMessage())));
                drop(position -> true);
                return true;
            }
            outage.outwait(failure);
            inDoubt |= !(failure instanceof ClientException refusal) || refusal.mayHaveTakenEffect();
            if (nowMillis - sentMillis >= Math.min(sentMillis - firstSentMillis, LONGEST_PAUSE_MILLIS)) {
                sendOpen(nowMillis);
            }
            return false;
        }

        private boolean hear(Receipt receipt, boolean done, long nowMillis) {
            List<Position> left = new ArrayList<>();
            int accepted = 0;
            int late = 0;
            for (int i = 0; i < open.size(); i++) {
                Outcome outcome = receipt.outcome(indexes[i]);
                late += outcome == Outcome.LATE ? 1 : 0;
                if (outcome == Outcome.ACCEPTED) {
                    accepted++;
                    sharedIds.accepted(kind.tick, open.get(i));
                } else if (outcome != Outcome.UNAVAILABLE && outcome != Outcome.UNKNOWN) {
                    hearRefusal(open.get(i), outcome);
                } else if (done) {
                    // The client had no room or thread for it.
                    add(
                            new Kind(kind.tick, kind.coordinates, kind.origin, inDoubt || outcome == Outcome.UNKNOWN),
                            open.get(i));
                } else {
                    indexes[left.size()] = indexes[i];
                    left.add(open.get(i));
                }
            }
            tally.count("saved", accepted);
            // A shard that has been away keeps older ticks than the others, so all must agree.
            if (receipt.count(Outcome.EXPIRED) == receipt.codes().length) {
                newestExpiredTick = Math.max(newestExpiredTick, kind.tick);
            } else if (receipt.count(Outcome.EARLY) == receipt.codes().length) {
                oldestEarlyTick = Math.min(oldestEarlyTick, kind.tick);
            }
            if (showsTheTasksPace(nowMillis)) {
                timelySurplus += accepted - late;
            }
            boolean any = left.size() < open.size();
            isOddAndUnanswered &= !any;
            open = left;
            indexes = Arrays.copyOf(indexes, left.size());
            return any;
        }

        /** Replayed records are late however fast the task is, and so is what it sent in time into an outage. */
        private boolean showsTheTasksPace(long nowMillis) {
            return kind.origin == Origin.NEW && (wasClosed || nowMillis - firstSentMillis < OUTAGE_MILLIS);
        }

        private void hearRefusal(Position position, Outcome outcome) {
            boolean mayBeSaved = inDoubt && (outcome == Outcome.EXPIRED || outcome == Outcome.EARLY);
            refuse(position, mayBeSaved ? Outcome.UNKNOWN : outcome);
        }
    }
}
