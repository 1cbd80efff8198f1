package io.tailwatch.roads.distance;

/** The parts of a stored index. Changing one, or its layout, needs a new {@link IndexFile#VERSION}. */
enum Section {
    LANDMARKS,
    PLANE,
    CHAINS,
    NEAR,
    LABEL_DIRECTORY,
    LABELS,
    /** The graph's image, which has a file to itself. */
    GRAPH
}
