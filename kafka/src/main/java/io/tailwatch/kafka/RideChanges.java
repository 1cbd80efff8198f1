package io.tailwatch.kafka;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends rides' starts and ends to the cluster, which orders them. Sending any of them again is safe. Thread-safe. */
final class RideChanges {
    /** A like start is only a repeat within this part of a ride's longest life. A later one prolongs the ride. */
    private static final int REPEAT_WITHIN_ONE_IN = 24;

    /**
     * @param awaitsId whether a start is kept back while another feed's query has its id, since the cluster's refusal is final
     * @param givesUp whether a start is recorded as an end, so that it stays refused. It never ends a query that runs.
     */
    record Attempt(RideRecord ride, boolean awaitsId, boolean givesUp) {}

    enum Kind {
        STARTED,
        ENDED,
        SUPERSEDED,
        /** A dead letter. */
        REFUSED,
        NO_ROOM,
        /** The same, for a start that would replace a query. */
        NO_ROOM_TO_REPLACE,
        AWAITS_ID
    }

    record Verdict(Kind kind, String reason, String detail) {
        Verdict(Kind kind) {
            this(kind, "", "");
        }

        static Verdict refused(String reason, String detail) {
            return new Verdict(Kind.REFUSED, reason, detail);
        }
    }

    private record Running(Query query, long asOf) {}

    private record Sent(int index, Change change, @Nullable Running found) {
        boolean meetsItsTime() {
            return found != null && found.asOf == change.asOf();
        }
    }

    private final TailwatchClient client;
    private final String feed;
    private final long maxMillis;
    private final QueryLookups lookups;

    RideChanges(Settings settings, TailwatchClient client, QueryLookups lookups) {
        this.client = client;
        this.lookups = lookups;
        feed = settings.getString(Settings.FEED);
        maxMillis = RidesSink.longestRide(settings).toMillis();
    }

    boolean hasExpired(RideRecord ride, long nowMillis) {
        return !ride.ends() && ride.millis() + maxMillis <= nowMillis;
    }

    /** One verdict for each. */
    List<Verdict> apply(List<Attempt> attempts, ClusterTime.Reading time)
            throws InterruptedException, ExecutionException {
        Map<Long, Running> running = lookUp(attempts.stream().map(Attempt::ride).filter(ride -> !ride.ends()), time);
        List<Verdict> verdicts = new ArrayList<>(Collections.nCopies(attempts.size(), new Verdict(Kind.AWAITS_ID)));
        List<Sent> sent = new ArrayList<>();
        for (int i = 0; i < attempts.size(); i++) {
            Attempt attempt = attempts.get(i);
            Running found = running.get(attempt.ride.number());
            boolean isTaken = found != null && !found.query.feed().equals(feed);
            if (isTaken && attempt.awaitsId) {
                continue;
            }
            Change change =
                    changeOf(attempt, isTaken ? null : found, time.schedule()).at(attempt.ride.sequence());
            sent.add(new Sent(i, change, found));
            if (!isTaken && (found == null || change.asOf() >= found.asOf)) {
                Query started = change.query();
                running.compute(
                        change.id(), (id, before) -> started == null ? null : new Running(started, change.asOf()));
            }
        }
        List<ChangeReceipt> receipts =
                client.applyChanges(sent.stream().map(Sent::change).toList());
        Map<Long, Running> outlived = lookUp(
                IntStream.range(0, sent.size())
                        .filter(i -> isOvertaken(receipts.get(i)))
                        .filter(i -> sent.get(i).change.isEnd() || sent.get(i).meetsItsTime())
                        .mapToObj(i -> attempts.get(sent.get(i).index).ride),
                time);
        for (int i = 0; i < sent.size(); i++) {
            Sent one = sent.get(i);
            RideRecord ride = attempts.get(one.index).ride;
            verdicts.set(
                    one.index,
                    ride.ends()
                            ? ofEnd(receipts.get(i), outlived.get(one.change.id()))
                            : ofStart(receipts.get(i), one, ride, outlived.get(one.change.id())));
        }
        return verdicts;
    }

    /** A query's last tick is part of it, so a repeat must give the running one's, or it would replace that query. */
    private Change changeOf(Attempt attempt, @Nullable Running found, Schedule schedule) {
        RideRecord ride = attempt.ride;
        Instant asOf = AsOf.instant(ride.asOf());
        if (ride.ends() || (attempt.givesUp && found == null)) {
            return Change.end(ride.id(), feed, asOf);
        }
        long untilMillis = ride.millis() + maxMillis;
        Query repeated = found == null
                        || found.query.untilTick() < schedule.tickAt(untilMillis - maxMillis / REPEAT_WITHIN_ONE_IN)
                ? null
                : ride.likeThe(found.query);
        return Change.start(repeated == null ? ride.query(feed, schedule.tickAt(untilMillis)) : repeated, asOf);
    }

    private static boolean isOvertaken(ChangeReceipt receipt) {
        return receipt.outcome() == ChangeOutcome.SUPERSEDED || receipt.outcome() == ChangeOutcome.TOO_OLD;
    }

    private static Verdict ofStart(ChangeReceipt receipt, Sent sent, RideRecord ride, @Nullable Running outlived) {
        if (isOvertaken(receipt)
                && outlived != null
                && outlived.asOf == ride.asOf()
                && ride.likeThe(outlived.query) == null) {
            return Verdict.refused("superseded", "the ride runs as another start with the same time states it");
        }
        boolean isBehindARunningOne = sent.found != null && sent.found.asOf >= sent.change.asOf();
        if (receipt.outcome() == ChangeOutcome.SUPERSEDED || (isOvertaken(receipt) && isBehindARunningOne)) {
            return new Verdict(Kind.SUPERSEDED);
        }
        if (sent.change.isEnd()) {
            return Verdict.refused("full", "the cluster has no room for its query, and too many starts wait for it");
        }
        return switch (receipt.outcome()) {
            case APPLIED -> new Verdict(Kind.STARTED);
            case FULL -> new Verdict(sent.found == null ? Kind.NO_ROOM : Kind.NO_ROOM_TO_REPLACE);
            case TOO_OLD -> Verdict.refused("expired", String.valueOf(receipt.detail()));
            default -> invalid(receipt);
        };
    }

    private Verdict ofEnd(ChangeReceipt receipt, @Nullable Running outlived) {
        if (isOvertaken(receipt)) {
            return outlived == null || !outlived.query.feed().equals(feed)
                    ? new Verdict(Kind.SUPERSEDED)
                    : Verdict.refused("superseded", "the ride goes on, since it has a start with a later time");
        }
        return switch (receipt.outcome()) {
            case APPLIED -> new Verdict(Kind.ENDED);
            case FULL -> new Verdict(Kind.NO_ROOM_TO_REPLACE);
            default -> invalid(receipt);
        };
    }

    private static Verdict invalid(ChangeReceipt receipt) {
        return Verdict.refused("invalid", String.valueOf(receipt.detail()));
    }

    private Map<Long, Running> lookUp(Stream<RideRecord> rides, ClusterTime.Reading time)
            throws InterruptedException, ExecutionException {
        long tick = time.schedule().tickAt(time.nowMillis());
        Map<Long, Running> running = new HashMap<>();
        lookups.standing(rides.map(RideRecord::number), tick)
                .forEach((id, one) -> running.put(id, new Running(one.query(), one.asOf())));
        return running;
    }
}
