package io.tailwatch.tools.archive;

import io.tailwatch.model.Measure;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.LogDescription.Limit;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A folder's {@code archive.json}: whose ticks it has, and what results depend on besides positions and queries. Formats
 * before 4 lack all from the lineage on.
 *
 * @param graph its fingerprint
 * @param history tells two foundings with one id apart; null in format 1
 * @param servedFrom its ticks before this one lead up to it, but subscribers may have had them from another history
 * @param clockWentBack whether it may have served those ticks a second time, as an earlier release's restore could
 * @param wallClock whether its ticks are times
 * @param firstTick where its tenure began
 * @param knownFrom its earlier ticks may lack positions
 * @param handover where its tenure ended, if the archive has seen that
 */
record Origin(
        int format,
        String clusterId,
        String graph,
        int window,
        @Nullable String history,
        long servedFrom,
        boolean clockWentBack,
        @Nullable String lineage,
        @Nullable String predecessor,
        int shards,
        long tickMs,
        boolean wallClock,
        long firstTick,
        long knownFrom,
        @Nullable Limit handover) {
    static final int FORMAT = 4;

    /** Of a cluster that has taken over, or was the first. */
    static Origin of(LogDescription log, long servedFrom, boolean clockWentBack) {
        LogDescription.Tenure tenure = log.tenure();
        return new Origin(
                FORMAT,
                log.cluster(),
                log.graph(),
                log.window(),
                log.history(),
                servedFrom,
                clockWentBack,
                log.lineage(),
                log.predecessor(),
                log.shards(),
                log.tickMs(),
                !log.onManualClock(),
                Objects.requireNonNull(tenure.firstTick()),
                Objects.requireNonNull(tenure.knownFrom()),
                tenure.hasHandedOver() ? tenure.limit() : null);
    }

    /** Servers' views lag by different amounts, so only a later one is taken. */
    Origin updatedBy(LogDescription log) {
        Origin told = of(log, servedFrom, clockWentBack);
        return told.knownFrom >= knownFrom && (told.handover != null || handover == null) ? told : this;
    }

    String firstCluster() {
        return Objects.requireNonNullElse(lineage, clusterId);
    }

    /** The last that is its own. */
    long lastTick() {
        return handover == null ? Long.MAX_VALUE - 1 : handover.tick() - 1;
    }

    boolean hasTenureOf(LogDescription log) {
        return clusterId.equals(log.cluster())
                && Objects.equals(firstTick, log.tenure().firstTick());
    }

    long oldestNeededBy(long tick, Measure measure) {
        return Math.max(0, measure.oldestNeededBy(tick, window));
    }
}
