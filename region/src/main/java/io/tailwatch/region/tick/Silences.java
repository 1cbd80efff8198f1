package io.tailwatch.region.tick;

import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Loop;

/**
 * The stretches of manual ticks with no live vehicle. They are skipped, so that a close far ahead costs nothing. No
 * result in such a stretch depends on the regions, so each may skip on its own.
 */
final class Silences {
    /** A region that is less far behind does not look for a silence. */
    private static final int LEAST_SILENT_TICKS = Schedule.KEPT_TICKS;

    private final TickParts parts;
    private final Loop loop;
    private final Runnable onSilence;
    private long silentFrom;
    private long silentUntil;

    /** The shards are not asked about a silence before this tick, nor while they are being asked. */
    private long nextSurvey;

    Silences(TickParts parts, Loop loop, Runnable onSilence) {
        this.parts = parts;
        this.loop = loop;
        this.onSilence = onSilence;
    }

    /** This tick, or a later one if those between are not worth doing. */
    long skipFrom(long tick) {
        long next = silentFrom <= tick && tick < silentUntil ? silentUntil : tick;
        long closed = parts.control().closed();
        if (closed - next >= LEAST_SILENT_TICKS && next >= nextSurvey) {
            survey(next, closed);
        }
        return next;
    }

    /** Finds the first tick, from this one on, that has a position in its window. */
    private void survey(long tick, long closed) {
        int window = parts.config().window();
        nextSurvey = Long.MAX_VALUE;
        long from = Math.max(0, tick - window + 1);
        loop.when(parts.askShards(shard -> parts.log().firstNotSilent(shard, from, closed)), (firsts, failure) -> {
            long until = failure != null ? tick : firsts.stream().reduce(closed, Math::min);
            nextSurvey = until > tick ? until : until + window;
            if (until > tick) {
                parts.results().addSilence(tick, until, parts.wholeTicks());
                silentFrom = tick;
                silentUntil = until;
                onSilence.run();
            }
        });
    }
}
