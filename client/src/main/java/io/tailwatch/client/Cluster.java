package io.tailwatch.client;

/** What this client guesses of the servers that have named one cluster, or of one server that has named none yet. */
final class Cluster {
    /** Empty if it is not known. */
    final String id;

    final OwnedTicks ticks = new OwnedTicks();

    Cluster(String id) {
        this.id = id;
    }
}
