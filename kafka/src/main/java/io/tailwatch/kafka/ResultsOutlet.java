package io.tailwatch.kafka;

import io.tailwatch.client.Subscription;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a feed from where its connector left off. Not thread-safe. */
final class ResultsOutlet implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ResultsOutlet.class);
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MOST_EVENTS_WAITING = 16;

    /** Connect keeps an offset only with a record. So that a restart need not go far back, a lull this long is noted. */
    private static final int LULL_TICKS = 10;

    private final Settings settings;
    private final String connector;
    private final String feed;
    private final Names names = new Names();
    private final Spans spans = new Spans();
    private final Outage outage = new Outage("the stream of results");
    private final State state;
    private final TailwatchClient client;
    private final ClusterTime time;
    private final @Nullable Bookmark committed;

    /** Those that follow the committed offset. They are gathered only until the task has found its place. */
    private final List<Bookmark> lullEnds = new ArrayList<>();

    private final List<FeedEvent> arrived = new ArrayList<>();
    private @Nullable ResultRecords records;
    private @Nullable Following following;

    /** The {@link Bookmark#name} of the last record, of this task or one before it. */
    private String lastWritten;

    /** After which a restart would begin, once Connect has kept the last record's offset. */
    private long keptTick;

    private boolean placeStored;
    private boolean wasPartial;

    /** One subscription, whose ticks have that schedule's length. */
    private record Following(Subscription subscription, BlockingQueue<FeedEvent> events, Schedule schedule) {}

    ResultsOutlet(Settings settings, @Nullable Bookmark committed, State state) {
        this.settings = settings;
        this.committed = committed;
        this.state = state;
        connector = settings.connector();
        feed = settings.getString(Settings.FEED);
        lastWritten = committed == null ? "" : committed.name();
        time = new ClusterTime(settings);
        client = new TailwatchClient(settings.clientOptions().withClock(time));
    }

    /** The records of the events that have come, after a short wait for one. */
    List<SourceRecord> next() throws InterruptedException {
        ClusterTime.Reading reading = time.latest();
        if (reading != null && records == null && state.catchUp(this::learn)) {
            records = new ResultRecords(settings, names, findPlace(reading));
        }
        placeStored = placeStored || (records != null && state.write(State.PATIENCE));
        if (reading == null || records == null || !placeStored) {
            Thread.sleep(POLL.toMillis());
            return List.of();
        }
        if (following == null
                || following.schedule.tickMillis() != reading.schedule().tickMillis()) {
            unsubscribe();
            Bookmark place = records.passed().in(reading.schedule(), reading.nowMillis());
            if (!place.equals(records.passed())) {
                records = new ResultRecords(settings, names, place);
                keptTick = place.tick();
            }
            following = subscribe(place, reading.schedule());
        }
        gather(following);
        state.readOn(this::learn);
        return !arrived.isEmpty() && learnAllAboutArrived() ? write(records, reading) : List.of();
    }

    /** A sink writes a name before the cluster hears of its id. Results whose names are known wait for no broker. */
    private boolean learnAllAboutArrived() throws InterruptedException {
        long[] nameless = arrived.stream()
                .flatMap(event -> event.results().stream())
                .flatMapToLong(
                        result -> LongStream.concat(LongStream.of(result.query()), LongStream.of(result.vehicles())))
                .filter(names::lacks)
                .toArray();
        if ((nameless.length > 0 || arrived.stream().anyMatch(FeedEvent::partial)) && !state.catchUp(this::learn)) {
            return false;
        }
        LongStream.of(nameless).filter(names::lacks).forEach(id -> names.note(Long.toString(id)));
        return true;
    }

    private Bookmark findPlace(ClusterTime.Reading reading) {
        Schedule schedule = reading.schedule();
        long now = reading.nowMillis();
        Optional<Bookmark> stored = Stream.concat(
                        Stream.ofNullable(committed).map(place -> place.in(schedule, now)),
                        lullEnds.stream()
                                .map(place -> place.in(schedule, now))
                                // 0.5.0 may have noted one by a server's wrong clock.
                                .filter(place -> place.tick() <= schedule.tickAt(now)))
                .max(Comparator.comparingLong(Bookmark::tick).thenComparingLong(Bookmark::query));
        lullEnds.clear();
        Bookmark place = stored.orElse(Bookmark.after(schedule.lastClosedAt(now) - 1, schedule, null));
        keptTick = place.tick();
        if (stored.isEmpty()) {
            // Else a crash before Connect first keeps an offset would skip ticks.
            noteLull(place);
        }
        return place;
    }

    private Following subscribe(Bookmark place, Schedule schedule) {
        BlockingQueue<FeedEvent> events = new ArrayBlockingQueue<>(MOST_EVENTS_WAITING);
        Subscription subscription =
                client.subscribeToFeed(feed, place.firstTickToRead(), Query.FOREVER, (event, receivedMillis) -> {
                    // The stream may reach a restored cluster before its status does.
                    if (Math.round((double) event.deadlineMillis() / event.tick()) != schedule.tickMillis()) {
                        throw new ConnectException("the cluster's ticks now have another length");
                    }
                    try {
                        events.put(event);
                    } catch (InterruptedException closed) {
                        Thread.currentThread().interrupt();
                        throw new ConnectException(closed);
                    }
                });
        return new Following(subscription, events, schedule);
    }

    private void unsubscribe() {
        if (following != null) {
            following.subscription.close();
            // Its listener may be waiting for room.
            following.events.clear();
        }
        following = null;
        arrived.clear();
    }

    private void gather(Following from) throws InterruptedException {
        if (!arrived.isEmpty()) {
            return;
        }
        FeedEvent first = from.events.poll(POLL.toMillis(), TimeUnit.MILLISECONDS);
        if (first != null) {
            arrived.add(first);
            from.events.drainTo(arrived);
        } else if (from.subscription.done().isDone()) {
            try {
                from.subscription.done().get();
                outage.note("it has ended");
            } catch (ExecutionException e) {
                outage.outwait(Objects.requireNonNullElse(e.getCause(), e));
            }
            unsubscribe();
        }
    }

    private List<SourceRecord> write(ResultRecords maker, ClusterTime.Reading reading) throws InterruptedException {
        List<SourceRecord> written = new ArrayList<>();
        // Silence has then said that they were no change, which a restart must not take back by calling them late.
        boolean leftResultsOut = false;
        for (FeedEvent sent : arrived) {
            FeedEvent event = spans.complete(sent, reading.schedule());
            spans.endedBefore(sent, reading.schedule(), feed).forEach(span -> state.add(Entry.of(span)));
            warnIfPartial(event);
            List<SourceRecord> own =
                    maker.of(event.isLateAt(reading.nowMillis()) ? event.late() : event, reading.schedule());
            if (!own.isEmpty()) {
                lastWritten = maker.passed().name();
                keptTick = event.tick();
            }
            leftResultsOut =
                    own.isEmpty() && (leftResultsOut || !event.results().isEmpty());
            written.addAll(own);
        }
        arrived.clear();
        if (maker.passed().tick() - keptTick >= (leftResultsOut ? 1 : LULL_TICKS)) {
            noteLull(maker.passed());
        }
        state.write(State.A_MOMENT);
        return written;
    }

    private void learn(Entry entry) {
        Entry.Lull lull = entry.lull();
        if (entry.device() != null) {
            names.note(entry.device());
        } else if (entry.ride() != null) {
            names.note(entry.ride().id());
        } else if (entry.span() != null && entry.span().feed().equals(feed)) {
            spans.note(entry.span());
        } else if (entry.reset() != null && entry.reset().connector().equals(connector)) {
            lullEnds.clear();
        } else if (records == null
                && lull != null
                && lull.connector().equals(connector)
                && lull.feed().equals(feed)
                && lull.after().equals(lastWritten)) {
            lullEnds.add(lull.end());
        }
    }

    private void noteLull(Bookmark end) {
        state.add(
                Entry.of(new Entry.Lull(connector, feed, lastWritten, end.tick() + 1, end.timeMillis(), end.stale())));
        keptTick = end.tick();
    }

    private void warnIfPartial(FeedEvent event) {
        if (event.partial() && !wasPartial) {
            LOG.warn(
                    "From tick {}, the cluster may have forgotten queries of the feed {}. Only the rides sink's get records, as incomplete",
                    event.tick(),
                    feed);
        }
        wasPartial = event.partial();
    }

    @Override
    public void close() {
        time.close();
        client.close();
        try (state) {
            state.write(State.PATIENCE);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
