package io.tailwatch.client;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which query in a cluster a {@link StandingQuery} stands for. No two clusters give out one version, so its own says that
 * anywhere. Only a cluster that this client has moved to can have a copy under another. Thread-safe.
 */
final class Copies {
    private static final Duration LONGEST_LISTING = Duration.ofSeconds(10);

    private record Known(WeakReference<StandingQuery> key, Map<Router, Long> versions) {}

    private final Map<StandingQuery, Known> known = new WeakHashMap<>();

    /**
     * @param finishedAt the new cluster's version when the move was finished
     * @param leftBehind by id, the added versions of the queries that the old cluster then listed, if it could
     */
    private record Move(Router old, long finishedAt, Map<Long, Long> leftBehind) {}

    /** By the cluster that it has moved to. */
    private final Map<Router, Move> moves = new HashMap<>();

    synchronized void beginMove(Router old, Router next) {
        moves.put(next, new Move(old, Long.MAX_VALUE, Map.of()));
    }

    void finishMove(Router old, Router next, Backoff backoff) throws InterruptedException {
        long finishedAt = new QueryChange(next, backoff).version();
        Move move = new Move(old, finishedAt, addedVersionsIn(old, backoff));
        synchronized (this) {
            moves.put(next, move);
        }
    }

    /** A move can be finished without the old cluster. */
    private static Map<Long, Long> addedVersionsIn(Router old, Backoff backoff) throws InterruptedException {
        Map<Long, Long> versions = new HashMap<>();
        try {
            List<ShownQuery> queries = ShownQuery.answers(old, backoff)
                    ? ShownQuery.list(old, backoff.atMost(LONGEST_LISTING))
                    : List.of();
            for (ShownQuery query : queries) {
                if (query.addedVersion() != null) {
                    versions.put(query.query(), query.addedVersion());
                }
            }
            return versions;
        } catch (RuntimeException cannotList) {
            return Map.of();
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
        if (version == null || version.equals(versionIn(cluster, standing))) {
            return true;
        }
        return mayHaveCopy(cluster, standing)
                && (mayHaveBeenCopiedAs(version, cluster, standing)
                        || (standing.query().fromTick() == Query.AT_ONCE && found.first() <= standing.firstTick()));
    }

    /** If a later query had the id in the old cluster, then what has it in the new one is that query's copy. */
    private boolean mayHaveBeenCopiedAs(long version, Router cluster, StandingQuery standing) {
        Move move = moves.get(cluster);
        if (move == null) {
            return true;
        }
        Long original = move.leftBehind().get(standing.query().id());
        return version <= move.finishedAt()
                && (original == null
                        || original.equals(versionIn(move.old(), standing))
                        || (mayHaveCopy(move.old(), standing) && mayHaveBeenCopiedAs(original, move.old(), standing)));
    }

    private static boolean hasVersion(StandingQuery standing) {
        return standing.addedVersion() != StandingQuery.NO_VERSION;
    }
}
