package io.tailwatch.transport;

import java.util.List;

/**
 * The cluster that another was founded to succeed.
 *
 * @param lineage the id of the first cluster in the line
 * @param predecessor the id of the one that it takes over from
 * @param urls where a standby follows that one; empty for a restore
 */
public record Origin(String lineage, String predecessor, List<String> urls) {}
