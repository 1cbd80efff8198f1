package io.tailwatch.client;

import org.jspecify.annotations.Nullable;

/** Which of the queries with one id a subscription follows: the one with its added version, once that is known. Thread-safe. */
final class FollowedQuery {
    final long id;
    private @Nullable Long addedVersion;

    FollowedQuery(long id, @Nullable Long addedVersion) {
        this.id = id;
        this.addedVersion = addedVersion;
    }

    synchronized @Nullable Long addedVersion() {
        return addedVersion;
    }

    /** Does nothing if it is known already. */
    synchronized void identify(@Nullable Long version) {
        if (addedVersion == null) {
            addedVersion = version;
        }
    }

    /** Whether a reply that is about the query with that version, or about none, can be about this one. */
    synchronized boolean mayBe(@Nullable Long version) {
        return addedVersion == null || addedVersion.equals(version);
    }
}
