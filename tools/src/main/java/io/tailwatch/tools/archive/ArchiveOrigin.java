package io.tailwatch.tools.archive;

import io.tailwatch.model.Measure;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.LogDescription.Copies;
import io.tailwatch.model.wire.LogDescription.Limit;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A folder's {@code archive.json}: whose ticks it has, and what results depend on besides positions and queries. Formats
 * before 4 lack all from the lineage on, and format 4 the last three. From format 6 the folder's files have names.
 *
 * @param graph its fingerprint
 * @param history tells two foundings with one id apart; null in format 1
 * @param servedFrom its ticks before this one lead up to it, but subscribers may have had them from another history.
 * @param clockWentBack whether it may have served those ticks a second time, as an earlier release's restore could
 * @param wallClock whether its ticks are times
 * @param firstTick where its tenure began
 * @param knownFrom its earlier ticks may lack positions
 * @param handover where its tenure ended, if the archive has seen that
 * @param lastServed once it has handed over. After a forced switch that may lie among its successor's ticks.
 * @param addresses where its cluster was last found. Empty once the history is closed: each tick is written or was reported as missed.
 * @param copies as its cluster last described them, but from the oldest tick that it ever named
 */
record ArchiveOrigin(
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
        @Nullable Limit handover,
        long lastServed,
        @Nullable List<URI> addresses,
        @Nullable Copies copies) {
    static final int FORMAT = 6;
    static final int FIRST_WITH_A_CHECKSUM = 5;

    /** Of a cluster that has taken over, or was the first. */
    static ArchiveOrigin of(LogDescription log, long servedFrom, boolean clockWentBack) {
        LogDescription.Tenure tenure = log.tenure();
        return new ArchiveOrigin(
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
                tenure.hasHandedOver() ? tenure.limit() : null,
                tenure.hasHandedOver() ? log.fixedThrough() : 0,
                null,
                log.copies());
    }

    /** Servers' views lag by different amounts, so only a later one is taken. */
    ArchiveOrigin updatedBy(LogDescription log) {
        Copies now = log.copies();
        ArchiveOrigin told = of(log, servedFrom, clockWentBack)
                .with(
                        addresses,
                        now == null || copies == null
                                ? now
                                : new Copies(Math.min(copies.from(), now.from()), now.alike()));
        return told.knownFrom >= knownFrom && (told.handover != null || handover == null) ? told : this;
    }

    ArchiveOrigin at(@Nullable List<URI> found) {
        return with(found, copies);
    }

    private ArchiveOrigin with(@Nullable List<URI> found, @Nullable Copies copied) {
        return new ArchiveOrigin(
                format,
                clusterId,
                graph,
                window,
                history,
                servedFrom,
                clockWentBack,
                lineage,
                predecessor,
                shards,
                tickMs,
                wallClock,
                firstTick,
                knownFrom,
                handover,
                lastServed,
                found,
                copied);
    }

    /** No earlier tick is whole. */
    long wholeFrom() {
        return copies == null ? knownFrom : Math.min(knownFrom, copies.from());
    }

    /** The first tick whose results its folder is to give. It takes every copy, since the owner may be gone. */
    long keptFrom() {
        return Math.min(firstTick, wholeFrom());
    }

    boolean succeeds(ArchiveOrigin other) {
        return other.clusterId.equals(predecessor);
    }

    boolean isClosed() {
        return addresses != null && addresses.isEmpty();
    }

    /** The ticks that both it and its successor may have served. */
    TickRanges contested() {
        return handover == null ? new TickRanges() : TickRanges.of(handover.tick(), lastServed);
    }

    boolean isOf(LogDescription log) {
        return hasTenureOf(log) && log.history().equals(history);
    }

    String firstCluster() {
        return Objects.requireNonNullElse(lineage, clusterId);
    }

    /** The last that it served. */
    long lastTick() {
        return handover == null ? Long.MAX_VALUE - 1 : Math.max(handover.tick() - 1, lastServed);
    }

    boolean hasTenureOf(LogDescription log) {
        return clusterId.equals(log.cluster())
                && Objects.equals(firstTick, log.tenure().firstTick());
    }

    long oldestNeededBy(long tick, Measure measure) {
        return Math.max(0, measure.oldestNeededBy(tick, window));
    }
}
