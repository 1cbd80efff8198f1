package io.tailwatch.client;

/** What this client guesses of the servers that have named one cluster, or of one server that has named none yet. */
final class Cluster {
    /** Empty if it is not known. */
    final String id;

    /** For positions. A successor takes queries, and streams the past, while the last ticks are still saved elsewhere. */
    final OwnedTicks saved = new OwnedTicks();

    /** For streams and queries. */
    final OwnedTicks served = new OwnedTicks();

    Cluster(String id) {
        this.id = id;
    }

    OwnedTicks ticks(boolean ofPositions) {
        return ofPositions ? saved : served;
    }
}
