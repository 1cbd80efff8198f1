package io.tailwatch.kafka;

import io.tailwatch.client.Subscription;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/** Follows a feed from where its connector left off. Not thread-safe. */
final class ResultsOutlet implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final int MOST_EVENTS_WAITING = 16;

    private record Following(Subscription subscription, BlockingQueue<FeedEvent> events) {}

    private final Settings settings;
    private final Outage outage = new Outage("the stream of results");
    private final Outage lackOfNames = new Outage("the state topic of the release before");
    private final TailwatchClient client;
    private final ClusterTime time;
    private final Map<Long, String> oldNames = new HashMap<>();

    /** Null once nothing is needed of it. */
    private @Nullable OldState oldState;

    private @Nullable Bookmark start;
    private @Nullable CompletableFuture<Bookmark> search;
    private @Nullable ResultRecords records;
    private @Nullable Following following;

    ResultsOutlet(Settings settings, @Nullable Map<String, ?> offset, OldState oldState) {
        this.settings = settings;
        start = Bookmark.of(offset);
        this.oldState = Bookmark.isOld(offset) ? oldState : null;
        time = new ClusterTime(settings);
        client = new TailwatchClient(settings.clientOptions().withClock(time));
    }

    /** The records of the events that have come, after a short wait for one. */
    List<SourceRecord> next() throws InterruptedException {
        ClusterTime.Reading reading = time.latest();
        if (reading == null || !readOldNames(reading.nowMillis()) || !findStart(reading)) {
            Thread.sleep(POLL.toMillis());
            return List.of();
        }
        if (records == null
                || records.schedule().tickMillis() != reading.schedule().tickMillis()) {
            unsubscribe();
            records = recordsAfter(records == null ? Objects.requireNonNull(start) : records.passed(), reading);
        }
        if (following == null) {
            following = subscribe(records);
        }
        List<SourceRecord> written = new ArrayList<>();
        for (FeedEvent event : gather(following)) {
            written.addAll(records.of(event.isLateAt(reading.nowMillis()) ? event.late() : event));
        }
        return written;
    }

    /** The ticks from before an upgrade have no names in the cluster, and the rides sink may not have given it theirs yet. */
    private boolean readOldNames(long nowMillis) {
        try {
            if (oldState != null) {
                long since = nowMillis
                        - Duration.ofHours(RidesSink.MOST_HOURS)
                                .plus(OldState.NAMES_PERIOD)
                                .toMillis();
                oldState.read(since, (entry, writtenMillis) -> {
                    String id =
                            entry.ride() == null ? entry.device() : entry.ride().id();
                    if (id != null && Names.nameOf(id) != null) {
                        oldNames.put(Names.number(id), id);
                    }
                });
            }
            oldState = null;
        } catch (KafkaException e) {
            lackOfNames.outwait(e);
        }
        return oldState == null;
    }

    /** With no offset it begins with the present. The results that the feed has had before are a gap. */
    private boolean findStart(ClusterTime.Reading reading) throws InterruptedException {
        if (start != null) {
            return true;
        }
        if (search == null) {
            Schedule schedule = reading.schedule();
            long closed = schedule.lastClosedAt(reading.nowMillis());
            search = FeedPast.firstTick(client, settings.getString(Settings.FEED), closed)
                    .thenApply(first -> Bookmark.after(
                            closed - 1, schedule, first.isEmpty() ? null : first.getAsLong() * schedule.tickMillis()));
        }
        try {
            start = search.get(POLL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            search = null;
            outage.outwait(Objects.requireNonNullElse(e.getCause(), e));
        } catch (TimeoutException notYet) {
            // The next poll goes on waiting.
        }
        return start != null;
    }

    private ResultRecords recordsAfter(Bookmark place, ClusterTime.Reading reading) {
        Schedule schedule = reading.schedule();
        long now = reading.nowMillis();
        // A source with no offset has passed nothing in silence.
        long lastPastTick = search != null && records == null ? place.tick() : schedule.lastClosedAt(now);
        return new ResultRecords(settings, schedule, place.in(schedule, now), lastPastTick, oldNames);
    }

    private Following subscribe(ResultRecords after) {
        BlockingQueue<FeedEvent> events = new ArrayBlockingQueue<>(MOST_EVENTS_WAITING);
        long tickMillis = after.schedule().tickMillis();
        Subscription subscription = client.subscribeToFeed(
                settings.getString(Settings.FEED), after.firstTickToRead(), Query.FOREVER, (event, receivedMillis) -> {
                    // The stream may reach a restored cluster before its status does.
                    if (Math.round((double) event.deadlineMillis() / event.tick()) != tickMillis) {
                        throw new ConnectException("the cluster's ticks now have another length");
                    }
                    try {
                        events.put(event);
                    } catch (InterruptedException closed) {
                        Thread.currentThread().interrupt();
                        throw new ConnectException(closed);
                    }
                });
        return new Following(subscription, events);
    }

    private void unsubscribe() {
        if (following != null) {
            following.subscription.close();
            // Its listener may be waiting for room.
            following.events.clear();
        }
        following = null;
    }

    private List<FeedEvent> gather(Following from) throws InterruptedException {
        List<FeedEvent> arrived = new ArrayList<>();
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
        return arrived;
    }

    @Override
    public void close() {
        time.close();
        client.close();
    }
}
