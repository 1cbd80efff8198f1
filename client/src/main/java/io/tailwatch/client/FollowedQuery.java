package io.tailwatch.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which of the queries with one id a subscription follows. In a cluster that has named it, that is its added version. In any
 * other it is the query with the same rider that had begun by the last tick delivered. Thread-safe.
 */
final class FollowedQuery {
    final long id;
    private final BiPredicate<Router, ShownQuery> mayBe;
    private final Map<Router, Long> versions = new HashMap<>();
    private @Nullable Long rider;

    /** @param mayBe whether a cluster's query can be this one, for as long as no tick has been delivered */
    FollowedQuery(long id, BiPredicate<Router, ShownQuery> mayBe) {
        this.id = id;
        this.mayBe = mayBe;
    }

    /** Does nothing if it is known already. */
    synchronized void identify(Router cluster, @Nullable Long version, long itsRider) {
        if (rider == null) {
            rider = itsRider;
            if (version != null) {
                versions.put(cluster, version);
            }
        }
    }

    private synchronized boolean isIdentified() {
        return rider != null;
    }

    synchronized @Nullable Long versionIn(Router cluster) {
        return versions.get(cluster);
    }

    /** Another cluster may have taken this one's address, so its copy is looked for. */
    synchronized void forgetVersionIn(Router cluster) {
        versions.remove(cluster);
    }

    /**
     * Whether a stream that a server has agreed to, or called finished, is of this query. It may ask the cluster.
     *
     * @param moves whether the subscription comes from another cluster
     */
    boolean isStreamOf(Router cluster, StreamConnection stream, Leg.Request request, boolean moves, Backoff backoff)
            throws InterruptedException {
        OptionalLong lastDelivered = request.lastEventId();
        Long version = stream.number("Tailwatch-Added-Version");
        Long itsRider = stream.number("Tailwatch-Rider");
        if (version == null && !moves) {
            // A release before 0.4.0 does not say.
            return true;
        }
        if (versionIn(cluster) == null && (itsRider == null || lastDelivered.isPresent() || isIdentified())) {
            Optional<ShownQuery> shown = ShownQuery.read(cluster, id, version, backoff);
            if (shown.isEmpty() || (lastDelivered.isEmpty() && !mayBe.test(cluster, shown.get()))) {
                return false;
            }
            if (shown.get().first() > lastDelivered.orElse(Long.MAX_VALUE)) {
                // Such a release shows only the newest query, but resumes the one that had the tick, as the original
                // did.
                return version == null && request.goesBack();
            }
            itsRider = shown.get().rider();
        }
        return itsRider != null && recognize(cluster, version, itsRider, stream.status() == 200);
    }

    private synchronized boolean recognize(Router cluster, @Nullable Long version, long itsRider, boolean hasTicks) {
        Long known = versions.get(cluster);
        if ((rider != null && rider != itsRider) || (known != null && !known.equals(version))) {
            return false;
        }
        if (hasTicks) {
            rider = itsRider;
            if (version != null) {
                versions.put(cluster, version);
            }
        }
        return true;
    }
}
