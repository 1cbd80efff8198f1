package io.tailwatch.tools.archive;

/**
 * How a running archive is doing.
 *
 * @param silentSeconds since it last wrote a newer tick, or else since it started
 * @param sinceGapSeconds since it last reported ticks as missed for good; infinite if it never has
 */
public record ArchiveProgress(long positions, long bytes, double silentSeconds, double sinceGapSeconds) {}
