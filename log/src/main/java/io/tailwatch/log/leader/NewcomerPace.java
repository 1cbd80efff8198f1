package io.tailwatch.log.leader;

/**
 * How quickly senders that are {@code PositionLog.APART} may add vehicles to one shard. A region must load a new vehicle's
 * path between a tick's close and its searches. See journal/one-senders-flood.md.
 */
final class NewcomerPace {
    /** They fill an empty shard in this time. A server's room grows with its memory, and so roughly with its cores. */
    static final int SECONDS_TO_FILL = 32;

    /** What has been taken and not yet given back by time. */
    private double taken;

    private long atNanos;

    /** As with the reserve, a batch that wants more than there is gets half of it. */
    long take(long wanted, long room, long nowNanos) {
        double perSecond = Math.max(2, (double) room / SECONDS_TO_FILL);
        taken = Math.max(0, taken - perSecond * (double) Math.max(0, nowNanos - atNanos) / 1e9);
        atNanos = nowNanos;
        double offered = Math.max(0, perSecond - taken);
        long given = wanted <= offered ? wanted : (long) (offered / 2);
        taken += (double) given;
        return given;
    }
}
