package io.tailwatch.server.drain;

import io.tailwatch.transport.Drain.Cause;

/**
 * What is wrong with this server just now.
 *
 * @param harmMillis for how long it holds up the server's region
 * @param evidence the measurement behind it, for the log; may be empty
 */
record Finding(Cause cause, double harmMillis, String evidence) {
    static final Finding NONE = new Finding(Cause.NONE, 0, "");
}
