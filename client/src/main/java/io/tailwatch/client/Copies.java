package io.tailwatch.client;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Which query in a cluster a {@link StandingQuery} stands for. No two clusters give out one version, so its own says that
 * anywhere. Only a cluster that this client has moved to can have a copy under another. Thread-safe.
 */
final class Copies {
    private record Known(WeakReference<StandingQuery> key, Map<Router, Long> versions) {}

    private final Map<StandingQuery, Known> known = new WeakHashMap<>();

    /** For each cluster that it has moved to, the version at which the move was finished. */
    private final Map<Router, Long> movedBy = new HashMap<>();

    synchronized void beginMove(Router next) {
        movedBy.put(next, Long.MAX_VALUE);
    }

    synchronized void finishMove(Router next, long version) {
        movedBy.put(next, version);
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
        return notedIn(cluster, standing) == null && (movedBy.containsKey(cluster) || !hasVersion(standing));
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
                && (version <= movedBy.getOrDefault(cluster, Long.MAX_VALUE)
                        || (standing.query().fromTick() == Query.AT_ONCE && found.first() <= standing.firstTick()));
    }

    private static boolean hasVersion(StandingQuery standing) {
        return standing.addedVersion() != StandingQuery.NO_VERSION;
    }
}
