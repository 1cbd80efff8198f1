package io.tailwatch.kafka;

import io.tailwatch.client.Subscription;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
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

    private final String connector;
    private final String feed;
    private final Names names = new Names();
    private final BlockingQueue<FeedEvent> events = new ArrayBlockingQueue<>(MOST_EVENTS_WAITING);
    private final ResultRecords records;
    private final StateTopic state;
    private final TailwatchClient client;
    private final ClusterTime time;
    private @Nullable Subscription subscription;

    /** Where a restart would begin, once Connect has kept the last record's offset. */
    private long resumeTick;

    private boolean wasPartial;

    ResultsOutlet(Settings settings, ResultRecords.@Nullable Offset committed) {
        connector = settings.connector();
        feed = settings.getString(Settings.FEED);
        records = new ResultRecords(settings, names, committed);
        resumeTick = committed == null ? Subscription.FROM_NOW : committed.tick();
        state = new StateTopic(settings);
        client = settings.newClient();
        time = new ClusterTime(settings);
    }

    /** The records of the events that have come, after a short wait for one. */
    List<SourceRecord> next() throws InterruptedException {
        ClusterTime.Reading reading = time.latest();
        if (reading != null && subscription == null) {
            subscription = subscribe(reading);
        }
        FeedEvent first = events.poll(POLL.toMillis(), TimeUnit.MILLISECONDS);
        if (first == null || reading == null) {
            requireSubscription();
            return List.of();
        }
        List<FeedEvent> all = new ArrayList<>(List.of(first));
        events.drainTo(all);
        // A sink writes a name before the cluster hears of its id.
        state.catchUp(this::learnName);
        List<SourceRecord> written = new ArrayList<>();
        for (FeedEvent event : all) {
            warnIfPartial(event);
            written.addAll(records.of(event.isLateAt(reading.nowMillis()) ? event.late() : event));
        }
        ResultRecords.Offset last = records.last();
        resumeTick = last == null ? resumeTick : Math.max(resumeTick, last.tick());
        long nextTick = all.get(all.size() - 1).tick() + 1;
        if (nextTick - resumeTick > LULL_TICKS) {
            noteLull(nextTick);
        }
        return written;
    }

    private Subscription subscribe(ClusterTime.Reading reading) {
        state.catchUp(entry -> {
            learnName(entry);
            Entry.Lull lull = entry.lull();
            if (lull != null && lull.equals(lullUntil(lull.nextTick()))) {
                resumeTick = Math.max(resumeTick, lull.nextTick());
            }
        });
        if (resumeTick == Subscription.FROM_NOW) {
            // Else a crash before Connect first keeps an offset would skip ticks.
            noteLull(reading.schedule().lastClosedAt(reading.nowMillis()));
        }
        return client.subscribeToFeed(feed, resumeTick, Query.FOREVER, (event, receivedMillis) -> {
            try {
                events.put(event);
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
                throw new ConnectException(closed);
            }
        });
    }

    private void requireSubscription() throws InterruptedException {
        if (subscription != null && subscription.done().isDone()) {
            try {
                subscription.done().get();
            } catch (ExecutionException e) {
                throw new ConnectException(e.getMessage(), e);
            }
            throw new ConnectException("the stream of the feed " + feed + " has ended");
        }
    }

    private void learnName(Entry entry) {
        if (entry.device() != null) {
            names.note(entry.device());
        } else if (entry.ride() != null) {
            names.note(entry.ride().id());
        }
    }

    private Entry.Lull lullUntil(long nextTick) {
        ResultRecords.Offset last = records.last();
        return new Entry.Lull(connector, feed, last == null ? "" : last.tick() + "/" + last.query(), nextTick);
    }

    private void noteLull(long nextTick) {
        state.add(Entry.of(lullUntil(nextTick)));
        state.write();
        resumeTick = nextTick;
    }

    private void warnIfPartial(FeedEvent event) {
        if (event.partial() && !wasPartial) {
            LOG.warn(
                    "From tick {}, the feed {} may lack rides that ended so long ago that the cluster has forgotten them",
                    event.tick(),
                    feed);
        }
        wasPartial = event.partial();
    }

    @Override
    public void close() {
        time.close();
        client.close();
        state.close();
    }
}
