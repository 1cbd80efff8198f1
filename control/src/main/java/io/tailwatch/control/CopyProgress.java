package io.tailwatch.control;

/**
 * How far a predecessor's queries have been copied, in its versions, which are -1 at first.
 *
 * @param begun the newest of which any part is here; parts of older ones are turned away
 * @param whole the newest of which all parts are here
 * @param lineage theirs, for a backup that has only a server's folder to go by; empty at first
 */
record CopyProgress(long begun, long whole, String lineage) {
    static final CopyProgress NONE = new CopyProgress(-1, -1, "");
}
