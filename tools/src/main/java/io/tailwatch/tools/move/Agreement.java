package io.tailwatch.tools.move;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** How alike the two clusters' results are, for the same queries and ticks. Thread-safe. */
final class Agreement {
    /** The new cluster may have this much more of its results stale or missing than the old one. */
    private static final double MOST_WORSE = 0.01;

    private record Key(long query, long tick) {}

    private final Map<Key, Result> onOld = new ConcurrentHashMap<>();
    private final Map<Key, Result> onNew = new ConcurrentHashMap<>();

    /**
     * @param sameScores of the results that both have exactly
     * @param matches the old cluster's, in those
     * @param sharedMatches the share of them that the new one lists too
     */
    record Figures(
            long results,
            long staleOnOld,
            long staleOnNew,
            long compared,
            long sameScores,
            long matches,
            double sharedMatches) {
        Optional<String> objection(double leastShared) {
            if (staleOnNew > staleOnOld + MOST_WORSE * results || (results > 0 && compared == 0)) {
                return Optional.of("too many results are stale or missing");
            }
            if (matches == 0 && leastShared > 0) {
                return Optional.of("no matches could be compared: start a query for a live rider on both clusters,"
                        + " or give --agreement 0");
            }
            return sharedMatches < leastShared ? Optional.of("the results differ too much") : Optional.empty();
        }

        String describe() {
            return String.format(
                    Locale.ROOT,
                    "%,d compared, %,d identical, %.2f%% of the matches shared; stale or missing: %,d old, %,d new",
                    compared,
                    sameScores,
                    100 * sharedMatches,
                    staleOnOld,
                    staleOnNew);
        }
    }

    /** Reads these feeds from both clusters, over these ticks. */
    static Figures measure(
            TailwatchClient old, TailwatchClient next, List<String> feeds, long fromTick, long untilTick) {
        Agreement agreement = new Agreement();
        List<CompletableFuture<Void>> streams = new ArrayList<>();
        for (String feed : feeds) {
            streams.add(old.subscribeToFeed(feed, fromTick, untilTick, (event, _) -> agreement.addOld(event))
                    .done());
            streams.add(next.subscribeToFeed(feed, fromTick, untilTick, (event, _) -> agreement.addNew(event))
                    .done());
        }
        streams.forEach(CompletableFuture::join);
        return agreement.figures();
    }

    void addOld(FeedEvent event) {
        event.results().forEach(result -> onOld.put(new Key(result.query(), result.tick()), result));
    }

    void addNew(FeedEvent event) {
        event.results().forEach(result -> onNew.put(new Key(result.query(), result.tick()), result));
    }

    Figures figures() {
        long staleOnOld = 0;
        long staleOnNew = 0;
        long compared = 0;
        long same = 0;
        long matches = 0;
        long shared = 0;
        for (Map.Entry<Key, Result> entry : onOld.entrySet()) {
            Result old = entry.getValue();
            Result next = onNew.getOrDefault(entry.getKey(), Result.incomplete(old.query(), old.tick()));
            staleOnOld += old.status().isStale() ? 1 : 0;
            staleOnNew += next.status().isStale() ? 1 : 0;
            if (old.status() != Status.INCOMPLETE && next.status() != Status.INCOMPLETE) {
                compared++;
                same += old.sameAnswer(next) ? 1 : 0;
                matches += old.vehicles().length;
                shared += Arrays.stream(old.vehicles())
                        .filter(new LongArraySet(next.vehicles())::contains)
                        .count();
            }
        }
        return new Figures(
                onOld.size(),
                staleOnOld,
                staleOnNew,
                compared,
                same,
                matches,
                matches == 0 ? 0 : (double) shared / matches);
    }
}
