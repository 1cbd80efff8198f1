package io.tailwatch.tools.recording;

/** How a file's coordinates are put on roads. */
public enum Snapping {
    /** Each vehicle's fixes together, so that a stray one does not put it on a bridge or across a barrier. */
    TRACKS,
    /** Each fix alone, as a server must. */
    NEAREST
}
