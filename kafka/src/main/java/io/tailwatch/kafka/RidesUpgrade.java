package io.tailwatch.kafka;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the cluster what the rides sink of 0.6.0 kept in its {@link OldState}: the names and times of the running rides, and
 * the last hour's ends. It then sets the feed's floor below those, which also shows that this has been done.
 *
 * <p>The cluster may be new, or restored from a backup that lacks the topic's last changes. So it is taken to have made a
 * start only if its own queries show that.
 */
final class RidesUpgrade implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RidesUpgrade.class);

    /** Records that the old sink had not read yet may be this much older than its newest. */
    private static final Duration OVERLAP = Duration.ofHours(1);

    /** Between the old worker's clock and the cluster's. */
    private static final Duration CLOCK_ERROR = Duration.ofMinutes(1);

    /** Rides wait no longer for an upgrade that is probably not needed. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final int CHANGES_AT_ONCE = 1000;

    // In place of the time at which a change was made.
    private static final long UNSETTLED = Long.MAX_VALUE;
    private static final long REFUSED = Long.MIN_VALUE;

    /**
     * What a ride's marks say.
     *
     * @param asOf no earlier mark's record overturns a change with this time
     * @param markedMillis when the latest mark was written
     * @param settledMillis by when its change was made. If it is {@link #UNSETTLED}, its record is delivered again.
     * @param tiedEnds the earlier ends of the latest mark's millisecond, which the cluster must know if they are read again
     */
    private record Past(
            OldState.Mark latest, long asOf, long markedMillis, long settledMillis, List<OldState.Mark> tiedEnds) {
        private static final Comparator<OldState.Mark> ORDER = Comparator.<OldState.Mark>comparingLong(
                        mark -> Objects.requireNonNullElse(mark.rank(), mark.millis()))
                .thenComparing(OldState.Mark::ends)
                .thenComparingLong(OldState.Mark::offset);

        static Past of(OldState.Mark mark, long writtenMillis) {
            long asOf = TimeUnit.MILLISECONDS.toNanos(mark.millis()) + Objects.requireNonNullElse(mark.nanos(), 0L);
            return new Past(mark, asOf, writtenMillis, UNSETTLED, List.of());
        }

        Past and(Past other) {
            Past later = ORDER.compare(other.latest, latest) > 0 ? other : this;
            Past earlier = ORDER.compare(other.latest, latest) > 0 ? this : other;
            boolean losesATie = earlier.latest.ends()
                    && !later.latest.ends()
                    && !Sequence.follows(later.latest.sequence(), earlier.latest.sequence());
            long least = earlier.asOf + (losesATie ? 1 : 0);
            List<OldState.Mark> ends = Stream.of(earlier.tiedEnds, List.of(earlier.latest), later.tiedEnds)
                    .flatMap(List::stream)
                    .filter(mark -> mark.ends()
                            && mark.millis() == later.latest.millis()
                            && Sequence.follows(later.latest.sequence(), mark.sequence()))
                    .distinct()
                    .toList();
            return new Past(later.latest, Math.max(later.asOf, least), later.markedMillis, later.settledMillis, ends);
        }

        Past settled(long millis) {
            return new Past(latest, asOf, markedMillis, Math.min(settledMillis, millis), tiedEnds);
        }
    }

    private final TailwatchClient client;
    private final QueryLookups lookups;
    private final OldState state;
    private final String feed;
    private final Duration longestRide;
    private final ExecutorService background = Executors.newSingleThreadExecutor();

    RidesUpgrade(Settings settings, TailwatchClient client, QueryLookups lookups, OldState state) {
        this.client = client;
        this.lookups = lookups;
        this.state = state;
        feed = settings.getString(Settings.FEED);
        longestRide = RidesSink.longestRide(settings);
    }

    /** Returns once rides may be changed. If it fails, it may be run again. */
    void runIfDue(ClusterTime.Reading time) throws InterruptedException, ExecutionException {
        String floorPath =
                "/v1/feeds/" + URLEncoder.encode(feed, StandardCharsets.UTF_8).replace("+", "%20") + "/floor";
        if (client.request("GET", floorPath, null).hasNonNull("as_of")) {
            return;
        }
        Map<Long, StandingQuery> running = lookups.standingIn(feed);
        if (running.values().stream().anyMatch(RidesUpgrade::isOld)) {
            run(running, time);
            return;
        }
        // At most some ends are left to tell, and their times order them however late they come.
        try {
            background.submit(() -> runUntilDone(time)).get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException slow) {
            LOG.info("Rides go on while the sink looks for the state topic of release 0.6.0");
        }
    }

    private static boolean isOld(StandingQuery query) {
        return query.asOf() == StandingQuery.NO_TIME;
    }

    private @Nullable Void runUntilDone(ClusterTime.Reading time) throws InterruptedException {
        while (true) {
            try {
                run(lookups.standingIn(feed), time);
                return null;
            } catch (ExecutionException | RuntimeException e) {
                if (background.isShutdown()) {
                    return null;
                }
                LOG.warn("Rides go on, but the sink cannot tell whether it has to upgrade them: {}", e.toString());
                Thread.sleep(PATIENCE.multipliedBy(12).toMillis());
            }
        }
    }

    private void run(Map<Long, StandingQuery> running, ClusterTime.Reading time)
            throws InterruptedException, ExecutionException {
        long nowMillis = time.nowMillis();
        Reading reading = new Reading(running, time.schedule(), nowMillis - longestRide.toMillis());
        if (!state.read(nowMillis - longestRide.plus(OldState.NAMES_PERIOD).toMillis(), reading::note)) {
            return;
        }
        List<Change> changes = reading.changes();
        for (int from = 0; from < changes.size(); from += CHANGES_AT_ONCE) {
            client.applyChanges(changes.subList(from, Math.min(changes.size(), from + CHANGES_AT_ONCE))).stream()
                    .filter(receipt ->
                            receipt.outcome() != ChangeOutcome.APPLIED && receipt.outcome() != ChangeOutcome.SUPERSEDED)
                    .forEach(receipt ->
                            LOG.warn("The cluster has not taken over query {}: {}", receipt.query(), receipt.detail()));
        }
        client.raiseFloor(feed, Instant.ofEpochMilli(Math.min(reading.floorMillis, nowMillis - OVERLAP.toMillis())));
        LOG.info("The cluster has taken over {} rides of the feed {} from the state topic", changes.size(), feed);
    }

    @Override
    public void close() {
        background.shutdownNow();
    }

    /** It keeps only what bears on a running query, or lies above the floor. */
    private final class Reading {
        private final Map<Long, StandingQuery> running;
        private final Schedule schedule;

        /** The cluster has every change that the old sink made before this. */
        private final long knownMillis;

        private final Set<Long> vehicles = new HashSet<>();
        private final Map<Long, String> names = new HashMap<>();
        private final Map<Long, Past> ofRunning = new HashMap<>();
        private final Map<Long, Past> ofOthers = new HashMap<>();
        private long floorMillis;
        private int prunedSize;

        Reading(Map<Long, StandingQuery> running, Schedule schedule, long floorMillis)
                throws InterruptedException, ExecutionException {
            this.running = running;
            this.schedule = schedule;
            this.floorMillis = floorMillis;
            for (StandingQuery one : running.values()) {
                vehicles.add(one.query().rider());
                vehicles.addAll(one.query().exclude());
            }
            Stream<Long> lastAdded = running.values().stream()
                    .filter(one -> isOld(one) && one.query().fromTick() == Query.AT_ONCE)
                    .max(Comparator.comparingLong(StandingQuery::addedVersion))
                    .map(one -> one.query().id())
                    .stream();
            knownMillis = lookups.newest(lastAdded).values().stream()
                    .filter(RidesUpgrade::isOld)
                    .mapToLong(one -> (one.firstTick() - 1) * schedule.tickMillis() - CLOCK_ERROR.toMillis())
                    .findAny()
                    .orElse(0);
        }

        private Map<Long, Past> pastsFor(long id) {
            return running.containsKey(id) ? ofRunning : ofOthers;
        }

        void note(OldState.Entry entry, long writtenMillis) {
            String device = entry.device();
            OldState.Span span = entry.span();
            OldState.Mark mark = entry.ride();
            if (device != null && Names.nameOf(device) != null && vehicles.contains(Names.number(device))) {
                names.put(Names.number(device), device);
            } else if (span != null && span.feed().equals(feed)) {
                pastsFor(span.query()).computeIfPresent(span.query(), (id, past) -> past.settled(writtenMillis));
            } else if (mark != null
                    && (mark.sink() == null || mark.sink().feed().equals(feed))) {
                note(mark, writtenMillis);
            }
        }

        private void note(OldState.Mark mark, long writtenMillis) {
            long id = Names.number(mark.id());
            if (mark.refusedMillis() != null) {
                pastsFor(id)
                        .computeIfPresent(
                                id,
                                (same, past) -> past.latest.offset() == mark.offset() ? past.settled(REFUSED) : past);
                return;
            }
            pastsFor(id).merge(id, Past.of(mark, writtenMillis), Past::and);
            long millis = Math.min(mark.millis(), Math.min(writtenMillis, knownMillis));
            floorMillis = Math.max(floorMillis, millis - OVERLAP.toMillis());
            if (ofOthers.size() > 2 * prunedSize) {
                ofOthers.values().removeIf(this::isBelowTheFloor);
                prunedSize = ofOthers.size();
            }
        }

        private boolean isBelowTheFloor(Past past) {
            return past.asOf <= TimeUnit.MILLISECONDS.toNanos(floorMillis);
        }

        List<Change> changes() throws InterruptedException, ExecutionException {
            ofOthers.values().removeIf(this::isBelowTheFloor);
            Map<Long, StandingQuery> doubted = lookups.newest(Stream.of(ofRunning, ofOthers)
                    .flatMap(pasts -> pasts.entrySet().stream())
                    .filter(ride -> isInDoubt(ride.getValue()))
                    .map(Map.Entry::getKey));
            List<Change> changes = new ArrayList<>();
            ofRunning.forEach((id, past) -> {
                Query named = named(Objects.requireNonNull(running.get(id)).query(), past.latest.id());
                // Until it has a time, a query counts as of when it was added, which a lagging sink did after its end.
                changes.add(Change.start(named, AsOf.instant(past.asOf - 1)).at(Sequence.TAKEOVER));
                if (past.latest.ends()) {
                    changes.add(end(past));
                } else {
                    start(named, past, isSettledHere(past, doubted.get(id), StandingQuery::firstTick))
                            .ifPresent(changes::add);
                }
                past.tiedEnds.forEach(mark -> changes.add(end(Past.of(mark, past.markedMillis))));
            });
            // A settled start without a query was refused, or its ride was ended over HTTP.
            ofOthers.forEach((id, past) -> {
                if (past.latest.ends() || isSettledHere(past, doubted.get(id), StandingQuery::lastTick)) {
                    changes.add(end(past));
                }
            });
            return changes;
        }

        private boolean isInDoubt(Past past) {
            return !past.latest.ends() && past.settledMillis != UNSETTLED && past.settledMillis >= knownMillis;
        }

        /** In doubt, that tick of the id's newest query must show that the cluster was there after the mark. */
        private boolean isSettledHere(Past past, @Nullable StandingQuery newest, ToLongFunction<StandingQuery> tick) {
            return isInDoubt(past)
                    ? newest != null && isOld(newest) && tick.applyAsLong(newest) >= schedule.tickAt(past.markedMillis)
                    : past.settledMillis != UNSETTLED;
        }

        /** A start that is delivered again may differ from the query, and must then replace it. So this comes just before it. */
        private Optional<Change> start(Query named, Past past, boolean isSettled) {
            Sequence sequence = past.latest.sequence();
            if (isSettled) {
                return Optional.of(Change.start(named, AsOf.instant(past.asOf)).at(sequence));
            }
            return sequence == null || sequence.offset() == 0
                    ? Optional.empty()
                    : Optional.of(Change.start(named, AsOf.instant(past.asOf))
                            .at(new Sequence(sequence.partition(), sequence.offset() - 1)));
        }

        private Change end(Past past) {
            return Change.end(past.latest.id(), feed, AsOf.instant(past.asOf)).at(past.latest.sequence());
        }

        private Query named(Query query, String ride) {
            return query.named(new QueryNames(
                    Names.nameOf(ride),
                    names.get(query.rider()),
                    query.exclude().stream()
                            .map(names::get)
                            .filter(Objects::nonNull)
                            .toList()));
        }
    }
}
