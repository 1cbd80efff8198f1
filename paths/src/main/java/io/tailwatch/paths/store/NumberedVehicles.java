package io.tailwatch.paths.store;

/**
 * A batch's vehicles, with a number in place of each id that the log has already given one. See {@link Numbering}.
 *
 * @param numbers for each of {@code count} positions, its vehicle's number, or 0 for the next of the {@code ids}
 * @param given how many numbers the writer knew of
 * @param digest of the ids that have those numbers, in order
 */
public record NumberedVehicles(long[] numbers, int count, long[] ids, int idCount, int given, long digest) {}
