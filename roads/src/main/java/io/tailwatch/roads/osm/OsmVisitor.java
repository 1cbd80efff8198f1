package io.tailwatch.roads.osm;

import java.util.Map;

/** Receives an OpenStreetMap file's nodes and ways. A node may come more than once. */
interface OsmVisitor {
    default void node(long id, double lat, double lon) {}

    /** Only for a node that has tags. */
    default void nodeTags(long id, Map<String, String> tags) {}

    default void way(Map<String, String> tags, long[] nodeIds) {}
}
