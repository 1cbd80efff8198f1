package io.tailwatch.control;

/**
 * How far a predecessor's queries have been copied, in its versions, which are -1 at first.
 *
 * @param begun the newest of which any part is here; parts of older ones are turned away
 * @param whole the newest of which all parts are here
 * @param lineage theirs, for a backup that has only a server's folder to go by; empty at first
 * @param hasRows whether the last file of all queries, and each since, is known to have had its rows
 */
record CopyProgress(long begun, long whole, String lineage, boolean hasRows) {
    static final CopyProgress NONE = new CopyProgress(-1, -1, "", false);

    /** Only a file of all queries follows on from this. */
    CopyProgress startingOver(long fromVersion) {
        return new CopyProgress(fromVersion, -1, lineage, false);
    }
}
