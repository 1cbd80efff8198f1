package io.tailwatch.client;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which query in a cluster a {@link StandingQuery} stands for. No two clusters give out one version, so its own says that
 * anywhere. Only a cluster that this client has moved to can have a copy under another. Thread-safe.
 */
final class Copies {
    private static final Duration LONGEST_LISTING = Duration.ofSeconds(10);

    /** Each takes a request. */
    private static final int MOST_FIRST_TICKS = 1000;

    /** @param firstTick {@link Query#FOREVER} if it is not known */
    private record Life(long version, long firstTick) {}

    private record Known(WeakReference<StandingQuery> key, Map<Router, Long> versions) {}

    private final Map<StandingQuery, Known> known = new WeakHashMap<>();

    /**
     * @param finishedAt the new cluster's version when the move was finished
     * @param leftBehind by id, the queries that the old cluster then listed, if it could
     */
    private record Move(Router old, long finishedAt, Map<Long, Life> leftBehind) {}

    /** By the cluster that it has moved to. */
    private final Map<Router, Move> moves = new HashMap<>();

    synchronized void beginMove(Router old, Router next) {
        moves.put(next, new Move(old, Long.MAX_VALUE, Map.of()));
    }

    void finishMove(Router old, Router next, Backoff backoff) throws InterruptedException {
        long finishedAt;
        try {
            finishedAt = new QueryChange(next, backoff).version();
        } catch (ClientException failure) {
            // A client with no right to queries has no copies to know.
            if (failure.status() == 403) {
                return;
            }
            throw failure;
        }
        Move move = new Move(old, finishedAt, livesIn(old, backoff));
        synchronized (this) {
            moves.put(next, move);
        }
    }

    private synchronized long arrivedAt(Router cluster) {
        Move move = moves.get(cluster);
        return move == null ? Long.MAX_VALUE : move.finishedAt();
    }

    private Map<Long, Life> livesIn(Router old, Backoff backoff) throws InterruptedException {
        Map<Long, Life> lives = new HashMap<>();
        try {
            if (ShownQuery.answers(old, backoff)) {
                Backoff listing = backoff.atMost(LONGEST_LISTING);
                for (ShownQuery query : ShownQuery.list(old, listing)) {
                    if (query.addedVersion() != null) {
                        lives.put(query.query(), new Life(query.addedVersion(), Query.FOREVER));
                    }
                }
                readFirstTicks(old, lives, listing);
            }
        } catch (RuntimeException cannotList) {
            // A move can be finished without the old cluster.
        }
        return lives;
    }

    /** Of the first to be added after this client had moved to the cluster, as those of backends that were behind are. */
    private void readFirstTicks(Router cluster, Map<Long, Life> lives, Backoff backoff) throws InterruptedException {
        long arrivedAt = arrivedAt(cluster);
        List<Map.Entry<Long, Life>> earliest = lives.entrySet().stream()
                .filter(life -> life.getValue().version() > arrivedAt)
                .sorted(Comparator.comparingLong(life -> life.getValue().version()))
                .limit(MOST_FIRST_TICKS)
                .toList();
        for (Map.Entry<Long, Life> life : earliest) {
            if (backoff.left().isNegative()) {
                return;
            }
            long version = life.getValue().version();
            ShownQuery.read(cluster, life.getKey(), version, backoff)
                    .ifPresent(query -> life.setValue(new Life(version, query.first())));
        }
    }

    /** Returns the equal one to hand out, since what is noted lasts only while that very object does. */
    synchronized StandingQuery note(StandingQuery standing, Map<Router, Long> versions) {
        Known before = known.get(standing);
        StandingQuery key = before == null ? null : before.key().get();
        if (before == null || key == null) {
            known.put(standing, new Known(new WeakReference<>(standing), new HashMap<>(versions)));
            return standing;
        }
        before.versions().putAll(versions);
        return key;
    }

    private @Nullable Long notedIn(Router cluster, StandingQuery standing) {
        Known its = known.get(standing);
        return its == null ? null : its.versions().get(cluster);
    }

    /** The version to ask for first. */
    synchronized @Nullable Long versionIn(Router cluster, StandingQuery standing) {
        Long noted = notedIn(cluster, standing);
        return noted != null || !hasVersion(standing) ? noted : Long.valueOf(standing.addedVersion());
    }

    /** Whether it may be there under a version that is not known. */
    synchronized boolean mayHaveCopy(Router cluster, StandingQuery standing) {
        return notedIn(cluster, standing) == null && (moves.containsKey(cluster) || !hasVersion(standing));
    }

    /** A copy was made before the move was finished, or else together with its original, by a backend that was behind. */
    synchronized boolean isSame(Router cluster, StandingQuery standing, ShownQuery found) {
        Long version = found.addedVersion();
        if (!found.stated().equals(standing.query())) {
            return false;
        }
        return version == null || isSame(cluster, standing, new Life(version, found.first()));
    }

    private boolean isSame(Router cluster, StandingQuery standing, Life found) {
        if (Objects.equals(found.version(), versionIn(cluster, standing))) {
            return true;
        }
        return mayHaveCopy(cluster, standing)
                && (mayHaveBeenCopiedAs(found.version(), cluster, standing)
                        || (standing.query().fromTick() == Query.AT_ONCE && found.firstTick() <= standing.firstTick()));
    }

    /** If a later query had the id in the old cluster, then what has it in the new one is that query's copy. */
    private boolean mayHaveBeenCopiedAs(long version, Router cluster, StandingQuery standing) {
        Move move = moves.get(cluster);
        if (move == null) {
            return true;
        }
        Life original = move.leftBehind().get(standing.query().id());
        return version <= move.finishedAt() && (original == null || isSame(move.old(), standing, original));
    }

    private static boolean hasVersion(StandingQuery standing) {
        return standing.addedVersion() != StandingQuery.NO_VERSION;
    }
}
